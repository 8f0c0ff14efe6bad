package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import java.lang.ref.Reference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;

/** Counts the members of one tag after another within an audience. */
final class Breakdown {
    /** The rows of a list are expanded in batches of about this many, which fit the L1 cache. */
    private static final int BATCH_ROWS = 2048;

    /** The tags whose cache misses overlap. */
    private static final int BATCH_TAGS = 16;

    private final Audience audience;
    private final Workspace workspace;
    private final Workspace.Mark mark;
    private final Iterator<TagKey> keys;
    private final long minCount;

    /** The next tags, of which the first are in {@link #openTags} too. */
    private final ArrayDeque<TagKey> nextKeys = new ArrayDeque<>();

    private final ArrayDeque<Operand> openTags = new ArrayDeque<>();

    /** @param minCount a tag with a lower count need not be counted exactly */
    Breakdown(Audience audience, Workspace workspace, Iterator<TagKey> keys, long minCount) {
        this.audience = audience;
        this.workspace = workspace;
        this.keys = keys;
        this.minCount = minCount;
        mark = workspace.createMark();
    }

    /** Returns an operation that writes the count of each tag to {@code counts}. */
    Step.Operation startCounting(long[] counts) {
        int[] index = {0};
        return () -> {
            if (hasNextTag()) {
                counts[index[0]++] = countNextTag();
            }
            return hasNextTag();
        };
    }

    TagCounts countPage(int limit) {
        long omittedBound = 0;
        List<String> tags = new ArrayList<>();
        LongStream.Builder counts = LongStream.builder();
        while (tags.size() < limit && workspace.cost < Costs.SLICE && hasNextTag()) {
            TagKey key = nextKeys.element();
            long count = countNextTag();
            if (count < minCount) {
                omittedBound = Math.max(omittedBound, count + 1);
            } else {
                tags.add(key.toString());
                counts.add(count);
            }
        }
        return new TagCounts(
                tags,
                counts.build().toArray(),
                hasNextTag() ? nextKeys.element().toString() : null,
                omittedBound);
    }

    private boolean hasNextTag() {
        if (nextKeys.isEmpty()) {
            while (nextKeys.size() < BATCH_TAGS && keys.hasNext()) {
                nextKeys.add(keys.next());
            }
            workspace.prefetchSink += audience.version.prefetchEntries(nextKeys.toArray(new TagKey[0]));
        }
        return !nextKeys.isEmpty();
    }

    /** Returns the exact count if it is at least {@link #minCount}, and otherwise an upper bound below that. */
    private long countNextTag() {
        workspace.cost += Costs.OPEN;
        if (audience.getCardinality() == 0) {
            nextKeys.remove();
            return 0;
        }
        if (openTags.isEmpty()) {
            openNextTags();
        }
        nextKeys.remove();
        Operand tag = openTags.remove();
        try {
            return switch (tag.encoding) {
                case TagView.BITSET -> countBitset(tag);
                case TagView.RUNS -> countRuns(tag);
                default -> getMaxRowCount(tag) < minCount ? getMaxRowCount(tag) : countRows(tag);
            };
        } finally {
            Reference.reachabilityFence(audience);
        }
    }

    /** Stops after a cold tag, so that at most one is in memory. */
    private void openNextTags() {
        workspace.releaseTo(mark);
        long maxCost = workspace.cost + Costs.COLD_LOAD;
        for (Iterator<TagKey> iterator = nextKeys.iterator(); iterator.hasNext() && workspace.cost < maxCost; ) {
            openTags.add(workspace.openTag(audience.version, iterator.next()));
        }
        workspace.prefetcher.loadExtents();
        for (Operand tag : openTags) {
            if (tag.seek(audience.fromTile, audience.toTile) < BATCH_ROWS && getMaxRowCount(tag) >= minCount) {
                tag.requestElements(workspace.prefetcher);
            }
        }
        workspace.prefetcher.loadExtents();
    }

    private static long getMaxRowCount(Operand list) {
        return (long) list.getSize() + list.tailCount;
    }

    private long countBitset(Operand tag) {
        long count = 0;
        for (int tile = audience.fromTile; tile < audience.fromTile + tag.getSize(); tile++) {
            count += Bitsets.countIntersection(tag.getBitset(tile), audience.locateTile(tile));
        }
        workspace.cost += tag.getSize() * Costs.BITSET_TILE;
        return count;
    }

    private long countRuns(Operand tag) {
        long words = audience.locateTile(0);
        long count = 0;
        for (int run = 0; run < tag.getSize(); run++) {
            int first = Math.max(audience.fromTile * Bitsets.BITS, Memory.getInt(tag.getElements(), 2 * run));
            int last = Math.min(audience.toTile * Bitsets.BITS - 1, Memory.getInt(tag.getElements(), 2 * run + 1));
            for (int index = first >>> 6; index <= last >>> 6; index++) {
                count += Long.bitCount(readWord(words, index));
            }
            count -= Long.bitCount(readWord(words, first >>> 6) & ~(-1L << first))
                    + Long.bitCount(readWord(words, last >>> 6) & -2L << last);
            workspace.cost += Costs.RUN + (last - first) / Long.SIZE;
        }
        return count;
    }

    private static long readWord(long words, int index) {
        return Memory.getLong(words + (long) index * Long.BYTES);
    }

    private long countRows(Operand tag) {
        int tileCount = audience.toTile - audience.fromTile;
        int batchTiles = Math.clamp((long) tileCount * BATCH_ROWS / (tag.getSize() + 1), 1, tileCount);
        long position = workspace.scratch.getPosition();
        long count = 0;
        for (int tile = audience.fromTile; tile < audience.toTile; tile += batchTiles) {
            long capacity = (long) tag.seek(tile, Math.min(audience.toTile, tile + batchTiles)) + tag.tailCount;
            long rows = workspace.scratch.allocate(capacity * Integer.BYTES);
            tag.requestElements(workspace.prefetcher);
            workspace.prefetcher.loadExtents();
            count += RowLists.countMembers(rows, tag.appendRows(rows, 0), audience.locateTile(0));
            workspace.scratch.releaseTo(position);
            workspace.cost += capacity * Costs.VALUE;
        }
        return count;
    }
}
