package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The recent edits of one replica within one row epoch, from which stored results catch up. Any thread may call it.
 *
 * <p>Edits are numbered from 0, and lie in native segments of equal size. The writer only appends them and frees the oldest
 * segments. The first reader after it links each new edit to the previous one in the same hash bucket of tag IDs, so a read
 * visits little more than the edits of its tags, and a range without readers maintains no links. See journal/edit-stream.md.
 */
final class EditStream {
    /** An audience that is repeated every 10 s finds its edits, also after one repetition on another replica. */
    static final int RETENTION_SECONDS = 30;

    private static final int SEGMENT_BITS = 9;
    private static final int SEGMENT_EDIT_COUNT = 1 << SEGMENT_BITS;

    /** A segment holds its edits, and then for each the distance to the previous one of its bucket, or 0. */
    private static final int LINKS_OFFSET = SEGMENT_EDIT_COUNT * Long.BYTES;

    private static final int SEGMENT_BYTES = LINKS_OFFSET + SEGMENT_EDIT_COUNT * Integer.BYTES;
    private static final int MIN_BUCKET_COUNT = 1 << 6;
    private static final int MAX_BUCKET_COUNT = 1 << 18;

    /** Up to this many edits per selected tag, reading all edits is faster than following the links. */
    private static final int MAX_SCANNED_EDITS_PER_TAG = 2;

    private static final long[] NO_NUMBERS = {};
    private static final AtomicLong LAST_ROW_EPOCH = new AtomicLong();

    private final NativeHeap heap;
    private final long rowEpoch = LAST_ROW_EPOCH.incrementAndGet();

    /** Rings, indexed by the number of the segment: its address, and the range's clock at its last edit. */
    private long[] segments = new long[1];

    private int[] segmentSeconds = new int[1];

    /** For each bucket, the number of its last linked edit plus 1. */
    private long[] bucketEnds = new long[0];

    private long firstSegment;
    private long editCount;
    private long linkedCount;
    private boolean isClosed;

    EditStream(NativeHeap heap) {
        this.heap = heap;
    }

    synchronized EditPosition getPosition() {
        return new EditPosition(rowEpoch, editCount);
    }

    /**
     * Appends {@code count} edits in the encoding of {@link EditCursor#encodeEdit}. It then forgets the edits that are older than
     * {@link #RETENTION_SECONDS} or not among the last {@code maxEditCount}, in whole segments.
     */
    synchronized void appendEdits(IntToLongFunction getEdit, int count, int clockSeconds, long maxEditCount) {
        if (isClosed) {
            throw new IllegalStateException("the edit stream of row epoch " + rowEpoch + " is closed");
        }
        for (int index = 0; index < count; ) {
            if (editCount % SEGMENT_EDIT_COUNT == 0) {
                addSegment();
            }
            segmentSeconds[getRingIndex(editCount >>> SEGMENT_BITS)] = clockSeconds;
            long address = getEditAddress(editCount);
            int length = Math.min(count - index, SEGMENT_EDIT_COUNT - (int) (editCount % SEGMENT_EDIT_COUNT));
            for (int offset = 0; offset < length; offset++) {
                Memory.putLong(address + (long) offset * Long.BYTES, getEdit.applyAsLong(index + offset));
            }
            index += length;
            editCount += length;
            trimSegments(clockSeconds, maxEditCount);
        }
        trimSegments(clockSeconds, maxEditCount);
    }

    /**
     * Returns the edits of {@code tagIds} between two positions. Returns null if the stream lacks some edits between them, if {@code
     * from} is after {@code to}, or if more than {@code maxEditCount} match. {@code tagIds} may be unsorted and repeat IDs.
     *
     * @param isOrdered whether the edits of different tags come oldest first too, and with their numbers
     */
    @Nullable
    EditCursor readEdits(EditPosition from, EditPosition to, int[] tagIds, int maxEditCount, boolean isOrdered) {
        if (from.equals(to)) {
            return new EditCursor(NO_NUMBERS, NO_NUMBERS, 0);
        }
        if (from.rowEpoch() != rowEpoch || to.rowEpoch() != rowEpoch || from.editCount() > to.editCount()) {
            return null;
        }
        int[] sortedIds = tagIds.clone();
        Arrays.sort(sortedIds);
        Matches matches = new Matches(maxEditCount);
        synchronized (this) {
            if (isClosed || from.editCount() < firstSegment << SEGMENT_BITS) {
                return null;
            }
            boolean isComplete =
                    to.editCount() - from.editCount() <= (long) MAX_SCANNED_EDITS_PER_TAG * sortedIds.length
                            ? scanEdits(from.editCount(), to.editCount(), sortedIds, matches)
                            : followLinks(from.editCount(), to.editCount(), sortedIds, matches);
            return isComplete ? copyEdits(matches, isOrdered) : null;
        }
    }

    /** Frees all edits. Later reads return null. */
    synchronized void close() {
        while (!isClosed && firstSegment << SEGMENT_BITS < editCount) {
            heap.release(segments[getRingIndex(firstSegment++)]);
        }
        isClosed = true;
        bucketEnds = new long[0];
    }

