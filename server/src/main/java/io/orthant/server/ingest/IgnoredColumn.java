package io.orthant.server.ingest;

import java.util.List;
import java.util.regex.Pattern;

/** The kinds of ignored columns, by the values that mark a row as a removal. Without an op column such a row would add. */
enum IgnoredColumn {
    /** Named like {@code action} or {@code change_type}. */
    OPERATION,
    /** Named like {@code is_deleted} or {@code removed_at}. */
    REMOVAL_FLAG,
    OTHER;

    private static final List<String> REMOVAL_WORDS =
            List.of("remove", "removed", "removal", "delete", "deleted", "deletion", "untag", "untagged", "unassign");

    /** Elsewhere these are ordinary data, such as a grade, an airport or a missing value. */
    private static final List<String> REMOVAL_CODES =
            List.of("d", "r", "-", "-1", "del", "rem", "rm", "drop", "erase", "unset", "exclude", "subtract");

    private static final List<String> UNSET_FLAGS =
            List.of("false", "f", "no", "n", "0", "0.0", "-", "null", "\\N", "none", "nan", "nat", "na", "n/a");

    private static final Pattern OPERATION_NAME = Pattern.compile(
            "(cdc|row|tag|metadata)?(op|operation|action|change|command|cmd|delta|diff|sign)(type|code|kind|name)?");
    private static final Pattern REMOVAL_FLAG_NAME = Pattern.compile(
            "(is|to|was|soft|cdc|tag)?(" + String.join("|", REMOVAL_WORDS) + ")(flag|at|on|date|time)?");

    /** @param name in lower case and without punctuation */
    static IgnoredColumn classifyName(String name) {
        if (OPERATION_NAME.matcher(name).matches()) {
            return OPERATION;
        }
        return REMOVAL_FLAG_NAME.matcher(name).matches() ? REMOVAL_FLAG : OTHER;
    }

    /** Tests a nonempty field without padding. */
    boolean indicatesRemoval(char[] buffer, int start, int end) {
        return switch (this) {
            case OPERATION ->
                matchesAny(REMOVAL_WORDS, buffer, start, end) || matchesAny(REMOVAL_CODES, buffer, start, end);
            case REMOVAL_FLAG -> !matchesAny(UNSET_FLAGS, buffer, start, end);
            case OTHER -> matchesAny(REMOVAL_WORDS, buffer, start, end);
        };
    }

    private static boolean matchesAny(List<String> words, char[] buffer, int start, int end) {
        // The first two conditions spare most fields a string.
        for (String word : words) {
            if (word.length() == end - start
                    && word.charAt(0) == Character.toLowerCase(buffer[start])
                    && word.equalsIgnoreCase(new String(buffer, start, end - start))) {
                return true;
            }
        }
        return false;
    }
}
