package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Groups rows by tag into batches. A group of rows becomes all its additions, followed by the removals that no later row of
 * the group undoes. That has the effect of the rows in their order, and lets most batches commute.
 */
final class PairCollector {
    /** A row takes 20 bytes here, and 2 to 12 once encoded. */
    private static final int MAX_ROW_COUNT = 1 << 17;

    /** Holds about 25,000 tags of ordinary length. */
    private static final int MAX_TABLE_BYTES = 2 << 20;

    private final List<ImportBatch> batches = new ArrayList<>();
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private TagTable tags = new TagTable();
    private int[] tagNumbers = new int[1024];

    /** The ID of a removal is stored as its complement, which is negative. */
    private long[] signedIds = new long[tagNumbers.length];

    private int rowCount;
    private boolean hasRemovalRow;

    // The content of updates.
    private int submittedCount;
    private int containerCount;
    private boolean hasAdds;
    private boolean hasRemoves;

    /**
     * Returns a number for the next call of {@link #addRow}.
     *
     * @throws IllegalArgumentException if the characters are not a valid tag name
     */
    int internTag(char[] buffer, int start, int end) {
        return tags.internTag(buffer, start, end);
    }

    void addRow(Kind kind, int tagNumber, long userId) {
        if (rowCount == tagNumbers.length) {
            tagNumbers = Arrays.copyOf(tagNumbers, rowCount * 2);
            signedIds = Arrays.copyOf(signedIds, rowCount * 2);
        }
        tagNumbers[rowCount] = tagNumber;
        signedIds[rowCount] = kind == Kind.ADD ? userId : ~userId;
        hasRemovalRow |= kind != Kind.ADD;
        if (++rowCount == MAX_ROW_COUNT || tags.getByteCount() > MAX_TABLE_BYTES) {
            encodeRows();
        }
    }

    /** Returns the batches of all rows, without their end positions. */
    List<ImportBatch> finishBatches() {
        encodeRows();
        if (!updates.isEmpty()) {
            finishBatch();
        }
        return batches;
    }

    private void encodeRows() {
        long[] groupedIds = new long[rowCount];
        int[] ends = groupRowsByTag(groupedIds);
        for (Kind kind : hasRemovalRow ? List.of(Kind.ADD, Kind.REMOVE) : List.of(Kind.ADD)) {
            for (int tagNumber = 0; tagNumber < ends.length; tagNumber++) {
                int start = tagNumber == 0 ? 0 : ends[tagNumber - 1];
                int count = kind == Kind.ADD
                        ? selectAdditions(groupedIds, start, ends[tagNumber])
                        : selectRemovals(groupedIds, start, ends[tagNumber]);
                appendIds(kind, tags.getUtf8Name(tagNumber), count);
            }
        }
        // The last batch also counts the rows of earlier ones, so the total of a partial import is a lower bound.
        submittedCount += rowCount;
        rowCount = 0;
        hasRemovalRow = false;
        tags = new TagTable();
    }

    /** Fills {@code groupedIds} by a stable counting sort, and returns where each tag's rows end in it. */
    private int[] groupRowsByTag(long[] groupedIds) {
        int[] offsets = new int[tags.getTagCount()];
        for (int row = 0; row < rowCount; row++) {
            offsets[tagNumbers[row]]++;
        }
        int total = 0;
        for (int tagNumber = 0; tagNumber < offsets.length; tagNumber++) {
            total += offsets[tagNumber];
            offsets[tagNumber] = total - offsets[tagNumber];
        }
        for (int row = 0; row < rowCount; row++) {
            groupedIds[offsets[tagNumbers[row]]++] = signedIds[row];
        }
        return offsets;
    }

    /** Copies a tag's added IDs to {@code signedIds}, which the rows have left, and returns their count. */
    private int selectAdditions(long[] groupedIds, int start, int end) {
        int count = 0;
        for (int row = start; row < end; row++) {
            signedIds[count] = groupedIds[row];
            count += groupedIds[row] >= 0 ? 1 : 0;
        }
        return count;
    }

    /** Like {@link #selectAdditions}, for the IDs whose last row is a removal. */
    private int selectRemovals(long[] groupedIds, int start, int end) {
        Set<Long> removedIds = new HashSet<>();
        for (int row = start; row < end; row++) {
            if (groupedIds[row] < 0) {
                removedIds.add(~groupedIds[row]);
            } else {
                removedIds.remove(groupedIds[row]);
            }
        }
        int count = 0;
        for (long userId : removedIds) {
            signedIds[count++] = userId;
        }
        return count;
    }

    /** Encodes the first {@code count} of {@code signedIds}, in as many batches as their containers need. */
    private void appendIds(Kind kind, byte[] utf8Tag, int count) {
        Arrays.sort(signedIds, 0, count);
        for (int remainingCount = count; remainingCount > 0; ) {
            if (ImportBatch.isFull(updates.getByteCount(), containerCount, updates.getPairCount())) {
                finishBatch();
            }
            int length = 1;
            containerCount++;
            for (; length < remainingCount && containerCount < ImportBatch.MAX_CONTAINER_COUNT; length++) {
                containerCount += (signedIds[length] ^ signedIds[length - 1]) >>> IdInterval.CHUNK_BITS == 0 ? 0 : 1;
            }
            updates.append(kind, utf8Tag, signedIds, length);
            hasAdds |= kind == Kind.ADD;
            hasRemoves |= kind == Kind.REMOVE;
            remainingCount -= length;
            System.arraycopy(signedIds, length, signedIds, 0, remainingCount);
        }
    }

    private void finishBatch() {
        batches.add(new ImportBatch(updates.build(), submittedCount, hasAdds, hasRemoves, ""));
        submittedCount = 0;
        containerCount = 0;
        hasAdds = false;
        hasRemoves = false;
    }
}