    private EditCursor copyEdits(Matches matches, boolean isOrdered) {
        long[] numbers = matches.numbers;
        if (isOrdered) {
            long[] ascending = Arrays.copyOf(numbers, matches.count);
            Arrays.sort(ascending);
            numbers = new long[ascending.length];
            Arrays.setAll(numbers, index -> ascending[ascending.length - 1 - index]);
        }
        long[] edits = matches.numbers;
        for (int index = 0; index < matches.count; index++) {
            edits[index] = Memory.getLong(getEditAddress(numbers[index]));
        }
        return new EditCursor(edits, isOrdered ? numbers : NO_NUMBERS, matches.count);
    }

    private boolean scanEdits(long fromNumber, long toNumber, int[] sortedIds, Matches matches) {
        for (long number = toNumber - 1; number >= fromNumber; number--) {
            long edit = Memory.getLong(getEditAddress(number));
            if (Arrays.binarySearch(sortedIds, EditCursor.decodeTagId(edit)) >= 0 && !matches.tryAdd(number)) {
                return false;
            }
        }
        return true;
    }

    private boolean followLinks(long fromNumber, long toNumber, int[] sortedIds, Matches matches) {
        linkEdits();
        for (int index = 0; index < sortedIds.length; index++) {
            int tagId = sortedIds[index];
            if (tagId < 0 || (index > 0 && tagId == sortedIds[index - 1])) {
                continue;
            }
            for (long number = bucketEnds[getBucket(tagId)] - 1; number >= fromNumber; ) {
                long edit = Memory.getLong(getEditAddress(number));
                if (number < toNumber && EditCursor.decodeTagId(edit) == tagId && !matches.tryAdd(number)) {
                    return false;
                }
                int distance = Memory.getInt(getLinkAddress(number));
                number = distance == 0 ? -1 : number - distance;
            }
        }
        return true;
    }

    private void linkEdits() {
        long firstNumber = firstSegment << SEGMENT_BITS;
        int bucketCount =
                Integer.highestOneBit(Math.clamp((editCount - firstNumber) / 2, MIN_BUCKET_COUNT, MAX_BUCKET_COUNT));
        if (bucketCount > bucketEnds.length) {
            bucketEnds = new long[bucketCount];
            linkedCount = 0;
        }
        for (long number = Math.max(linkedCount, firstNumber); number < editCount; number++) {
            int bucket = getBucket(EditCursor.decodeTagId(Memory.getLong(getEditAddress(number))));
            long previous = bucketEnds[bucket] - 1;
            Native.putInt(getLinkAddress(number), previous < firstNumber ? 0 : Math.toIntExact(number - previous));
            bucketEnds[bucket] = number + 1;
        }
        linkedCount = editCount;
    }

    private void addSegment() {
        long segment = editCount >>> SEGMENT_BITS;
        if (segment - firstSegment == segments.length) {
            // Each half of the new ring is a copy of the old one, so every segment is at its new index.
            int length = segments.length;
            segments = Arrays.copyOf(segments, 2 * length);
            segmentSeconds = Arrays.copyOf(segmentSeconds, 2 * length);
            System.arraycopy(segments, 0, segments, length, length);
            System.arraycopy(segmentSeconds, 0, segmentSeconds, length, length);
        }
        segments[getRingIndex(segment)] = heap.allocate(SEGMENT_BYTES);
    }

    private void trimSegments(int clockSeconds, long maxEditCount) {
        while (firstSegment < editCount >>> SEGMENT_BITS
                && (clockSeconds - segmentSeconds[getRingIndex(firstSegment)] > RETENTION_SECONDS
                        || editCount - ((firstSegment + 1) << SEGMENT_BITS) >= maxEditCount)) {
            heap.release(segments[getRingIndex(firstSegment++)]);
        }
    }

    private int getRingIndex(long segment) {
        return (int) segment & (segments.length - 1);
    }

    private long getEditAddress(long number) {
        return segments[getRingIndex(number >>> SEGMENT_BITS)] + (number & (SEGMENT_EDIT_COUNT - 1)) * Long.BYTES;
    }

    private long getLinkAddress(long number) {
        return segments[getRingIndex(number >>> SEGMENT_BITS)]
                + LINKS_OFFSET
                + (number & (SEGMENT_EDIT_COUNT - 1)) * Integer.BYTES;
    }

    /** Tag IDs are dense, so the tags that were created together have different buckets. */
    private int getBucket(int tagId) {
        return tagId & (bucketEnds.length - 1);
    }

    private static final class Matches {
        private final int maxCount;
        long[] numbers = new long[16];
        int count;

        Matches(int maxCount) {
            this.maxCount = maxCount;
        }

        boolean tryAdd(long number) {
            if (count == maxCount) {
                return false;
            }
            if (count == numbers.length) {
                numbers = Arrays.copyOf(numbers, 2 * count);
            }
            numbers[count++] = number;
            return true;
        }
    }
}
