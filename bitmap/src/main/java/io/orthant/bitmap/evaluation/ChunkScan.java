package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCursor;

/** Evaluates one plan over the chunks of an interval, and skips those where its result is empty. */
final class ChunkScan {
    private final Workspace workspace;
    private final Scratch scratch;
    private final IntersectionNode root;
    private final IdInterval interval;
    private final long lastChunk;
    // The workspace's cursors that this scan opened. An earlier scan of a shared pass prefetches the other ones.
    private final int fromCursor;
    private final int toCursor;

    private long chunkIndex;
    private long nextPrefetchChunk;

    ChunkScan(Workspace workspace, Plan plan, RangeVersion version, IdInterval queriedInterval) {
        this.workspace = workspace;
        scratch = workspace.scratch;
        fromCursor = workspace.getUsedCursorCount();
        root = workspace.bind(plan, version);
        toCursor = workspace.getUsedCursorCount();
        interval = queriedInterval.intersect(version.getInterval());
        lastChunk = interval.lastId() >> IdInterval.CHUNK_BITS;
        chunkIndex = interval.isEmpty() ? TagCursor.NO_CHUNK : interval.firstId() >> IdInterval.CHUNK_BITS;
    }

    boolean hasChunk() {
        return chunkIndex <= lastChunk;
    }

    /** Returns the chunk that {@link #evaluateChunk} evaluates next, or {@link TagCursor#NO_CHUNK}. */
    long getChunkIndex() {
        return hasChunk() ? chunkIndex : TagCursor.NO_CHUNK;
    }

    /**
     * Returns the cardinality in the current chunk and advances.
     *
     * @param target 0, or a bitset that receives the result if the cardinality is positive
     */
    int evaluateChunk(long target) {
        return evaluateChunks(target, 1);
    }

    /** Advances by 1 to {@code maxChunkCount} chunks and returns the cardinality in them, or 0 if it is deferred. */
    int countSpan(int maxChunkCount) {
        return evaluateChunks(0, maxChunkCount);
    }

    private int evaluateChunks(long target, int maxChunkCount) {
        if (chunkIndex >= nextPrefetchChunk) {
            nextPrefetchChunk = (chunkIndex & -TagCursor.WINDOW_CHUNKS) + TagCursor.WINDOW_CHUNKS;
            workspace.prefetchLists(fromCursor, toCursor, chunkIndex);
        }
        if (!root.load(chunkIndex)) {
            chunkIndex = root.findNextChunk(chunkIndex + 1);
            return 0;
        }
        long baseId = chunkIndex << IdInterval.CHUNK_BITS;
        int first = (int) Math.max(0, interval.firstId() - baseId);
        int last = (int) Math.min(Bitsets.BITS - 1, interval.lastId() - baseId);
        if (last - first < Bitsets.BITS - 1) {
            chunkIndex++;
            return evaluatePartially(target, first, last);
        }
        long wholeChunkCount = (interval.lastId() - baseId + 1) >>> IdInterval.CHUNK_BITS;
        int chunkCount = root.measureSpan((int) Math.min(maxChunkCount, wholeChunkCount));
        chunkIndex += chunkCount;
        return root.evaluateSpan(target, chunkCount);
    }

    private int evaluatePartially(long target, int first, int last) {
        int depth = scratch.getDepth();
        long result = target != 0 ? target : scratch.push();
        root.evaluate(result);
        long outside = scratch.pushCleared();
        if (first > 0) {
            Bitsets.setRange(outside, 0, first - 1);
        }
        if (last < Bitsets.BITS - 1) {
            Bitsets.setRange(outside, last + 1, Bitsets.BITS - 1);
        }
        Bitsets.removeAll(result, outside);
        int cardinality = Bitsets.count(result);
        scratch.popTo(depth);
        return cardinality;
    }
}
