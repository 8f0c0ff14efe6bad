package io.orthant.bitmap.names;

import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** An immutable set of tag IDs, as one 64-bit mask per page in ascending order of the pages. No mask is 0. */
public final class TagSelection {
    public static final TagSelection EMPTY = new TagSelection(new int[0], new long[0]);

    private final int[] pageNumbers;
    private final long[] masks;
    private final int tagCount;

    private TagSelection(int[] pageNumbers, long[] masks) {
        this.pageNumbers = pageNumbers;
        this.masks = masks;
        tagCount = Arrays.stream(masks).mapToInt(Long::bitCount).sum();
    }

    /** {@code tagIds} may have any order, repetitions and {@link TagDictionary#NO_TAG}. */
    public static TagSelection ofIds(int... tagIds) {
        int[] sortedIds = tagIds.clone();
        Arrays.sort(sortedIds);
        int[] pageNumbers = new int[sortedIds.length];
        long[] masks = new long[sortedIds.length];
        int pageCount = 0;
        for (int tagId : sortedIds) {
            if (tagId != TagDictionary.NO_TAG) {
                int pageNumber = tagId >>> TagDictionary.PAGE_BITS;
                if (pageCount == 0 || pageNumbers[pageCount - 1] != pageNumber) {
                    pageNumbers[pageCount++] = pageNumber;
                }
                masks[pageCount - 1] |= 1L << tagId;
            }
        }
        return new TagSelection(Arrays.copyOf(pageNumbers, pageCount), Arrays.copyOf(masks, pageCount));
    }

    /** {@code pageMasks} has the mask of each page number, and may have zeros. */
    static TagSelection ofPageMasks(long[] pageMasks) {
        int[] pageNumbers = IntStream.range(0, pageMasks.length)
                .filter(pageNumber -> pageMasks[pageNumber] != 0)
                .toArray();
        return new TagSelection(
                pageNumbers, Arrays.stream(pageMasks).filter(mask -> mask != 0).toArray());
    }

    public int getPageCount() {
        return pageNumbers.length;
    }

    public int getPageNumber(int index) {
        return pageNumbers[index];
    }

    public long getMask(int index) {
        return masks[index];
    }

    public int getTagCount() {
        return tagCount;
    }

    public boolean containsTag(int tagId) {
        int index = Arrays.binarySearch(pageNumbers, tagId >>> TagDictionary.PAGE_BITS);
        return index >= 0 && (masks[index] >>> tagId & 1) != 0;
    }

    /** Returns the IDs in ascending order. */
    public int[] toIds() {
        return toIds(_ -> -1L);
    }

    /** Returns, in ascending order, the IDs that are also in the mask that {@code getPageMask} returns for their page number. */
    public int[] toIds(IntToLongFunction getPageMask) {
        int[] tagIds = new int[tagCount];
        int count = 0;
        for (int index = 0; index < pageNumbers.length; index++) {
            int firstId = pageNumbers[index] << TagDictionary.PAGE_BITS;
            for (long rest = masks[index] & getPageMask.applyAsLong(pageNumbers[index]); rest != 0; rest &= rest - 1) {
                tagIds[count++] = firstId + Long.numberOfTrailingZeros(rest);
            }
        }
        return count == tagIds.length ? tagIds : Arrays.copyOf(tagIds, count);
    }
}
