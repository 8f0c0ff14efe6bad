package io.orthant.server.ingest.format;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The kinds of ignored columns, by the values that mark a row as a removal. Without an op column such a row would add.
 *
 * <p>A value is read as words, so {@code UPDATE-DELETE} and {@code user.deleted} need no entries of their own. Each tool has its own
 * codes for operations, so a code counts as a removal unless it is known as an addition.
 */
public enum IgnoredColumn {
    /** Named like {@code action} or {@code change_type}. */
    OPERATION,
    /** Named like {@code delta} or {@code sign}. It holds operations or amounts, so a number other than -1 is data. */
    DIFFERENCE,
    /** Named like {@code is_deleted} or {@code removed_at}. */
    REMOVAL_FLAG,
    /** Named like {@code is_current}, in a table that also keeps the rows that no longer hold. */
    CURRENT_FLAG,
    /** Named like {@code delete_sign} or {@code deletion_status}, which may also hold values other than booleans. */
    REMOVAL_STATUS,
    /** Any other column of a table of user attributes, where {@code deleted} describes the user and only {@code delete} the row. */
    ATTRIBUTE,
    OTHER;

    private static final List<String> REMOVAL_VERBS = List.of("remove", "delete", "untag", "unassign");

    private static final List<String> REMOVAL_WORDS = Stream.concat(
                    REMOVAL_VERBS.stream(),
                    Stream.of("removed", "removal", "deleted", "deletion", "erasure", "untagged"))
            .toList();

    /** Outside a column of operations, or before another word, these are ordinary data, such as an airport or {@code drop_off}. */
    private static final List<String> REMOVAL_OPERATIONS = List.of(
            "del", "rem", "drop", "erase", "unset", "exclude", "subtract", "retract", "truncate", "preimage", "before");

    /** Beside a word for a removal, these still speak of the row. */
    private static final List<String> ROW_WORDS =
            List.of("soft", "hard", "row", "record", "event", "cdc", "op", "is", "to");

    /** Longer values are words, such as {@code buy}. */
    private static final int MAX_CODE_LENGTH = 2;

    /** Longer values are free text. */
    private static final int MAX_MARKER_LENGTH = 40;

    private static final List<String> FALSE_VALUES = List.of("false", "f", "no", "n", "0", "0.0");
    private static final List<String> TRUE_VALUES = List.of("true", "t", "yes", "y", "1", "1.0", "-1", "x");

    /** In a list of users to delete, these mark a row that asks for something else. */
    private static final List<String> RETENTION_WORDS =
            List.of("keep", "retain", "access", "rectification", "portability");

    private static final List<String> REQUEST_STATES = List.of(
            "requested",
            "pending",
            "open",
            "approved",
            "confirmed",
            "verified",
            "done",
            "completed",
            "erased",
            "purged");

    /** Databases write earlier or later years in place of a missing date. */
    private static final String YEAR = "(197[1-9]|19[89][0-9]|20[0-8][0-9])";

    /** A one with decimals, a date that starts or ends with its year, or a Unix time since 2001. */
    private static final Pattern SET_VALUE = Pattern.compile("1[.,]0+"
            + "|" + YEAR + "([-/.][0-9]{1,2}[-/.][0-9]{1,2}|[0-9]{4}([0-9]{6})?)([ T].*)?"
            + "|([0-9]{1,2}|\\p{L}{3,9})[-/. ]([0-9]{1,2}|\\p{L}{3,9})[-/., ]{1,2}" + YEAR + "([ ,T].*)?"
            + "|1[0-9]{9}([0-9]{3}){0,3}(\\.[0-9]+)?");

    private static final List<String> ADDITION_CODES = List.of(
            "add", "added", "insert", "create", "update", "upsert", "restore", "none", "skip", "a", "c", "i", "u", "+",
            "+i", "+u", "+1");

    private static final List<String> NULL_VALUES =
            List.of("-", "null", "\\N", "\\\\N", "none", "nan", "nat", "na", "n/a", "<na>");

