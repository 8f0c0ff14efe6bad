package io.orthant.server.coordinator.tags;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.codec.Checksums;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.replica.tags.TargetSizes;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A replace whose new members are being staged. Any thread may call it, and each call has the request's whole timeout. */
public final class TagReplacement {
    /** Follows the tag in the error of {@link #checkTargetsAreEmpty}. */
    public static final String NOT_EMPTY_CLAUSE = " has members already; pass ";

    private static final int PREFIX_HASH_BYTES = 16;

    private final TagTransaction transaction;
    private final TagSet targets;

    TagReplacement(TagTransaction transaction, TagSet targets) {
        this.transaction = transaction;
        this.targets = targets;
    }

    /**
     * Stages adds and puts to the targets, and returns the number of skipped pairs of unknown users. After {@code overloaded} the call
     * may be repeated; any other failure is final.
     */
    public CompletableFuture<Long> addMembers(UpdateBatch batch) {
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() != UpdateBatch.Kind.ADD && update.getKind() != UpdateBatch.Kind.PUT) {
                throw new IllegalArgumentException(
                        "a range would stage the IDs of " + update.getKind() + " as members");
            }
            if (!targets.contains(update.getTag())) {
                throw new IllegalArgumentException("tag " + TagNames.describe(update.getTag()) + " is not a target");
            }
        }
        return transaction.stageMembers(batch);
    }

    /** Fails with {@code invalid_request} if a commit would leave a named tag, or the tags of a prefix, with less than half of its pairs. */
    public CompletableFuture<Void> checkShrinkage(ReadScope scope) {
        return transaction.measureTargets().thenAccept(ranges -> {
            List<TagSet> measuredTargets = TargetSizes.listTargets(targets);
            for (int index = 0; index < measuredTargets.size(); index++) {
                long currentCount = 0;
                long stagedCount = 0;
                for (TargetSizes range : ranges) {
                    currentCount += range.currentCounts()[index];
                    stagedCount += range.stagedCounts()[index];
                }
                if (2 * stagedCount < currentCount) {
                    throw createShrinkageError(measuredTargets.get(index), currentCount, stagedCount, scope);
                }
            }
        });
    }

    /** Fails with {@code invalid_request} if a named tag has a member, which an import of sums must not overwrite unasked. */
    public CompletableFuture<Void> checkTargetsAreEmpty() {
        return transaction.measureTargets().thenAccept(ranges -> {
            for (int index = 0; index < targets.names().size(); index++) {
                for (TargetSizes range : ranges) {
                    if (range.currentCounts()[index] > 0) {
                        throw new OrthantException(
                                ErrorCode.INVALID_REQUEST,
                                "the tag " + TagNames.describe(targets.names().get(index))
                                        + NOT_EMPTY_CLAUSE + "mode=replace if the input has all of its rows, or"
                                        + " increment_id if the input has only further rows");
                    }
                }
            }
        });
    }

    private static OrthantException createShrinkageError(
            TagSet target, long currentCount, long stagedCount, ReadScope scope) {
        String text = TagNames.describe(target.streamStrings().findFirst().orElseThrow());
        String name = !target.names().isEmpty()
                ? "the tag " + text
                : !target.prefixes().isEmpty()
                        ? "the tags of the prefix " + text
                        : "the tags "
                                + TagNames.describe(
                                        target.intervals().getFirst().toString());
        return new OrthantException(
                ErrorCode.INVALID_REQUEST,
                "the replace would shrink " + name + " from " + scope.describeCount(currentCount) + " to "
                        + scope.describeCount(stagedCount)
                        + " members, which is less than half, as after a failed export or with a file of only the"
                        + " changed rows; if the input is complete, pass allow_shrink=true");
    }

    /**
     * Orders this part among the replaces of {@code prefix}, and fails with {@code conflict} if a later one has begun. A replace's ID is
     * the operation ID of its first part, and each range keeps the highest as the sequence of a producer. A part holds its locks from
     * before this call, so it either commits before the later replace reaches its tags, or fails here.
     *
     * @param replaceId null for the first part
     * @return the ID of the replace, or null if an earlier attempt of the request has committed
     */
    public CompletableFuture<@Nullable Long> fencePrefix(String prefix, @Nullable Long replaceId) {
        if (!transaction.isAdmitted()) {
            return CompletableFuture.completedFuture(replaceId);
        }
        long fenceId = replaceId == null ? transaction.getOperationId() : replaceId;
        if (fenceId > transaction.getOperationId()) {
            return CompletableFuture.failedFuture(new OrthantException(
                    ErrorCode.INVALID_REQUEST, "replace_id " + fenceId + " is not from a response of this cluster"));
        }
        byte[] hash = Checksums.createSha256().digest(prefix.getBytes(StandardCharsets.UTF_8));
        return transaction
                .recordSequence("replace-prefix-" + HexFormat.of().formatHex(hash, 0, PREFIX_HASH_BYTES), fenceId)
                .thenApply(isCurrent -> {
                    if (!isCurrent) {
                        throw new OrthantException(
                                ErrorCode.CONFLICT,
                                "a later replace of the prefix " + TagNames.describe(prefix)
                                        + " has begun, and takes its tags over");
                    }
                    return fenceId;
                });
    }

    /** Switches all ranges to the new members. Every call of {@link #addMembers} must have succeeded. */
    public CompletableFuture<Void> commit() {
        transaction.restartTimeout();
        return transaction.commitOperation().thenAccept(_ -> {});
    }

    /** Discards the new members in the background. It does nothing after {@link #commit}. */
    public void abort() {
        transaction.abortOperation();
    }
}
