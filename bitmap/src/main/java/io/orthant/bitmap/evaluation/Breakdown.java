package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagView;
import java.lang.ref.Reference;
import java.util.Arrays;

/** Counts the members of one tag after another within an audience. */
final class Breakdown implements Operation {
    /** The rows of a list are expanded in batches of about this many, which fit the L1 cache. */
    private static final int BATCH_ROWS = 2048;

    private final Audience audience;
    private final Workspace workspace;
    private final Workspace.Mark mark;
    private final int[] tagIds;
    private final long minCount;
    private final long[] counts;

    // The open tags of a batch, and their indexes in the IDs.
    private final Operand[] tags = new Operand[Workspace.BATCH_TAGS];
    private final int[] tagIndexes = new int[Workspace.BATCH_TAGS];
    private int openCount;
    private int nextOpenIndex;

    private int nextIndex;
    private int remainingLimit;

    /** See {@link Evaluator#startTagCounts(Audience, int[], int, long)}, whose result is {@code counts}. */
    Breakdown(Audience audience, Workspace workspace, int[] tagIds, int limit, long minCount, long[] counts) {
        this.audience = audience;
        this.workspace = workspace;
        this.tagIds = tagIds;
        this.minCount = minCount;
        this.counts = counts;
        remainingLimit = limit;
        mark = workspace.createMark();
        Arrays.fill(counts, Evaluator.NO_COUNT);
    }

    @Override
    public boolean advance() {
        if (nextOpenIndex < openCount) {
            long count = countTag(tags[nextOpenIndex]);
            counts[tagIndexes[nextOpenIndex++]] = count;
            remainingLimit -= count < minCount ? 0 : 1;
        } else {
            openNextTags();
        }
        return remainingLimit > 0 && (nextOpenIndex < openCount || nextIndex < tagIds.length);
    }

    /** Returns the exact count if it is at least {@link #minCount}, and otherwise an upper bound below that. */
    private long countTag(Operand tag) {
        if (audience.getCardinality() == 0) {
            return 0;
        }
        try {
            return switch (tag.encoding) {
                case TagView.BITSET -> countBitset(tag);
                case TagView.RUNS -> countRuns(tag);
                default -> countRows(tag);
            };
        } finally {
            Reference.reachabilityFence(audience);
        }
    }

    /** Opens only the tags whose members must be read. It stops after a cold tag, so that at most one is in memory. */
    private void openNextTags() {
        RangeVersion version = audience.version;
        workspace.releaseTo(mark);
        openCount = 0;
        nextOpenIndex = 0;
        int batchCount = Math.min(Workspace.BATCH_TAGS, tagIds.length - nextIndex);
        System.arraycopy(tagIds, nextIndex, workspace.tagIds, 0, batchCount);
        workspace.prefetchTags(version, batchCount);
        workspace.cost += batchCount * Costs.SEARCH;
        for (long maxCost = workspace.cost + Costs.COLD_LOAD;
                batchCount > 0 && workspace.cost < maxCost && openCount < remainingLimit;
                batchCount--, nextIndex++) {
            if (!version.hasTag(tagIds[nextIndex])) {
                continue;
            }
            long memberBound = audience.getCardinality() == 0 ? 0 : version.getMemberBound(tagIds[nextIndex]);
            if (memberBound >= 0 && memberBound < minCount) {
                counts[nextIndex] = memberBound;
                continue;
            }
            Operand tag = workspace.openTag(
                    version, audience.getCardinality() == 0 ? TagDictionary.NO_TAG : tagIds[nextIndex]);
            workspace.cost += Costs.OPEN;
            tags[openCount] = tag;
            tagIndexes[openCount++] = nextIndex;
            if (tag.count < BATCH_ROWS) {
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
