package io.orthant.server.ingest;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Groups rows by tag into batches. Updates of different tags commute, so only the order within each tag is kept: a change
 * between add and remove ends the tag's current update.
 */
final class PairCollector {
    /** An ID takes 8 bytes here, and 2 to 5 once encoded. */
    private static final int MAX_ROW_COUNT = ImportBatch.TARGET_BYTES / 4;

    /** Bounds the tag table when nearly every row has a new tag; each entry takes about 200 bytes beside its name. */
    private static final int MAX_TABLE_BYTES = 8 << 20;

    private static final int TABLE_ENTRY_BYTES = 200;

    /** The IDs that one tag has collected for its current update. */
    static final class TagRows {
        private final byte[] utf8Tag;
        private Kind kind = Kind.ADD;
        private long[] userIds = new long[2];
        private int count;

        private TagRows(String tag) {
            utf8Tag = tag.getBytes(StandardCharsets.UTF_8);
        }
    }

    private final TableLayout layout;
    private final ImportBatch.Sink sink;
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();

    /** Keyed by every spelling seen; spellings with the same normal form share their value. */
    private final Map<String, TagRows> rowsByTag = new LinkedHashMap<>();

    private int tableBytes;
    private int rowCount;
    private boolean hasAdds;
    private boolean hasRemoves;

    PairCollector(TableLayout layout, ImportBatch.Sink sink) {
        this.layout = layout;
        this.sink = sink;
    }

    /** @throws IllegalArgumentException if {@code tag} is not a valid name */
    void addRow(Kind kind, String tag, long userId, long lineNumber) {
        TagRows rows = rowsByTag.get(tag);
        if (rows == null) {
            rows = rowsByTag.computeIfAbsent(TagNames.normalize(tag), TagRows::new);
            rowsByTag.put(tag, rows);
            tableBytes += TABLE_ENTRY_BYTES + 3 * tag.length();
        }
        if (rows.kind != kind) {
            appendUpdate(rows);
            rows.kind = kind;
        }
        if (rows.count == rows.userIds.length) {
            rows.userIds = Arrays.copyOf(rows.userIds, rows.count * 2);
        }
        rows.userIds[rows.count++] = userId;
        if (++rowCount == MAX_ROW_COUNT
                || tableBytes > MAX_TABLE_BYTES
                || updates.getByteCount() > ImportBatch.TARGET_BYTES) {
            flushBatch(lineNumber);
        }
    }

    /** Makes {@code tag} known even if no row follows. */
    void declareTag(String tag) {
        updates.append(Kind.ADD, tag);
        hasAdds = true;
    }

    void flushBatch(long lineNumber) {
        rowsByTag.values().forEach(this::appendUpdate);
        if (!updates.isEmpty()) {
            sink.acceptBatch(
                    new ImportBatch(updates.build(), rowCount, hasAdds, hasRemoves, layout.describeRow(lineNumber)));
        }
        rowsByTag.clear();
        tableBytes = 0;
        rowCount = 0;
        hasAdds = false;
        hasRemoves = false;
    }

    private void appendUpdate(TagRows rows) {
        if (rows.count > 0) {
            updates.append(rows.kind, rows.utf8Tag, rows.userIds, rows.count);
            rows.count = 0;
            hasAdds |= rows.kind == Kind.ADD;
            hasRemoves |= rows.kind == Kind.REMOVE;
        }
    }
}
