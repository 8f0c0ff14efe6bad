package io.orthant.server.ingest;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.tags.TagReplacement;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.Release;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Stages the batches of an import as the new members of a set of tags. Closing it before the end of the input discards them. */
final class TagReplacer implements ImportBatch.Sink, AutoCloseable {
    /** The node's services and limits, which all replacements share. */
    record Context(
            WriteCoordinator writes,
            TagCoordinator tagOperations,
            ClusterAdmin admin,
            IntSupplier featureVersion,
            long heapBytes) {}

    /** A range is split when it holds this many samples. */
    private static final int MAX_RANGE_SAMPLE_COUNT = 64;

    private final Context context;
    private final TagSet targets;
    private final BatchSender sender;
    private final WriteOptions write;

    /** The bytes of members per sample. A range switches its staged members within one log entry, which must stay short. */
    private final long sampleBytes;

    /** One chunk's base ID per {@code sampleBytes} of members, which shows where they lie in any input order. */
    private final List<Long> sampledIds = new ArrayList<>();

    private long unsampledBytes;
    private @Nullable TagReplacement replacement;

    TagReplacer(Context context, TagSet targets, BatchSender sender, WriteOptions write) {
        this.context = context;
        this.targets = targets;
        this.sender = sender;
        this.write = write;
        sampleBytes = Math.min(WriteCoordinator.MAX_BATCH_BYTES, context.heapBytes() / 12) / MAX_RANGE_SAMPLE_COUNT;
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        int sampleCount = sampledIds.size();
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                unsampledBytes += (long) Math.min(ids.getCardinality(), IdSet.MAX_ARRAY_CARDINALITY) * Character.BYTES;
                if (unsampledBytes >= sampleBytes) {
                    unsampledBytes -= sampleBytes;
                    sampledIds.add(ids.getBaseId());
                }
            }
        }
        if (sampledIds.size() > sampleCount && sampledIds.size() >= MAX_RANGE_SAMPLE_COUNT) {
            splitFullRanges();
        }
        TagReplacement current = provideReplacement();
        sender.sendBatch(batch, (updates, _) -> current.addMembers(updates));
    }

    /** Locks the tags, and throws {@code invalid_request} if one has a member. */
    void checkTargetsAreEmpty() {
        awaitResult(provideReplacement().checkTargetsAreEmpty());
    }

    /** Switches the tags to the staged members, and returns the number of pairs in the input. */
    long finishReplacement(boolean allowsShrink) {
        long pairCount = sender.awaitBatches();
        TagReplacement current = provideReplacement();
        if (!allowsShrink) {
            awaitResult(current.checkShrinkage(sender.getOptions().readScope()));
        }
        ReplacedPrefix prefix = sender.getOptions().replacedPrefix();
        // A node of release 0.4.0 would refuse the ID in a further part.
        boolean issuesIds = context.featureVersion().getAsInt() >= Release.SECOND_FEATURE_VERSION;
        if (prefix != null && (prefix.replaceId() != null || (prefix.fromTag() == null && issuesIds))) {
            sender.setReplaceId(awaitResult(current.fencePrefix(prefix.prefix(), prefix.replaceId())));
        }
        awaitResult(sender.checkConnection());
        sender.recordCommitStart();
        awaitResult(current.commit());
        return pairCount;
    }

    @Override
    public void close() {
        if (replacement != null) {
            replacement.abort();
        }
    }

    /** Locks the tags only once the start of the input has been validated. */
    private TagReplacement provideReplacement() {
        if (replacement == null) {
            replacement = awaitResult(sender.checkConnection()
                    .thenCompose(_ -> context.tagOperations().beginReplacement(targets, write)));
        }
        return replacement;
    }

    /** Splits each range that would get too many members at their median. */
    private void splitFullRanges() {
        long[] firstIds = context.writes().listRangeFirstIds().join();
        sampledIds.sort(null);
        int end = sampledIds.size();
        for (int rangeIndex = firstIds.length - 1; rangeIndex >= 0; rangeIndex--) {
            int start = end;
            while (start > 0 && sampledIds.get(start - 1) >= firstIds[rangeIndex]) {
                start--;
            }
            if (end - start >= MAX_RANGE_SAMPLE_COUNT && sampledIds.get((start + end) / 2) > firstIds[rangeIndex]) {
                awaitResult(context.admin().split(sampledIds.get((start + end) / 2), write.timeout()));
            }
            end = start;
        }
    }

    private static <T extends @Nullable Object> T awaitResult(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }
}
