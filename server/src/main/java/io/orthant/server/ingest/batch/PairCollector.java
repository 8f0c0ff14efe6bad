package io.orthant.server.ingest.batch;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/**
 * Groups rows by tag into batches. A batch holds all additions of its rows, followed by the removals that no later row
 * undoes, which has the effect of the rows in their order. Additions of string IDs with several rows each are grouped by user instead.
 */
public final class PairCollector {
    /** A row takes 20 bytes here, and 2 to 12 once encoded. Smaller batches repeat more tag names. */
    private static final int MAX_ROW_COUNT = 1 << 17;

    /** Holds about 25,000 tags of ordinary length. */
    private static final int MAX_TABLE_BYTES = 2 << 20;

    /** From here on, repeating the names costs less than repeating the users. */
    private static final int MIN_ROWS_PER_USER = 2;

    private final List<ImportBatch> batches = new ArrayList<>();
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private TagTable tags = new TagTable();
    private int[] tagNumbers = new int[1024];

    /** The ID of a removal is stored as its complement, which is negative. */
    private long[] signedIds = new long[tagNumbers.length];

    /** The string IDs of the rows, which then hold indexes into this list. Only {@link #sortStrings} removes all repetitions. */
    private final List<StringId> strings = new ArrayList<>();

    private final IdSet.Builder stringSet = new IdSet.Builder();

    private int rowCount;
    private int removalCount;

    /**
     * Returns a number for {@link #addRow}.
     *
     * @throws IllegalArgumentException if the characters are not a valid tag name
     */
    public int internTag(char[] buffer, int start, int end) {
        return tags.internTag(buffer, start, end);
    }

    /** Returns the {@code userId} that stands for a string ID in {@link #addRow}. */
    public long internUser(StringId userId) {
        if (strings.isEmpty() || !strings.getLast().equals(userId)) {
            strings.add(userId);
        }
        return strings.size() - 1L;
    }

    public void addRow(Kind kind, int tagNumber, long userId) {
        if (rowCount == tagNumbers.length) {
            tagNumbers = Arrays.copyOf(tagNumbers, rowCount * 2);
            signedIds = Arrays.copyOf(signedIds, rowCount * 2);
        }
        tagNumbers[rowCount] = tagNumber;
        signedIds[rowCount] = kind == Kind.ADD ? userId : ~userId;
        removalCount += kind == Kind.ADD ? 0 : 1;
        rowCount++;
    }

    /** Ends the batch if it is full, which invalidates the numbers of tags and users. */
    public void encodeIfFull() {
        if (rowCount >= MAX_ROW_COUNT || tags.getByteCount() > MAX_TABLE_BYTES) {
            encodeRows();
        }
    }

    /** Returns the batches of all rows, without their end positions. */
    public List<ImportBatch> finishBatches() {
        if (rowCount > 0) {
            encodeRows();
        }
        return batches;
    }

    private void encodeRows() {
        if (!strings.isEmpty()) {
            sortStrings();
        }
        if (!strings.isEmpty() && removalCount == 0 && rowCount >= MIN_ROWS_PER_USER * strings.size()) {
            appendByUser();
        } else {
            appendByTag();
        }
        batches.add(new ImportBatch(updates.build(), rowCount, removalCount < rowCount, removalCount > 0, ""));
        rowCount = 0;
        removalCount = 0;
        tags = new TagTable();
        strings.clear();
    }

    private void appendByUser() {
        long[] pairs = new long[rowCount];
        int[] ends = groupRows(row -> (int) signedIds[row], strings.size(), row -> tagNumbers[row], pairs);
        for (int user = 0, start = 0; user < ends.length; start = ends[user++]) {
            Arrays.sort(pairs, start, ends[user]);
            for (int index = start; index < ends[user]; index++) {
                byte[] utf8Tag = tags.getUtf8Name((int) pairs[index]);
                if (index == start) {
                    updates.append(
                            Kind.ADD,
                            new String(utf8Tag, StandardCharsets.UTF_8),
                            stringSet.add(strings.get(user)).build());
                } else if (pairs[index] != pairs[index - 1]) {
                    updates.appendForSameUser(utf8Tag);
                }
            }
        }
    }

