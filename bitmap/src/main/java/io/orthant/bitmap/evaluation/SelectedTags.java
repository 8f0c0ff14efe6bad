package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.storage.RangeVersion;

/** Lists the tags of a selection that have a slot in a version. It takes no memory for them. */
final class SelectedTags implements GroupFrame.TagIterator {
    /** A call returns after this many pages, so that the slice can end. */
    private static final int MAX_PAGES_PER_CALL = 256;

    private final Workspace workspace;
    private final RangeVersion version;
    private final TagSelection selection;
    private int nextPageIndex;
    private int firstId;
    private long remainingMask;

    SelectedTags(Workspace workspace, RangeVersion version, TagSelection selection) {
        this.workspace = workspace;
        this.version = version;
        this.selection = selection;
    }

    @Override
    public int readTagIds(int[] tagIds) {
        if (remainingMask == 0 && nextPageIndex == selection.getPageCount()) {
            return -1;
        }
        int count = 0;
        int endIndex = Math.min(selection.getPageCount(), nextPageIndex + MAX_PAGES_PER_CALL);
        while (count < tagIds.length && (remainingMask != 0 || nextPageIndex < endIndex)) {
            if (remainingMask == 0) {
                int pageNumber = selection.getPageNumber(nextPageIndex);
                firstId = pageNumber << TagDictionary.PAGE_BITS;
                remainingMask = selection.getMask(nextPageIndex++) & version.getPageMask(pageNumber);
                workspace.cost += Costs.SEARCH;
            } else {
                tagIds[count++] = firstId + Long.numberOfTrailingZeros(remainingMask);
                remainingMask &= remainingMask - 1;
            }
        }
        return count;
    }
}
