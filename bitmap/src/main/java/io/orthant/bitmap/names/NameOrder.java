package io.orthant.bitmap.names;

import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The IDs of a {@link NameTable}, sorted by their names. It lags behind the table until somebody sorts in the new names. Thread-safe. */
final class NameOrder {
    private final NameTable table;
    private final Comparator<byte[]> comparator;

    /** The table's first {@code sortedIds.length} names in creation order, sorted. */
    private volatile int[] sortedIds = {};

    NameOrder(NameTable table, Comparator<byte[]> comparator) {
        this.table = table;
        this.comparator = comparator;
    }

    int getUnsortedCount() {
        return table.getNameCount() - sortedIds.length;
    }

    /** Returns sorted IDs that lack at most the newest {@code maxUnsortedCount} names. The caller must not change them. */
    int[] getSortedIds(int maxUnsortedCount) {
        if (getUnsortedCount() > maxUnsortedCount) {
            sortNewNames();
        }
        return sortedIds;
    }

    /** Returns the index of the first name that is not {@code isBefore}, which must hold for a prefix of {@code ids}. */
    int findBound(int[] ids, int fromIndex, Predicate<byte[]> isBefore) {
        int low = fromIndex;
        for (int high = ids.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (isBefore.test(table.getName(ids[middle]))) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Takes over the order of the previous epoch, whose table has the same names in the same creation order, and the removed ones. */
    void copyOrder(NameOrder previous, IntPredicate isKept) {
        sortedIds = Arrays.stream(previous.sortedIds).filter(isKept).toArray();
    }

    private synchronized void sortNewNames() {
        int[] oldIds = sortedIds;
        int[] newIds = IntStream.range(oldIds.length, table.getNameCount())
                .mapToObj(table::getCreatedId)
                .sorted(Comparator.comparing(table::getName, comparator))
                .mapToInt(Integer::intValue)
                .toArray();
        if (newIds.length == 0) {
            return;
        }
        int[] mergedIds = new int[oldIds.length + newIds.length];
        int oldIndex = 0;
        for (int newIndex = 0; newIndex < newIds.length; newIndex++) {
            byte[] newName = table.getName(newIds[newIndex]);
            int bound = findBound(oldIds, oldIndex, name -> comparator.compare(name, newName) < 0);
            System.arraycopy(oldIds, oldIndex, mergedIds, oldIndex + newIndex, bound - oldIndex);
            mergedIds[bound + newIndex] = newIds[newIndex];
            oldIndex = bound;
        }
        System.arraycopy(oldIds, oldIndex, mergedIds, oldIndex + newIds.length, oldIds.length - oldIndex);
        sortedIds = mergedIds;
    }
}
