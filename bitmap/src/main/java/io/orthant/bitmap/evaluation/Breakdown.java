package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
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
    Operation startCounting(long[] counts) {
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
            while (nextKeys.size() < Workspace.BATCH_TAGS && keys.hasNext()) {
                nextKeys.add(keys.next());
            }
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
                default -> tag.count < minCount ? tag.count : countRows(tag);
            };
        } finally {
            Reference.reachabilityFence(audience);
        }
    }

    /** Stops after a cold tag, so that at most one is in memory. */
    private void openNextTags() {
        workspace.releaseTo(mark);
        int count = 0;
        for (TagKey key : nextKeys) {
            workspace.tagIds[count++] = key.findId(audience.version.getTagDictionary());
        }
        workspace.prefetchTags(audience.version, count);
        long maxCost = workspace.cost + Costs.COLD_LOAD;
        for (int index = 0; index < count && workspace.cost < maxCost; index++) {
            Operand tag = workspace.openTag(audience.version, workspace.tagIds[index]);
            openTags.add(tag);
            if (tag.count >= minCount && tag.count < BATCH_ROWS) {
                tag.requestValues(workspace.prefetcher, audience.fromTile, audience.toTile);
            }
        }
        workspace.prefetcher.loadExtents();
    }

    private long countBitset(Operand tag) {
        long count = 0;
        for (int tile = audience.fromTile; tile < Math.min(audience.toTile, tag.tileCount); tile++) {
            count += Bitsets.countIntersection(tag.getBitset(tile), audience.locateTile(tile));
            workspace.cost += Costs.BITSET_TILE;
        }
        return count;
    }

    private long countRuns(Operand tag) {
        workspace.cost += tag.count * Costs.RUN + (audience.toTile - audience.fromTile) * Costs.BITSET_TILE;
        return tag.countRuns(audience.locateTile(0), audience.fromTile, audience.toTile);
    }

    private long countRows(Operand tag) {
        int tileCount = audience.toTile - audience.fromTile;
        int batchTiles = Math.clamp((long) tileCount * BATCH_ROWS / (tag.count + 1), 1, tileCount);
        long position = workspace.scratch.getPosition();
        long count = 0;
        for (int tile = audience.fromTile; tile < audience.toTile; tile += batchTiles) {
            int endTile = Math.min(audience.toTile, tile + batchTiles);
            int rowCount = tag.countElements(tile, endTile);
            long rows = workspace.allocateRows(rowCount);
            if (tag.count >= BATCH_ROWS) {
                tag.requestValues(workspace.prefetcher, tile, endTile);
                workspace.prefetcher.loadExtents();
            }
            count += tag.countMembers(audience.locateTile(0), rows, tile, endTile);
            workspace.scratch.releaseTo(position);
            workspace.cost += rowCount * Costs.VALUE;
        }
        return count;
    }
}
