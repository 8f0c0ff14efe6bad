package io.orthant.bitmap.names;

import io.orthant.bitmap.expression.Expression;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each tag name of a node a small ID, which never leaves the process. Any thread may call it, and lookups take no lock.
 *
 * <p>A name keeps its ID while a page of some version refers to it, or while a {@link Pin} that has looked it up is open. So a reader
 * first retains its version and then looks names up: an ID that the version has then belongs to that name.
 *
 * <p>Within an <em>epoch</em>, names are only added. {@link #maintainNames} removes the unused ones in two steps. It first marks the names
 * without a reference; a pin that looks one up removes the mark. Once all pins that are older than the marks are closed, it starts
 * the next epoch without the names that are still marked and unreferenced. Their IDs are then reused.
 */
public final class TagDictionary {
    public static final int NO_TAG = -1;

    /** All users that were added to a tag and not deleted since. */
    public static final int KNOWN_USERS = 0;

    /** The users whose additions a range ignores. */
    public static final int SUPPRESSED_USERS = 1;

    /** A page has the 64 IDs that differ only in this many low bits. */
    public static final int PAGE_BITS = 6;

    /** The Java heap of a name beside its bytes: its array's header and padding, two to four buckets, and five array elements. */
    public static final int NAME_OVERHEAD_BYTES = 72;

    /** Internal tags have names that are not valid UTF-8 and sort after every other. This byte starts a staged copy. */
    public static final int FIRST_INTERNAL_BYTE = 0xFD;

    private static final int MIN_UNUSED_COUNT = 1024;
    private static final int UNUSED_DIVISOR = 8;
    private static final int MAX_UNSORTED_COUNT = 256;

    /** The lookups whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 128;

    private final AtomicInteger referencedCount = new AtomicInteger();
    private final AtomicLong referencedBytes = new AtomicLong();
    private final Object pinLock = new Object();
    private volatile NameTable table = new NameTable();

    /** By page and ID. Each inner array is the lock of its counts. */
    private volatile int[][] referenceCounts = {};

    /** Counts the open pins that are newer than the marks. */
    private AtomicInteger pinCount = new AtomicInteger();

    /** Counts the open pins that are older than the marks. Null while there are no marks. */
    private volatile @Nullable AtomicInteger oldPinCount;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private static int namesSink;

    public TagDictionary() {
        createName(new byte[] {(byte) 0xFF});
        createName(new byte[] {(byte) 0xFE});
        retainIds(0, 1L << KNOWN_USERS | 1L << SUPPRESSED_USERS);
    }

    public static boolean isInternal(byte[] name) {
        return name.length > 0 && Byte.toUnsignedInt(name[0]) >= FIRST_INTERNAL_BYTE;
    }

    /** Changes when IDs may have been reused. No two dictionaries of a process share an epoch, and none is 0. */
    public int getEpoch() {
        return table.epoch;
    }

    public int findId(byte[] name) {
        return findId(name, 0, name.length);
    }

    public int findId(byte[] bytes, int offset, int length) {
        return table.findId(bytes, offset, length, NameTable.computeHash(bytes, offset, length));
    }

    /** Like {@link #findId} for each of {@code names}, with overlapping cache misses. */
    public int[] findIds(List<byte[]> names) {
        NameTable current = table;
        int[] tagIds = new int[names.size()];
        for (int fromIndex = 0; fromIndex < tagIds.length; fromIndex += PREFETCH_COUNT) {
            int toIndex = Math.min(tagIds.length, fromIndex + PREFETCH_COUNT);
            // Each element holds the hash until its ID replaces it.
            for (int index = fromIndex; index < toIndex; index++) {
                tagIds[index] = NameTable.computeHash(names.get(index), 0, names.get(index).length);
            }
            namesSink = current.prefetchNames(tagIds, fromIndex, toIndex);
            for (int index = fromIndex; index < toIndex; index++) {
                tagIds[index] = current.findId(names.get(index), 0, names.get(index).length, tagIds[index]);
            }
        }
        return tagIds;
    }

    /** Returns the name of a tag that a retained version or an open pin has. The caller must not change it. */
    public byte[] getName(int tagId) {
        return table.getName(tagId);
    }

    /** Returns the tags that {@code matcher} stands for. While they are unchanged, the result is usually the same instance. */
    public TagSelection selectTags(Expression.TagMatcher matcher) {
        return startScan(matcher).finish();
    }

    /**
     * Returns the name of each ID of {@code selection}, or null unless that is the current result of {@link #selectTags} for {@code
     * matcher}. A selection includes unused names, which {@link #getName} may lose at any time. The result keeps them.
     */
    public @Nullable IntFunction<byte[]> findSelectedNames(Expression.TagMatcher matcher, TagSelection selection) {
        NameTable current = table;
        return current.selections.startScan(matcher).finish().equals(selection) ? current::getName : null;
    }

    /** Like {@link #selectTags}, in steps. The caller must retain its version until it has used the result. */
    public SelectionScan startScan(Expression.TagMatcher matcher) {
        return table.selections.startScan(matcher);
    }

    /** Returns the IDs of the names with {@code prefix} from {@code fromName} on, in byte order. The empty prefix omits internal names. */
    public IntStream streamIds(byte[] prefix, byte[] fromName) {
        NameOrder order = table.byteOrder;
        int[] sortedIds = order.getSortedIds(0);
        int fromIndex = order.findBound(
                sortedIds,
                0,
                name -> Arrays.compareUnsigned(name, prefix) < 0 || Arrays.compareUnsigned(name, fromName) < 0);
        return Arrays.stream(
                sortedIds,
                fromIndex,
                order.findBound(sortedIds, fromIndex, name -> !SelectionCache.isAfterPrefix(name, prefix)));
    }

    /** Returns all IDs in the byte order of their names, the internal ones last. */
    public IntStream streamAllIds() {
        return Arrays.stream(table.byteOrder.getSortedIds(0));
    }

    public Pin pinIds() {
        synchronized (pinLock) {
            return new Pin(pinCount);
        }
    }

    /** Adds a reference to each ID in {@code mask}. The caller must have a reference to it, or have looked it up with an open pin. */
    public void retainIds(int pageNumber, long mask) {
        changeReferenceCounts(pageNumber, mask, 1);
    }

    public void releaseIds(int pageNumber, long mask) {
        changeReferenceCounts(pageNumber, mask, -1);
    }

    /** Returns whether some version on this node has a tag with this name. */
    public boolean isReferenced(byte[] bytes, int offset, int length) {
        int tagId = findId(bytes, offset, length);
        return tagId != NO_TAG && isReferenced(tagId);
    }

    /** Returns the Java heap of the names that some version has. {@link #maintainNames} keeps the others to about an eighth of that. */
    public long getReferencedBytes() {
        return referencedBytes.get();
    }

    /** Returns the number of names, including the unused ones. */
    public int getNameCount() {
        return table.getNameCount();
    }

    public boolean needsMaintenance() {
        return oldPinCount != null
                || hasManyUnusedNames()
                || table.naturalOrder.getUnsortedCount() > MAX_UNSORTED_COUNT;
    }

    /** Removes unused names, and sorts in the new ones before a query has to. It can take a second for a million names. */
    public void maintainNames() {
        removeUnusedNames();
        table.byteOrder.getSortedIds(0);
        table.naturalOrder.getSortedIds(0);
    }

    private boolean hasManyUnusedNames() {
        int usedCount = referencedCount.get();
        return table.getNameCount() - usedCount >= Math.max(MIN_UNUSED_COUNT, usedCount / UNUSED_DIVISOR);
    }

    private synchronized void removeUnusedNames() {
        if (oldPinCount == null && hasManyUnusedNames()) {
            long[] marks = new long[referenceCounts.length];
            for (int index = 0; index < table.getNameCount(); index++) {
                int tagId = table.getCreatedId(index);
                marks[tagId >>> PAGE_BITS] |= isReferenced(tagId) ? 0 : 1L << tagId;
            }
            table.unusedMarks = marks;
            synchronized (pinLock) {
                oldPinCount = pinCount;
                pinCount = new AtomicInteger();
            }
        }
        AtomicInteger oldPins = oldPinCount;
        if (oldPins != null && oldPins.get() == 0) {
            // A copy, since references can end meanwhile, and a pin that still reads this table must find its marks.
            NameTable previous = table;
            long[] removed = previous.unusedMarks.clone();
            for (int pageNumber = 0; pageNumber < removed.length; pageNumber++) {
                for (long rest = removed[pageNumber]; rest != 0; rest &= rest - 1) {
                    int tagId = pageNumber << PAGE_BITS | Long.numberOfTrailingZeros(rest);
                    removed[pageNumber] &= isReferenced(tagId) ? ~(1L << tagId) : -1L;
                }
            }
            table = previous.copyNames(tagId ->
                    tagId >>> PAGE_BITS >= removed.length || (removed[tagId >>> PAGE_BITS] >>> tagId & 1) == 0);
            oldPinCount = null;
        }
    }

    private boolean isReferenced(int tagId) {
        int[] counts = referenceCounts[tagId >>> PAGE_BITS];
        synchronized (counts) {
            return counts[tagId & (Long.SIZE - 1)] > 0;
        }
    }

    private void changeReferenceCounts(int pageNumber, long mask, int increment) {
        int[] counts = referenceCounts[pageNumber];
        int changedCount = 0;
        long changedBytes = 0;
        synchronized (counts) {
            for (long rest = mask; rest != 0; rest &= rest - 1) {
                int index = Long.numberOfTrailingZeros(rest);
                counts[index] += increment;
                if (counts[index] == Math.max(0, increment)) {
                    changedCount++;
                    changedBytes += NAME_OVERHEAD_BYTES + getName(pageNumber << PAGE_BITS | index).length;
                }
            }
        }
        if (changedCount > 0) {
            referencedCount.addAndGet(increment * changedCount);
            referencedBytes.addAndGet(increment * changedBytes);
        }
    }

    private int createName(byte[] name) {
        int tagId = table.findFreeId();
        int oldPageCount = referenceCounts.length;
        if (tagId >>> PAGE_BITS >= oldPageCount) {
            int[][] grown = Arrays.copyOf(referenceCounts, oldPageCount + oldPageCount / 4 + 1);
            Arrays.setAll(grown, pageNumber -> pageNumber < oldPageCount ? grown[pageNumber] : new int[Long.SIZE]);
            referenceCounts = grown;
        }
        table.addName(tagId, name);
        return tagId;
    }

    private synchronized int lookUpUnderLock(byte[] bytes, int offset, int length, boolean createsName) {
        int tagId = findId(bytes, offset, length);
        if (tagId == NO_TAG) {
            return createsName ? createName(Arrays.copyOfRange(bytes, offset, offset + length)) : NO_TAG;
        }
        if (table.isMarkedUnused(tagId)) {
            table.unusedMarks[tagId >>> PAGE_BITS] &= ~(1L << tagId);
        }
        return tagId;
    }

    /** A writer's access to the dictionary. Each ID that it returns stays valid until {@link #close}. Any thread may use it. */
    public final class Pin implements AutoCloseable {
        private final AtomicInteger openCount;

        @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
        private int prefetchSink;

        private Pin(AtomicInteger openCount) {
            this.openCount = openCount;
            openCount.incrementAndGet();
        }

        public int provideId(byte[] name) {
            return provideId(name, 0, name.length);
        }

        /** Creates the name if it is missing. */
        public int provideId(byte[] bytes, int offset, int length) {
            return lookUpName(bytes, offset, length, NameTable.computeHash(bytes, offset, length), true);
        }

        public int findId(byte[] bytes, int offset, int length) {
            return lookUpName(bytes, offset, length, NameTable.computeHash(bytes, offset, length), false);
        }

        /** Like {@link #findId} for the first {@code count} names, with overlapping cache misses. */
        public void findIds(byte[] bytes, int[] offsets, int[] lengths, int count, int[] tagIds) {
            for (int fromIndex = 0; fromIndex < count; fromIndex += PREFETCH_COUNT) {
                int toIndex = Math.min(count, fromIndex + PREFETCH_COUNT);
                // Each element holds the hash until its ID replaces it.
                for (int index = fromIndex; index < toIndex; index++) {
                    tagIds[index] = NameTable.computeHash(bytes, offsets[index], lengths[index]);
                }
                prefetchSink = table.prefetchNames(tagIds, fromIndex, toIndex);
                for (int index = fromIndex; index < toIndex; index++) {
                    tagIds[index] = lookUpName(bytes, offsets[index], lengths[index], tagIds[index], false);
                }
            }
        }

        /** Must be called exactly once. */
        @Override
        public void close() {
            openCount.decrementAndGet();
        }

        private int lookUpName(byte[] bytes, int offset, int length, int hash, boolean createsName) {
            NameTable current = table;
            int tagId = current.findId(bytes, offset, length, hash);
            boolean needsLock = tagId == NO_TAG ? createsName : current.isMarkedUnused(tagId);
            return needsLock ? lookUpUnderLock(bytes, offset, length, createsName) : tagId;
        }
    }
}
