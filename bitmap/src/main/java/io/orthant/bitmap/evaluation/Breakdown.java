package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;

/** Counts the members of one tag after another within an audience. */
final class Breakdown {
    // Estimates in nanoseconds. They are not clock readings, so that the simulator stays deterministic.
    private static final int COST_PER_TAG = 200;
    private static final int COST_PER_CHUNK = 25;
    private static final int MAX_COST_PER_CONTAINER = 600;

    private final Audience audience;
    private final Scratch scratch;
    private final TagCursor cursor;
    private long cost;

    Breakdown(Audience audience, Workspace workspace) {
        this.audience = audience;
        scratch = workspace.scratch;
        cursor = workspace.acquireCursor();
    }

    /** Returns an estimate of the nanoseconds spent so far. */
    long getCost() {
        return cost;
    }

    long countTag(TagKey key) {
        return countTag(key, 0);
    }

    /** Returns the exact count if it is at least {@code minCount}, and otherwise an upper bound below that. */
    long countTag(TagKey key, long minCount) {
        cost += COST_PER_TAG;
        if (audience.chunkIndexes.length == 0 || !cursor.open(audience.version, key)) {
            return 0;
        }
        long bound = minCount > 0 ? sumChunks(false, minCount) : 0;
        return bound < minCount ? bound : sumChunks(true, Long.MAX_VALUE);
    }

    /** Sums the counts of the audience's chunks, or their upper bounds, until the sum reaches {@code limit}. */
    private long sumChunks(boolean isExact, long limit) {
        long[] chunkIndexes = audience.chunkIndexes;
        long count = 0;
        for (int index = 0; index < chunkIndexes.length && count < limit; ) {
            int maxCardinality = cursor.load(chunkIndexes[index]);
            cost += COST_PER_CHUNK + (isExact ? Math.min(maxCardinality / 2, MAX_COST_PER_CONTAINER) : 0);
            if (maxCardinality > 0) {
                count += isExact ? countChunk(audience.chunks.get(index)) : maxCardinality;
                index++;
            } else {
                long next = cursor.findNextChunk(chunkIndexes[index] + 1);
                int found = Arrays.binarySearch(chunkIndexes, index + 1, chunkIndexes.length, next);
                index = found >= 0 ? found : -found - 1;
            }
        }
        return count;
    }

    private int countChunk(Audience.Chunk chunk) {
        if (chunk.isBitset()) {
            return cursor.countMembersIn(chunk.words());
        }
        int depth = scratch.getDepth();
        long candidates = scratch.push();
        long members = scratch.push();
        int count = chunk.values().length;
        Memory.write(candidates, chunk.values(), 0, count);
        ValueLists.clearBits(members, candidates, count);
        cursor.addCandidatesTo(members, candidates, count);
        cost += count;
        count = ValueLists.retain(candidates, count, members, 1);
        scratch.popTo(depth);
        return count;
    }
}
