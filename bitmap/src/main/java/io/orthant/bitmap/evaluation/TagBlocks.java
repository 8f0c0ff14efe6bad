package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.names.TagSelection;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntFunction;

/**
 * A list of tags and its <em>blocks</em>: the nested sublists that are candidates for {@link StoredSets}. Block 0 is the whole list, and
 * each block precedes those within it. Immutable.
 *
 * <p>The tags of a pattern or a tag range are in natural order. Each name gives the boundary before it a priority: the trailing zero bits
 * of its last number, or of its hash. A block is a sublist whose two boundaries have a higher priority than all within it. That depends
 * only on the names nearby, so overlapping windows share most of their blocks: {@code age:24} to {@code age:31} is one in every band
 * that contains it. Poor priorities cost only reuse, since a stored set is identified by its tags.
 */
final class TagBlocks {
    /** A larger group is folded, and seldom repeats. */
    private static final int MAX_TAGS = 400;

    private static final int MAX_NUMBER_DIGITS = 18;

    private final int[] tagIds;

    // For each block: its tags, their hash, and the next block that is not within it.
    private final int[] fromIndexes;
    private final int[] toIndexes;
    private final long[] hashes;
    private final int[] nextSiblings;

    private int blockCount;

    private TagBlocks(int[] tagIds, int maxBlockCount) {
        this.tagIds = tagIds;
        fromIndexes = new int[maxBlockCount];
        toIndexes = new int[maxBlockCount];
        hashes = new long[maxBlockCount];
        nextSiblings = new int[maxBlockCount];
    }

    static boolean isStorable(int tagCount) {
        return tagCount > 1 && tagCount <= MAX_TAGS;
    }

    /** Returns a list whose only block is the whole. */
    static TagBlocks ofList(int[] tagIds) {
        TagBlocks blocks = new TagBlocks(tagIds, 1);
        blocks.nextSiblings[blocks.addBlock(0, tagIds.length)] = 1;
        return blocks;
    }

    /** {@code selection} must have at least two tags. */
    static TagBlocks ofSelection(TagSelection selection, IntFunction<byte[]> namesById) {
        int[] tagIds = Arrays.stream(selection.toIds())
                .boxed()
                .sorted(Comparator.comparing(namesById::apply, TagNames::compareNaturally))
                .mapToInt(Integer::intValue)
                .toArray();
        int[] priorities = new int[tagIds.length + 1];
        Arrays.setAll(
                priorities,
                index -> index < tagIds.length
                        ? computePriority(namesById.apply(tagIds[index]), 0)
                        : computePriority(namesById.apply(tagIds[index - 1]), 1));
        TagBlocks blocks = new TagBlocks(tagIds, tagIds.length);
        blocks.addBlocks(priorities, 0, tagIds.length);
        return blocks;
    }

    /** The caller must not change the result. */
    int[] getTagIds() {
        return tagIds;
    }

    int getTagId(int index) {
        return tagIds[index];
    }

    int getFromIndex(int block) {
        return fromIndexes[block];
    }

    int getToIndex(int block) {
        return toIndexes[block];
    }

    int getTagCount(int block) {
        return toIndexes[block] - fromIndexes[block];
    }

    long getHash(int block) {
        return hashes[block];
    }

    int getNextSibling(int block) {
        return nextSiblings[block];
    }

    int[] copyTagIds(int block) {
        return Arrays.copyOfRange(tagIds, fromIndexes[block], toIndexes[block]);
    }

    boolean hasTagIds(int block, int[] expectedIds) {
        return Arrays.equals(tagIds, fromIndexes[block], toIndexes[block], expectedIds, 0, expectedIds.length);
    }

    /** Splits the tags {@code [from, to)} at their highest boundaries. */
    private void addBlocks(int[] priorities, int from, int to) {
        if (to - from < 2) {
            return;
        }
        int highest = Arrays.stream(priorities, from + 1, to).max().orElseThrow();
        boolean isBlock = to - from == tagIds.length || highest < Math.min(priorities[from], priorities[to]);
        int block = isBlock ? addBlock(from, to) : -1;
        for (int start = from, index = from + 1; index <= to; index++) {
            if (index == to || priorities[index] == highest) {
                addBlocks(priorities, start, index);
                start = index;
            }
        }
        if (isBlock) {
            nextSiblings[block] = blockCount;
        }
    }

    private int addBlock(int from, int to) {
        long hash = 0;
        for (int index = from; index < to; index++) {
            hash = Long.rotateLeft((hash + tagIds[index] + 2) * 0x9E3779B97F4A7C15L, 31);
        }
        fromIndexes[blockCount] = from;
        toIndexes[blockCount] = to;
        hashes[blockCount] = hash;
        return blockCount++;
    }

    /** @param increment 1 to guess the priority of the name after this one */
    private static int computePriority(byte[] name, int increment) {
        int end = name.length;
        while (end > 0 && !Character.isDigit(name[end - 1])) {
            end--;
        }
        if (end == 0) {
            return increment > 0 ? -1 : Long.numberOfLeadingZeros(Arrays.hashCode(name) * 0x9E3779B97F4A7C15L);
        }
        long number = increment;
        long factor = 1;
        for (int index = end - 1;
                index >= Math.max(0, end - MAX_NUMBER_DIGITS) && Character.isDigit(name[index]);
                index--) {
            number += (name[index] - '0') * factor;
            factor *= 10;
        }
        return Long.numberOfTrailingZeros(number);
    }
}