    private void appendByTag() {
        long[] groupedIds = new long[rowCount];
        int[] ends = groupRows(row -> tagNumbers[row], tags.getTagCount(), row -> signedIds[row], groupedIds);
        for (Kind kind : removalCount > 0 ? List.of(Kind.ADD, Kind.REMOVE) : List.of(Kind.ADD)) {
            for (int tagNumber = 0; tagNumber < ends.length; tagNumber++) {
                int start = tagNumber == 0 ? 0 : ends[tagNumber - 1];
                int count = kind == Kind.ADD
                        ? selectAdditions(groupedIds, start, ends[tagNumber])
                        : selectRemovals(groupedIds, start, ends[tagNumber]);
                if (count > 0) {
                    appendUpdate(kind, tags.getUtf8Name(tagNumber), count);
                }
            }
        }
    }

    private void appendUpdate(Kind kind, byte[] utf8Tag, int idCount) {
        if (strings.isEmpty()) {
            updates.append(kind, utf8Tag, signedIds, idCount);
        } else {
            Arrays.sort(signedIds, 0, idCount);
            for (int index = 0; index < idCount; index++) {
                stringSet.add(strings.get((int) signedIds[index]));
            }
            updates.append(kind, new String(utf8Tag, StandardCharsets.UTF_8), stringSet.build());
        }
    }

    /** Sorts {@link #strings} and removes its repetitions, so that the rows' indexes have the order of their IDs. */
    private void sortStrings() {
        // A key has the high bits of a position, and an index in place of the others.
        long indexMask = 2L * Integer.highestOneBit(strings.size()) - 1;
        long[] keys = new long[strings.size()];
        Arrays.setAll(keys, index -> (strings.get(index).getPosition() & ~indexMask) | index);
        Arrays.sort(keys);
        StringId[] unsorted = strings.toArray(StringId[]::new);
        int[] newIndexes = new int[keys.length];
        strings.clear();
        for (int start = 0, end = 1; start < keys.length; start = end++) {
            while (end < keys.length && (keys[end] ^ keys[start]) <= indexMask) {
                end++;
            }
            if (end - start > 1) {
                sortKeysByString(keys, start, end, key -> unsorted[(int) (key & indexMask)]);
            }
            for (int rank = start; rank < end; rank++) {
                int index = (int) (keys[rank] & indexMask);
                newIndexes[index] = (int) internUser(unsorted[index]);
            }
        }
        for (int row = 0; row < rowCount; row++) {
            long index = signedIds[row];
            signedIds[row] = index >= 0 ? newIndexes[(int) index] : ~newIndexes[(int) ~index];
        }
    }

    private static void sortKeysByString(long[] keys, int start, int end, Function<Long, StringId> getString) {
        long[] sorted = Arrays.stream(keys, start, end)
                .boxed()
                .sorted(Comparator.comparing(getString))
                .mapToLong(Long::longValue)
                .toArray();
        System.arraycopy(sorted, 0, keys, start, sorted.length);
    }

    /** Fills {@code groupedValues} by a stable counting sort, and returns where the rows of each key end in it. */
    private int[] groupRows(
            IntUnaryOperator keyByRow, int keyCount, IntToLongFunction valueByRow, long[] groupedValues) {
        int[] offsets = new int[keyCount];
        for (int row = 0; row < rowCount; row++) {
            offsets[keyByRow.applyAsInt(row)]++;
        }
        int total = 0;
        for (int key = 0; key < keyCount; key++) {
            total += offsets[key];
            offsets[key] = total - offsets[key];
        }
        for (int row = 0; row < rowCount; row++) {
            groupedValues[offsets[keyByRow.applyAsInt(row)]++] = valueByRow.applyAsLong(row);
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
}
