package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The unsaved edits of a range's cold tags, chained by tag. Loading a cold tag replays them. Its handle has the position of its last
 * edit in place of an address; positions start at 1 and only grow. Several writers may append at once.
 */
final class ColdEditLog {
    private static final int PAGE_BITS = 9;
    private static final int PAGE_SIZE = 1 << PAGE_BITS;

    /** Set in a record whose row gets a value, which is at the position before. */
    private static final long VALUE_FLAG = 1L << 63;

    /** Set in a record whose low half is the number of a {@link BulkEdit}. */
    private static final long BULK_FLAG = 1L << 62;

    private static final int BULK_OVERHEAD_BYTES = 64;

    /**
     * The unsaved edits of one tag, oldest first.
     *
     * @param edits as in {@link EditSequence}, and 0 for a bulk edit
     * @param values the millionths that each edit gives its row, or {@link Decimals#NO_VALUE}; null if none gives any
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Chain(int[] edits, long @Nullable [] values, SortedMap<Integer, BulkEdit> bulkEditsByIndex) {}

    /** A record has the flags and the distance to its tag's previous one, or 0, in the high half, and the edit in the low half. */
    private final List<long[]> pages = new ArrayList<>();

    private long firstPageNumber;
    private long lastPosition;
    private long savedPosition;

    /** The last position that a checkpoint has begun to save. Only the store's writer depends on it. */
    private long frozenPosition;

    private final List<BulkEdit> bulkEdits = new ArrayList<>(0);

    /** The number of the first of {@link #bulkEdits}. It may wrap around. */
    private int firstBulkNumber;

    private long bulkBytes;
    private int frozenBulkCount;
    private long frozenBulkBytes;

    ColdEditLog fork() {
        ColdEditLog copy = new ColdEditLog();
        copy.pages.addAll(pages);
        if (!pages.isEmpty()) {
            copy.pages.set(pages.size() - 1, pages.getLast().clone());
        }
        copy.firstPageNumber = firstPageNumber;
        copy.lastPosition = lastPosition;
        copy.frozenPosition = frozenPosition;
        copy.bulkEdits.addAll(bulkEdits);
        copy.firstBulkNumber = firstBulkNumber;
        copy.bulkBytes = bulkBytes;
        copy.frozenBulkCount = frozenBulkCount;
        copy.frozenBulkBytes = frozenBulkBytes;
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
                        + footprint.addPart(pages.getFirst(), pageBytes * (pages.size() - 1) + bulkBytes);
    }

    boolean hasUnsavedEdits(long coldHandle) {
        return !isSaved(Blocks.getColdPosition(coldHandle));
    }

    synchronized long getUnsavedBytes() {
        return (lastPosition - savedPosition) * Long.BYTES + bulkBytes;
    }

    /** Appends an edit, as in {@link EditSequence}, of the tag with {@code coldHandle}, and returns the tag's new handle. */
    synchronized long appendEdit(long coldHandle, int edit) {
        return appendRecord(coldHandle, Integer.toUnsignedLong(edit));
    }

    /** Like {@link #appendEdit}, for an add that also sets the value of {@code row}. */
    synchronized long appendValue(long coldHandle, int row, long millionths) {
        appendWord(millionths);
        return appendRecord(coldHandle, VALUE_FLAG | row);
    }

    /** Like {@link #appendEdit}. The same edit of consecutive tags is stored once. */
    synchronized long appendBulkEdit(long coldHandle, BulkEdit edit) {
        if (bulkEdits.size() == frozenBulkCount || !bulkEdits.getLast().equals(edit)) {
            bulkEdits.add(edit);
            bulkBytes += BULK_OVERHEAD_BYTES + edit.getByteCount();
        }
        return appendRecord(coldHandle, BULK_FLAG | Integer.toUnsignedLong(firstBulkNumber + bulkEdits.size() - 1));
    }

    /** Returns a copy of the unsaved edits of the tag with {@code coldHandle}. */
    synchronized Chain readChain(long coldHandle) {
        long endPosition = Blocks.getColdPosition(coldHandle);
        int count = 0;
        for (long position = endPosition; !isSaved(position); position = getPreviousPosition(position)) {
            count++;
        }
        int[] edits = new int[count];
        long[] values = null;
        SortedMap<Integer, BulkEdit> bulkEditsByIndex = new TreeMap<>();
        for (long position = endPosition; --count >= 0; position = getPreviousPosition(position)) {
            long word = getRecord(position);
            if ((word & BULK_FLAG) != 0) {
                bulkEditsByIndex.put(count, bulkEdits.get((int) word - firstBulkNumber));
                continue;
            }
            edits[count] = (int) word;
            if ((word & VALUE_FLAG) != 0) {
                if (values == null) {
                    values = new long[edits.length];
                    Arrays.fill(values, Decimals.NO_VALUE);
                }
                values[count] = getRecord(position - 1);
            }
        }
        return new Chain(edits, values, bulkEditsByIndex);
    }

    void freeze() {
        frozenPosition = lastPosition;
        frozenBulkCount = bulkEdits.size();
        frozenBulkBytes = bulkBytes;
    }

    /** Discards the edits before the last {@link #freeze}. */
    void discardFrozen() {
        savedPosition = frozenPosition;
        pages.subList(0, (int) ((savedPosition >>> PAGE_BITS) - firstPageNumber))
                .clear();
        firstPageNumber = savedPosition >>> PAGE_BITS;
        bulkEdits.subList(0, frozenBulkCount).clear();
        firstBulkNumber += frozenBulkCount;
        bulkBytes -= frozenBulkBytes;
        frozenBulkCount = 0;
        frozenBulkBytes = 0;
    }

    private long appendRecord(long coldHandle, long content) {
        long previousPosition = Blocks.getColdPosition(coldHandle);
        long distance = isSaved(previousPosition) ? 0 : lastPosition + 1 - previousPosition;
        appendWord(distance << Integer.SIZE | content);
        return Blocks.createColdHandle(lastPosition);
    }

    private void appendWord(long word) {
        long position = ++lastPosition;
        if ((position >>> PAGE_BITS) - firstPageNumber == pages.size()) {
            pages.add(new long[PAGE_SIZE]);
        }
        pages.getLast()[(int) position & (PAGE_SIZE - 1)] = word;
    }

    private boolean isSaved(long position) {
        return position <= savedPosition;
    }

    private long getPreviousPosition(long position) {
        long distance = (getRecord(position) & ~(VALUE_FLAG | BULK_FLAG)) >>> Integer.SIZE;
        return distance == 0 ? 0 : position - distance;
    }

    private long getRecord(long position) {
        return pages.get((int) ((position >>> PAGE_BITS) - firstPageNumber))[(int) position & (PAGE_SIZE - 1)];
    }
}
