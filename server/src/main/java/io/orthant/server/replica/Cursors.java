package io.orthant.server.replica;

import java.util.Collections;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The producers' cursors, which are entries in the metadata of the first range and never expire. */
public final class Cursors {
    private static final String KEY_PREFIX = "cursor/";

    /** A value and the number of its revision. */
    public record Cursor(long sequence, String value) {
        public static final Cursor ABSENT = new Cursor(0, "");
    }

    private Cursors() {}

    public static Cursor readCursor(Map<String, String> metadata, String producerId) {
        String text = metadata.get(KEY_PREFIX + producerId);
        if (text == null) {
            return Cursor.ABSENT;
        }
        String[] parts = text.split(" ", 2);
        return new Cursor(Long.parseLong(parts[0]), parts[1]);
    }

    public static long countCursors(Map<String, String> metadata) {
        return metadata.keySet().stream()
                .filter(key -> key.startsWith(KEY_PREFIX))
                .count();
    }

    /** An empty value deletes the cursor. */
    public static Operation createUpdate(String producerId, Cursor cursor) {
        return new Operation.PutMetadata(
                KEY_PREFIX + producerId, cursor.value().isEmpty() ? null : cursor.sequence() + " " + cursor.value());
    }

    /** Returns the metadata for the right half of a split. */
    static Map<String, String> omitCursors(Map<String, String> metadata) {
        SortedMap<String, String> entries = new TreeMap<>(metadata);
        entries.keySet().removeIf(key -> key.startsWith(KEY_PREFIX));
        return Collections.unmodifiableSortedMap(entries);
    }
}
