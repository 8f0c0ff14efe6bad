package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.RangeVersion;
import org.jspecify.annotations.Nullable;

/**
 * Covers a block of tags with the largest stored sets within it, which it adds to a frame, and lists the other tags. From their costs
 * it then tells the stored sets what each block has saved, or would have saved.
 */
final class TagCover implements GroupFrame.TagIterator {
    /** Few counts of a pass share a set, so reading it costs about as much as reading two tags that many share. */
    private static final long STORED_TILE_COST = 2 * Costs.BITSET_TILE;

    private final StoredSets.Reader storedSets;
    private final RangeVersion version;
    private final TagBlocks blocks;
    private final int maxCount;
    private final @Nullable String family;
    private final boolean reportsBenefits;

    /** The indexes of the tags that no stored set covers. */
    private final int[] openIndexes;

    /** The blocks that are neither stored nor within a stored one. */
    private final int[] openBlocks;

    /** The cost of the tag at each index minus 1, where a stored set counts as its first tag. */
    private final long[] costs;

    private int openCount;
    private int openBlockCount;
    private int listedCount;
    private int reportedCount;

    /**
     * @param maxCount up to which the frame needs to know how many of the tags have a row
     * @param family that of the tags, if a column of it could stand in for them but is not stored
     */
    TagCover(
            GroupFrame frame,
            StoredSets.Reader storedSets,
            TagBlocks blocks,
            int rootBlock,
            int maxCount,
            @Nullable String family,
            boolean reportsBenefits) {
        this.storedSets = storedSets;
        this.blocks = blocks;
        this.maxCount = maxCount;
        this.family = family;
        this.reportsBenefits = reportsBenefits && storedSets.measuresBenefits;
        version = frame.pass.version;
        openIndexes = new int[blocks.getTagCount(rootBlock)];
        openBlocks = new int[blocks.getNextSibling(rootBlock) - rootBlock];
        costs = new long[blocks.getToIndex(rootBlock) + 1];
        int nextIndex = blocks.getFromIndex(rootBlock);
        for (int block = rootBlock; block < blocks.getNextSibling(rootBlock); ) {
            Operand stored = storedSets.findSet(frame.pass.workspace, blocks, block, maxCount, this.reportsBenefits);
            if (stored == null) {
                openBlocks[openBlockCount++] = block++;
            } else {
                addOpenTags(nextIndex, blocks.getFromIndex(block));
                costs[blocks.getFromIndex(block) + 1] = frame.addOperand(stored);
                nextIndex = blocks.getToIndex(block);
                block = blocks.getNextSibling(block);
            }
        }
        addOpenTags(nextIndex, blocks.getToIndex(rootBlock));
    }

    @Override
    public int readTagIds(int[] tagIds) {
        int count = Math.min(tagIds.length, openCount - listedCount);
        for (int index = 0; index < count; index++) {
            tagIds[index] = blocks.getTagId(openIndexes[listedCount++]);
        }
        if (count == 0 && reportsBenefits) {
            reportBenefits();
        }
        return count > 0 ? count : -1;
    }

    @Override
    public void reportCost(long cost) {
        costs[openIndexes[reportedCount++] + 1] = Costs.OPEN + cost;
    }

    private void addOpenTags(int from, int to) {
        for (int index = from; index < to; index++) {
            openIndexes[openCount++] = index;
        }
    }

    private void reportBenefits() {
        for (int index = 1; index < costs.length; index++) {
            costs[index] += costs[index - 1];
        }
        for (int index = 0; index < openBlockCount; index++) {
            int block = openBlocks[index];
            long cost = costs[blocks.getToIndex(block)] - costs[blocks.getFromIndex(block)];
            long storedCost = StoredSet.countDigits(blocks.getTagCount(block), maxCount)
                    * (version.getTileCount() * STORED_TILE_COST);
            if (cost > storedCost) {
                storedSets.reportBenefit(new StoredSets.Block(blocks, block, maxCount, cost - storedCost), cost);
            }
        }
        openBlockCount = 0;
        if (family != null) {
            storedSets.reportFamilyCost(family, costs[costs.length - 1]);
        }
    }
}
