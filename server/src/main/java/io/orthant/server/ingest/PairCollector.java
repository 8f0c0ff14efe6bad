package io.orthant.server.ingest;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.util.Arrays;

/**
 * Groups rows by tag into batches. Updates of different tags commute, so only the order within each tag is kept: a change
 * between add and remove ends the tag's current update.
 */
final class PairCollector {
    /** A row takes 20 bytes here, and 2 to 5 once encoded. */
    private static final int MAX_ROW_COUNT = ImportBatch.TARGET_BYTES / 4;

    /** Holds about 60,000 tags of ordinary length; an input with more starts a new table at each batch. */
    private static final int MAX_TABLE_BYTES = 8 << 20;

    private final TableLayout layout;
    private final ImportBatch.Sink sink;
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private TagTable tags = new TagTable();
    private int[] tagNumbers = new int[1024];

    /** The ID of a removal is stored as its complement, which is negative. */
    private long[] signedIds = new long[tagNumbers.length];

    private long[] groupedIds = new long[0];
    private int rowCount;

    /** The rows and kinds in {@code updates}. */
    private int encodedCount;

    private boolean hasAdds;
    private boolean hasRemoves;

    /** The last line up to which all rows have been passed to the sink. */
    private long flushedLineNumber;

    PairCollector(TableLayout layout, ImportBatch.Sink sink) {
        this.layout = layout;
        this.sink = sink;
    }

    /**
     * Returns a number for the next call of {@link #addRow}.
     *
     * @throws IllegalArgumentException if the characters are not a valid tag name
     */
    int internTag(char[] buffer, int start, int end) {
        return tags.internTag(buffer, start, end);
    }

    void addRow(Kind kind, int tagNumber, long userId, long lineNumber) {
        if (rowCount == tagNumbers.length) {
            tagNumbers = Arrays.copyOf(tagNumbers, rowCount * 2);
            signedIds = Arrays.copyOf(signedIds, rowCount * 2);
        }
        tagNumbers[rowCount] = tagNumber;
        signedIds[rowCount] = kind == Kind.ADD ? userId : ~userId;
        if (++rowCount == MAX_ROW_COUNT || tags.getByteCount() > MAX_TABLE_BYTES) {
            flushRows(lineNumber);
        }
    }

    /** Makes {@code tag} known even if no row follows. */
    void declareTag(String tag) {
        updates.append(Kind.ADD, tag);
        hasAdds = true;
    }

    /** Passes all rows, the last of which is in {@code lineNumber}, to the sink. */
    void flushRows(long lineNumber) {
        int[] ends = groupRowsByTag();
        int start = 0;
        for (int tagNumber = 0; tagNumber < ends.length; tagNumber++) {
            while (start < ends[tagNumber]) {
                if (updates.getByteCount() > ImportBatch.TARGET_BYTES) {
                    sendBatch();
                }
                start = appendUpdate(tags.getUtf8Name(tagNumber), start, ends[tagNumber]);
            }
        }
        flushedLineNumber = lineNumber;
        if (!updates.isEmpty()) {
            sendBatch();
        }
        rowCount = 0;
        if (tags.getByteCount() > MAX_TABLE_BYTES) {
            tags = new TagTable();
        }
    }

    /** Fills {@code groupedIds} by a stable counting sort, and returns where each tag's rows end in it. */
    private int[] groupRowsByTag() {
        if (groupedIds.length < rowCount) {
            groupedIds = new long[rowCount];
        }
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

    /** Encodes the rows from {@code start} that have the same kind, and returns where they end. */
    private int appendUpdate(byte[] utf8Tag, int start, int end) {
        boolean isAdd = groupedIds[start] >= 0;
        // The rows have left signedIds, so it serves as scratch space.
        int count = 0;
        for (; start + count < end && (groupedIds[start + count] >= 0) == isAdd; count++) {
            signedIds[count] = isAdd ? groupedIds[start + count] : ~groupedIds[start + count];
        }
        updates.append(isAdd ? Kind.ADD : Kind.REMOVE, utf8Tag, signedIds, count);
        encodedCount += count;
        hasAdds |= isAdd;
        hasRemoves |= !isAdd;
        return start + count;
    }

    private void sendBatch() {
        sink.acceptBatch(new ImportBatch(
                updates.build(), encodedCount, hasAdds, hasRemoves, layout.describeRow(flushedLineNumber)));
        encodedCount = 0;
        hasAdds = false;
        hasRemoves = false;
    }
}
