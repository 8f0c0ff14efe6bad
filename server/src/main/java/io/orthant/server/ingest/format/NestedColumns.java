package io.orthant.server.ingest.format;

import java.util.HashMap;
import java.util.Map;

/**
 * Applies the rules of {@link IgnoredColumn} to the members of a cell that holds an object. Each dialect writes a member as a name
 * and a value around a colon or an equals sign: JSON, Python's {@code {'op': 'D'}} and Trino's {@code {op=D}}. So this finds the
 * members at any depth without parsing the object.
 */
final class NestedColumns {
    /** Bounds the heap if the names are data. */
    private static final int MAX_CACHED_NAME_COUNT = 1024;

    private final String columnName;
    private final boolean isAmongAttributes;
    private final Map<String, IgnoredColumn> kindsByName = new HashMap<>();

    NestedColumns(String columnName, boolean isAmongAttributes) {
        this.columnName = columnName;
        this.isAmongAttributes = isAmongAttributes;
    }

    static boolean isObject(char[] buffer, int start, int end) {
        return buffer[start] == '{' && buffer[end - 1] == '}';
    }

    /** Tests an object without padding. */
    boolean indicatesRemoval(char[] buffer, int start, int end) {
        int nameStart = start;
        int nameEnd = -1;
        for (int index = start; index < end; index++) {
            char character = buffer[index];
            if (nameEnd < 0 && (character == ':' || character == '=')) {
                nameEnd = index;
            } else if (character == ',' || character == '}' || character == '{' || character == '[') {
                boolean isScalar = nameEnd >= 0 && (character == ',' || character == '}');
                if (isScalar && isRemovalMember(buffer, nameStart, nameEnd, index)) {
                    return true;
                }
                nameStart = index + 1;
                nameEnd = -1;
            }
        }
        return false;
    }

    private boolean isRemovalMember(char[] buffer, int nameStart, int nameEnd, int end) {
        int valueStart = nameEnd + 1;
        int valueEnd = end;
        while (valueStart < valueEnd && isDelimiter(buffer[valueStart])) {
            valueStart++;
        }
        while (valueStart < valueEnd && isDelimiter(buffer[valueEnd - 1])) {
            valueEnd--;
        }
        if (kindsByName.size() == MAX_CACHED_NAME_COUNT) {
            kindsByName.clear();
        }
        return valueStart < valueEnd
                && kindsByName
                        .computeIfAbsent(
                                new String(buffer, nameStart, nameEnd - nameStart),
                                name -> IgnoredColumn.classifyName(columnName + "." + name, isAmongAttributes))
                        .indicatesRemoval(buffer, valueStart, valueEnd);
    }

    private static boolean isDelimiter(char character) {
        return character == '"' || character == '\'' || character == '>' || Character.isWhitespace(character);
    }
}