    // Replication tools put their own name first, as in _fivetran_deleted and _ab_cdc_deleted_at, so these match the
    // last words.
    private static final Pattern OPERATION_NAME = Pattern.compile(
            "(cdc|row|tag|metadata)?((op|oper|operation|action|command|cmd|dml)(type|code|kind|name|flag|ind)?"
                    + "|(change|delta|diff|sign|cdc)(type|code|kind|name|flag|ind))|rowkind");
    private static final Pattern DIFFERENCE_NAME = Pattern.compile("(cdc|row|tag|metadata)?(change|delta|diff|sign)");
    private static final Pattern EVENT_NAME = Pattern.compile("event(type|kind|name)?|(row|record|message)type");
    private static final Pattern REMOVAL_FLAG_NAME = Pattern.compile(
            "(is|to|was|soft|cdc|tag)?(" + String.join("|", REMOVAL_WORDS)
                    + "|tombstone)(flag|flg|ind|yn|at|on|date|dt|time|timestamp|ts|utc|ms){0,3}|del(flag|flg)|dbtvalidto");
    private static final Pattern CURRENT_FLAG_NAME =
            Pattern.compile("fivetranactive|iscurrent|currentflag|(not|dont|never)deleted?");
    private static final Pattern REMOVAL_STATUS_NAME = Pattern.compile("(is|to|was)?(" + String.join("|", REMOVAL_WORDS)
            + "|del|erased?|purged?|forget|forgotten)(sign|mark|marker|indicator|bit|bool|flag|status|state|request"
            + "|requested|approved|confirmed|user|account|row|record|insource){0,2}");

    private static final Pattern WORD_BOUNDARY = Pattern.compile("[^\\p{L}\\p{N}]+|(?<=\\p{Ll})(?=\\p{Lu})");

    /** At most one word that does not negate the next one. */
    private static final Pattern QUALIFIER = Pattern.compile("(?i)|(?!(no[nt]?|never|dont|un)[-_.:]?$)\\p{L}+[-_.:]?");

    /** No pattern needs more words than {@code deleted_at_date_utc} has. */
    private static final int MAX_WORD_COUNT = 4;

    /** Returns whether a field with this name and value would mark its row or record as a removal. */
    public static boolean marksRemoval(String name, String value) {
        return classifyName(name, false).indicatesRemoval(value);
    }

    public static IgnoredColumn classifyName(String name, boolean isAmongAttributes) {
        IgnoredColumn kind = isAmongAttributes ? ATTRIBUTE : OTHER;
        String suffix = "";
        List<String> words = WORD_BOUNDARY.splitAsStream(name).toList().reversed();
        for (String word : words.subList(0, Math.min(words.size(), MAX_WORD_COUNT))) {
            suffix = word.toLowerCase(Locale.ROOT) + suffix;
            // The longest match decides: delete_sign is no sign, and not_deleted is the opposite of deleted.
            if (OPERATION_NAME.matcher(suffix).matches()) {
                kind = OPERATION;
            } else if (DIFFERENCE_NAME.matcher(suffix).matches()) {
                kind = DIFFERENCE;
            } else if (EVENT_NAME.matcher(suffix).matches()) {
                kind = OTHER;
            } else if (REMOVAL_FLAG_NAME.matcher(suffix).matches()) {
                kind = REMOVAL_FLAG;
            } else if (CURRENT_FLAG_NAME.matcher(suffix).matches()) {
                kind = CURRENT_FLAG;
            } else if (REMOVAL_STATUS_NAME.matcher(suffix).matches()) {
                kind = REMOVAL_STATUS;
            }
        }
        return kind;
    }

    /** Returns whether each row that the column does not mark as a removal is marked as none, even by an empty value. */
    boolean isFlag() {
        return this == REMOVAL_FLAG || this == REMOVAL_STATUS || this == CURRENT_FLAG;
    }

    /** Stricter than {@link #indicatesRemoval}: a value of unknown meaning may refuse an import, but must not erase a user. */
    boolean confirmsDeletion(char[] buffer, int start, int end) {
        if (this != REMOVAL_FLAG && this != REMOVAL_STATUS) {
            return indicatesRemoval(buffer, start, end);
        }
        String value = new String(buffer, start, end - start);
        // -1 is true in some databases, and a missing time in others.
        return (REMOVAL_STATUS.indicatesRemoval(buffer, start, end) && !value.equals("-1"))
                || matchesAny(REQUEST_STATES, buffer, start, end)
                || SET_VALUE.matcher(value).matches();
    }

    /** Returns whether a nonempty field without padding says that its user is not to be deleted. */
    boolean indicatesRetention(char[] buffer, int start, int end) {
        return matchesAny(RETENTION_WORDS, buffer, start, end)
                || ((this == OPERATION || this == DIFFERENCE)
                        && (matchesAny(ADDITION_CODES, buffer, start, end)
                                || matchesAny(List.of("1"), buffer, start, end)))
                || (this == REMOVAL_STATUS && matchesAny(FALSE_VALUES, buffer, start, end));
    }

    /**
     * Returns whether a field marks a removal although its row or record has the op add. That needs more evidence than without an
     * op: the name must show that the field is about the row, so {@code reason=deleted} and {@code action=remove_from_cart} are data.
     */
    public boolean contradictsAddition(String value) {
        String text = value.strip();
        return !text.isEmpty() && contradictsAddition(text.toCharArray(), 0, text.length());
    }

