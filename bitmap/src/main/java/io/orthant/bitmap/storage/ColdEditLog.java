package io.orthant.bitmap.storage;

import java.util.ArrayList;
import java.util.List;

/**
 * The unsaved edits of a range's cold tags, chained by tag. Loading a cold tag replays them. Its handle has the position of its last
 * edit in place of an address; positions start at 1 and only grow. Several writers may append at once.
 */
final class ColdEditLog {
    private static final int PAGE_BITS = 9;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;

    /** A record has the distance to its tag's previous one, or 0, in the high half, and the edit in the low half. */
    private final List<long[]> pages = new ArrayList<>();

    private long firstPageNumber;
    private long lastPosition;
    private long savedPosition;

    /** The last position that a checkpoint has begun to save. Only the store's writer depends on it. */
    private long frozenPosition;

    ColdEditLog fork() {
        ColdEditLog copy = new ColdEditLog();
        copy.pages.addAll(pages);
        if (!pages.isEmpty()) {
            copy.pages.set(pages.size() - 1, pages.getLast().clone());
        }
        copy.firstPageNumber = firstPageNumber;
        copy.lastPosition = lastPosition;
        copy.frozenPosition = frozenPosition;
        copy.savedPosition = savedPosition;
        return copy;
    }

    /** Returns a log that holds no page, and continues at a later position. No earlier unsaved edit may be read from it. */
    ColdEditLog forkWithoutEdits() {
        ColdEditLog copy = new ColdEditLog();
        copy.firstPageNumber = (lastPosition >>> PAGE_BITS) + 1;
        copy.lastPosition = (copy.firstPageNumber << PAGE_BITS) - 1;
        copy.savedPosition = savedPosition;
        return copy;
    }

    /** Returns the bytes that are new to {@code footprint}. Forks with the same first page share all pages but their last. */
    long addPagesTo(HeapFootprint footprint) {
        long pageBytes = (long) PAGE_SIZE * Long.BYTES;
        return pages.isEmpty()
                ? 0
                : footprint.addPart(this, pageBytes + (long) pages.size() * Integer.BYTES)
                        + footprint.addPart(pages.getFirst(), pageBytes * (pages.size() - 1));
    }

    boolean hasUnsavedEdits(long coldHandle) {
        return !isSaved(Blocks.getColdPosition(coldHandle));
    }

    long getUnsavedBytes() {
        return (lastPosition - savedPosition) * Long.BYTES;
    }

    /** Appends an edit, as in {@link EditSequence}, of the tag with {@code coldHandle}, and returns the tag's new handle. */
    synchronized long appendEdit(long coldHandle, int edit) {
        long previousPosition = Blocks.getColdPosition(coldHandle);
        long position = ++lastPosition;
        if ((position >>> PAGE_BITS) - firstPageNumber == pages.size()) {
            pages.add(new long[PAGE_SIZE]);
        }
        long distance = isSaved(previousPosition) ? 0 : position - previousPosition;
        pages.getLast()[(int) position & (PAGE_SIZE - 1)] = distance << Integer.SIZE | Integer.toUnsignedLong(edit);
        return Blocks.createColdHandle(position);
    }

    /** Returns, oldest first, the unsaved edits of the tag with {@code coldHandle}. */
    synchronized int[] readEdits(long coldHandle) {
        long endPosition = Blocks.getColdPosition(coldHandle);
        int count = 0;
        for (long position = endPosition; !isSaved(position); position = getPreviousPosition(position)) {
            count++;
        }
        int[] edits = new int[count];
        for (long position = endPosition; count > 0; position = getPreviousPosition(position)) {
            edits[--count] = (int) getRecord(position);
        }
        return edits;
    }

    void freeze() {
        frozenPosition = lastPosition;
    }

    /** Discards the edits before the last {@link #freeze}. */
    void discardFrozen() {
        savedPosition = frozenPosition;
        pages.subList(0, (int) ((savedPosition >>> PAGE_BITS) - firstPageNumber))
                .clear();
        firstPageNumber = savedPosition >>> PAGE_BITS;
    }

    private boolean isSaved(long position) {
        return position <= savedPosition;
    }

    private long getPreviousPosition(long position) {
        long distance = getRecord(position) >>> Integer.SIZE;
        return distance == 0 ? 0 : position - distance;
    }

    private long getRecord(long position) {
        return pages.get((int) ((position >>> PAGE_BITS) - firstPageNumber))[(int) position & (PAGE_SIZE - 1)];
    }
}
