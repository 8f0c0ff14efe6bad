package io.orthant.server.ingest;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.ClusterAdmin;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Stages the batches of an import as the new members of one tag. Closing it before the end of the input discards them. */
final class TagReplacer implements ImportBatch.Sink, AutoCloseable {
    /** The node's services and limits, which all replacements share. */
    record Context(WriteCoordinator writes, TagCoordinator tagOperations, ClusterAdmin admin, long heapBytes) {}

    private final Context context;
    private final String tag;
    private final boolean isAscending;
    private final BatchSender sender;
    private final Duration timeout;

    /** A range's switch copies its staged members on the heap several times, within one log entry. */
    private final long maxRangeWeight;

    private @Nullable TagReplacement replacement;

    /** The bound of the range that ascending input has reached; 0 for other input, which may all go to one range. */
    private long rangeFirstId;

    /** The bytes of the members from {@code rangeFirstId} on. */
    private long rangeWeight;

    /** @param isAscending whether IDs arrive in order */
    TagReplacer(Context context, String tag, boolean isAscending, BatchSender sender, Duration timeout) {
        this.context = context;
        this.tag = tag;
        this.isAscending = isAscending;
        this.sender = sender;
        this.timeout = timeout;
        maxRangeWeight = Math.min(WriteCoordinator.MAX_BATCH_BYTES, context.heapBytes() / 12);
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        long batchWeight = batch.updates().getBytes().length;
        long lastBaseId = rangeFirstId;
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                lastBaseId = ids.getBaseId();
            }
        }
        if (!batch.updates().hasOnlyIds(false)) {
            // The switch copies rows, not the strings.
            batchWeight = batch.updates().getPairCount() * Character.BYTES;
        }
        rangeWeight += batchWeight;
        if (isAscending) {
            long bound = provideRangeBound(lastBaseId);
            if (bound > rangeFirstId) {
                rangeFirstId = bound;
                rangeWeight = batchWeight;
            }
        } else if (rangeWeight > maxRangeWeight) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the IDs of a text import with mode=replace need more than the limit of " + maxRangeWeight
                            + " bytes; send a Roaring bitmap, or import into a new tag and save that as "
                            + TagNames.describe(tag));
        }
        TagReplacement current = provideReplacement();
        sender.sendBatch(batch, (updates, _) -> current.addMembers(updates));
    }

    /** Switches the tag to the staged members, and returns the number of pairs in the input. */
    long finishReplacement() {
        long pairCount = sender.awaitBatches();
        TagReplacement current = provideReplacement();
        awaitResult(sender.checkConnection().thenCompose(_ -> current.commit()));
        return pairCount;
    }

    @Override
    public void close() {
        if (replacement != null) {
            replacement.abort();
        }
    }

    /** Locks the tag only once the start of the input has been validated. */
    private TagReplacement provideReplacement() {
        if (replacement == null) {
            replacement = awaitResult(sender.checkConnection()
                    .thenCompose(_ -> context.tagOperations()
                            .beginReplacement(TagSet.ofName(tag), sender.createWriteOptions(0))));
        }
        return replacement;
    }

    /** Returns the last range bound up to {@code baseId}, and makes one if a single range would get too many members. */
    private long provideRangeBound(long baseId) {
        long[] firstIds = context.writes().listRangeFirstIds().join();
        int index = Arrays.binarySearch(firstIds, baseId);
        long bound = firstIds[index >= 0 ? index : -index - 2];
        if (bound > rangeFirstId || rangeWeight < maxRangeWeight / 2) {
            return bound;
        }
        awaitResult(context.admin().split(baseId, timeout));
        return baseId;
    }

    private static <T> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }
}