    /** Tests a nonempty field without padding. */
    boolean contradictsAddition(char[] buffer, int start, int end) {
        return this == OPERATION
                ? (end - start == 1 && Character.toUpperCase(buffer[start]) == 'D')
                        || OTHER.indicatesRemoval(buffer, start, end)
                : isFlag() && indicatesRemoval(buffer, start, end);
    }

    public boolean indicatesRemoval(String value) {
        String text = value.strip();
        return !text.isEmpty() && indicatesRemoval(text.toCharArray(), 0, text.length());
    }

    /**
     * Returns whether a value that {@link #indicatesRemoval} also has a word that no log of changes uses, as {@code product_removed}
     * and {@code remove_from_cart} do. Among events, that says what has happened, and not that the row is removed.
     */
    public boolean namesEvent(String value) {
        return !isFlag()
                && value.length() > MAX_CODE_LENGTH
                && WORD_BOUNDARY
                        .splitAsStream(value.strip())
                        .map(word -> word.toLowerCase(Locale.ROOT))
                        .anyMatch(word -> !word.isEmpty()
                                && Stream.of(REMOVAL_WORDS, REMOVAL_OPERATIONS, ADDITION_CODES, ROW_WORDS)
                                        .noneMatch(words -> words.contains(word)));
    }

    /** Tests a nonempty field without padding. */
    boolean indicatesRemoval(char[] buffer, int start, int end) {
        return switch (this) {
            case OPERATION, DIFFERENCE -> isUnknownCode(buffer, start, end) || hasRemovalWord(buffer, start, end);
            case REMOVAL_FLAG ->
                !matchesAny(FALSE_VALUES, buffer, start, end) && !matchesAny(NULL_VALUES, buffer, start, end);
            case CURRENT_FLAG ->
                matchesAny(FALSE_VALUES, buffer, start, end) || OTHER.indicatesRemoval(buffer, start, end);
            case REMOVAL_STATUS ->
                matchesAny(TRUE_VALUES, buffer, start, end) || OTHER.indicatesRemoval(buffer, start, end);
            case ATTRIBUTE -> endsWithWord(REMOVAL_VERBS, buffer, start, end);
            case OTHER -> endsWithWord(REMOVAL_WORDS, buffer, start, end);
        };
    }

    private boolean isUnknownCode(char[] buffer, int start, int end) {
        if (end - start == 1 && buffer[start] == '-') {
            return true;
        }
        if (end - start > MAX_CODE_LENGTH
                || matchesAny(ADDITION_CODES, buffer, start, end)
                || matchesAny(NULL_VALUES, buffer, start, end)) {
            return false;
        }
        return this == OPERATION
                || !Character.isDigit(buffer[end - 1])
                || (buffer[start] == '-' && buffer[end - 1] == '1');
    }

    private static boolean hasRemovalWord(char[] buffer, int start, int end) {
        int wordEnd = end - start > MAX_MARKER_LENGTH ? start : end;
        while (wordEnd > start) {
            int wordStart = findWordStart(buffer, start, wordEnd);
            if (matchesAny(REMOVAL_WORDS, buffer, wordStart, wordEnd)
                    || (wordEnd == end && matchesAny(REMOVAL_OPERATIONS, buffer, wordStart, wordEnd))) {
                return true;
            }
            wordEnd = Math.min(wordStart, wordEnd - 1);
        }
        return false;
    }

    /** Only a symbol such as {@code soft_delete} or {@code user.deleted} counts, and no sentence, URL or address. */
    private static boolean endsWithWord(List<String> words, char[] buffer, int start, int end) {
        if (end - start > MAX_MARKER_LENGTH) {
            return false;
        }
        int wordStart = findWordStart(buffer, start, end);
        if (!matchesAny(words, buffer, wordStart, end)) {
            return false;
        }
        String qualifier = new String(buffer, start, wordStart - start);
        return QUALIFIER.matcher(qualifier).matches();
    }

    /** Returns the start of the letters before {@code end}. In camel case, a capital letter starts a word. */
    private static int findWordStart(char[] buffer, int start, int end) {
        int index = end;
        while (index > start && Character.isLetter(buffer[index - 1])) {
            index--;
            if (index > start && Character.isUpperCase(buffer[index]) && Character.isLowerCase(buffer[index - 1])) {
                break;
            }
        }
        return index;
    }

    static boolean matchesAny(List<String> words, char[] buffer, int start, int end) {
        // The first two conditions spare most fields a string.
        for (String word : words) {
            if (word.length() == end - start
                    && Character.toLowerCase(word.charAt(0)) == Character.toLowerCase(buffer[start])
                    && word.equalsIgnoreCase(new String(buffer, start, end - start))) {
                return true;
            }
        }
        return false;
    }
}
