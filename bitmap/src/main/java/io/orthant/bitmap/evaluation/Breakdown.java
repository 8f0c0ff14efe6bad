package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.ListIterator;
import java.util.stream.LongStream;

/** Counts the members of one tag after another within an audience. */
final class Breakdown {
    /** The rows of a list are expanded in batches of about this many, which fit the L1 cache. */
    private static final int BATCH_ROWS = 2048;

    private final Audience audience;
    private final Workspace workspace;

    Breakdown(Audience audience, Workspace workspace) {
        this.audience = audience;
        this.workspace = workspace;
    }

    /** Returns an operation that writes the count of each of {@code tags} to {@code counts}. */
    Step.Operation startCounting(List<String> tags, long[] counts) {
        ListIterator<String> names = tags.listIterator();
        return () -> {
            if (names.hasNext()) {
                counts[names.nextIndex()] = countTag(TagKey.of(names.next()), 0);
            }
            return names.hasNext();
        };
    }

    TagCounts countPage(Iterator<TagKey> keys, int limit, long minCount) {
        long omittedBound = 0;
        List<String> tags = new ArrayList<>();
        LongStream.Builder counts = LongStream.builder();
        while (tags.size() < limit && workspace.cost < Costs.SLICE && keys.hasNext()) {
            TagKey key = keys.next();
            long count = countTag(key, minCount);
            if (count < minCount) {
                omittedBound = Math.max(omittedBound, count + 1);
            } else {
                tags.add(key.toString());
                counts.add(count);
            }
        }
        return new TagCounts(
                tags, counts.build().toArray(), keys.hasNext() ? keys.next().toString() : null, omittedBound);
    }

    /** Returns the exact count if it is at least {@code minCount}, and otherwise an upper bound below that. */
    private long countTag(TagKey key, long minCount) {
        workspace.cost += Costs.OPEN;
        if (audience.getCardinality() == 0) {
            return 0;
        }
        Workspace.Mark mark = workspace.createMark();
        Operand tag = workspace.openTag(audience.version, key);
        workspace.prefetcher.loadExtents();
        long size = (long) tag.seek(audience.fromTile, audience.toTile) + tag.tailCount;
        long count = switch (tag.encoding) {
            case TagView.BITSET -> countBitset(tag);
            case TagView.RUNS -> countRuns(tag);
            default -> size < minCount ? size : countRows(tag);
        };
        workspace.releaseTo(mark);
        return count;
    }

    private long countBitset(Operand tag) {
        long count = 0;
        for (int tile = audience.fromTile; tile < audience.fromTile + tag.getSize(); tile++) {
            count += Bitsets.countIntersection(tag.getBitset(tile), audience.words, tile * Bitsets.WORDS);
        }
        workspace.cost += tag.getSize() * Costs.BITSET_TILE;
        return count;
    }

    private long countRuns(Operand tag) {
        long[] words = audience.words;
        long count = 0;
        for (int run = 0; run < tag.getSize(); run++) {
            int first = Memory.getInt(tag.getElements(), 2 * run);
            int last = Memory.getInt(tag.getElements(), 2 * run + 1);
            for (int index = first >>> 6; index <= last >>> 6; index++) {
                count += Long.bitCount(words[index]);
            }
            count -= Long.bitCount(words[first >>> 6] & ~(-1L << first))
                    + Long.bitCount(words[last >>> 6] & -2L << last);
            workspace.cost += Costs.RUN + (last - first) / Long.SIZE;
        }
        return count;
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
            count += RowLists.countMembers(rows, tag.appendRows(rows, 0), audience.words);
            workspace.scratch.releaseTo(position);
            workspace.cost += capacity * Costs.VALUE;
        }
        return count;
    }
}
