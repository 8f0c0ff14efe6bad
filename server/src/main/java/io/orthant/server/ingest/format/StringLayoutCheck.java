package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.List;
import java.util.regex.Pattern;

/** Refuses ambiguous starts of a table of string IDs. Unlike an integer, such an ID can look like a title, a header or a row. */
final class StringLayoutCheck {
    static final Pattern HEADER = Pattern.compile("(?i)user[_ -]?ids?");

    private static final String ENTITY_NAMES = "user|customer|client|account|member|subscriber|visitor|contact|profile"
            + "|person|player|device|cookie|session|anonymous|external|distinct|login";

    /**
     * For IDs that have no {@link IdShape}. Only a capital letter or punctuation tells the suffix of {@code customerId} from that of
     * {@code astrid}.
     */
    private static final Pattern COLUMN_NAME = Pattern.compile("[\\h\"]*(([A-Z]?[a-z]{2,}){1,4}I[dD]s?"
            + "|(?i:ids|name|identifier|[ug]?uid|_c0|column0|f0_|([a-z]+[_ .-])+(ids?|uu?id)|e-?mails?"
            + "|(" + ENTITY_NAMES + ")([_ .-]?(id|uu?id|key|name|number))?s?))[\\h\"]*");

    /** The time that {@link #COLUMN_NAME} takes grows with the fourth power of the length. */
    private static final int MAX_COLUMN_NAME_LENGTH = 64;

    /** The start of a JSON object, or the column's name in quotes, a frame, markup or an assignment. */
    private static final Pattern PRINTED_TABLE =
            Pattern.compile("^\\[?\\{\\h?\"|['|│>]\\h{0,80}user_id\\h{0,80}['|│<]|^\\h{0,80}user_id\\h?=");

    private static final Pattern COMMON_NOUN = Pattern.compile("(?i)(name|" + ENTITY_NAMES + ")s?");
    private static final Pattern VALUE_WORD = Pattern.compile("^[0-9]|@");

    private static final Pattern CSV_SYNTAX = Pattern.compile("[,;]|^\\h*\".*\"\\h*$");
    private static final Pattern SEPARATOR = Pattern.compile("[,;|]");

    /** A field of the line that database clients write below the header: a column's type, or a horizontal rule. */
    private static final Pattern TYPE_OR_RULE = Pattern.compile("\\h*([-=+:]{3,}"
            + "|(Nullable|LowCardinality|FixedString|Array|Map|Tuple|Enum8|Enum16|Decimal|DateTime|DateTime64)\\(.*\\)"
            + "|(?i:string|str|text|object|uuid|bool|boolean|date(32)?|datetime|timestamp|double|float(32|64)?"
            + "|u?int(8|16|32|64|128|256)?|integer|bigint|long|n?(var)?char(\\([0-9]+\\))?))\\h*");

    private StringLayoutCheck() {}

    /** Returns whether the line that {@code layout} was parsed from is a header, and not an ID of a plain list. */
    static boolean isHeader(TableLayout layout, List<String> earlierLines) {
        String firstName = layout.columnNames().getFirst();
        if (layout.columnNames().size() == 1 && !HEADER.matcher(firstName).matches()) {
            return firstName.equalsIgnoreCase("id") && earlierLines.stream().allMatch(String::isBlank);
        }
        return true;
    }

    /** Refuses a first row that could be a second line of the header, or that starts with an unnamed row number. */
    static void checkFirstRow(TableLayout layout, String sample) throws InvalidImportException {
        List<String> tableLines = sample.lines()
                .skip(layout.headerLineCount() - 1)
                .filter(line -> !line.isBlank())
                .toList();
        if (layout.columnNames().size() == 1 && StructuredText.hasIndexColumn(tableLines)) {
            throw createStructuredTextError(layout.headerLineCount(), tableLines.getFirst());
        }
        String line = sample.lines().skip(layout.headerLineCount()).findFirst().orElse("");
        List<String> row = TableLayout.parseFirstRecord(line, layout.separator());
        if (layout.userIdColumn() < row.size()
                && layout.isMarkedAsData(TableLayout.isQuotedIn(line, row.get(layout.userIdColumn())))) {
            return;
        }
        List<String> fields = row.stream().filter(field -> !field.isBlank()).toList();
        if (!fields.isEmpty() && fields.stream().allMatch(TYPE_OR_RULE.asMatchPredicate())) {
            throw new InvalidImportException(
                    layout.headerLineCount() + 1,
                    TagNames.describe(line) + " could be a row, or the column types or underline of the header; delete"
                            + " the line or, if it is a row, move it below another one");
        }
    }

    private static boolean isColumnName(String text) {
        return text.length() <= MAX_COLUMN_NAME_LENGTH
                && COLUMN_NAME.matcher(text).matches();
    }

    /** Checks the first lines of a list without a header. */
    static void checkPlainList(List<String> lines, TableUsage usage) throws InvalidImportException {
        List<String> values = lines.stream().filter(line -> !line.isBlank()).toList();
        if (values.isEmpty()) {
            return;
        }
        String first = values.getFirst();
        if (isColumnName(first)) {
            throw new InvalidImportException(
                    lines.indexOf(first) + 1,
                    TagNames.describe(first) + " could be a header or an ID; start the input with the header user_id");
        }
        if (values.stream()
                .limit(3)
                .anyMatch(value -> PRINTED_TABLE.matcher(value).find())) {
            throw createStructuredTextError(lines.indexOf(first) + 1, first);
        }
        // An ID such as user|17 has a digit or repeats its prefix.
        boolean couldBeTableHeader = first.chars().noneMatch(Character::isDigit)
                && SEPARATOR
                        .splitAsStream(first)
                        .anyMatch(name -> isColumnName(name)
                                && values.stream().skip(1).noneMatch(value -> value.startsWith(name)));
        if (couldBeTableHeader
                || (usage != TableUsage.ID_IMPORT && startsWithIdColumn(values))
                || values.stream().allMatch(CSV_SYNTAX.asPredicate())) {
            throw new InvalidImportException(
                    lines.indexOf(first) + 1,
                    "the separators or quotes in " + TagNames.describe(first)
                            + " could belong to the ID; write one plain ID per line, or CSV with a header that names user_id");
        }
        if (StructuredText.isStructured(values) || hasSpaceSeparatedHeader(values)) {
            throw createStructuredTextError(lines.indexOf(first) + 1, first);
        }
        List<String> rows =
                values.stream().filter(value -> mayHaveColumns(value, usage)).toList();
        if (2 * rows.size() > values.size()) {
            throw new InvalidImportException(
                    lines.indexOf(rows.getFirst()) + 1,
                    "the spaces in " + TagNames.describe(rows.getFirst())
                            + " could separate columns or belong to the ID; write one plain ID per line or, if each line is one ID, "
                            + (usage.isImport() ? "set the format to ids or " : "")
                            + "start the input with the header user_id");
        }
    }

    /** Returns whether each line has a pipe after an ID. Before the pipe of an ID such as {@code auth0|17}, the text repeats. */
    static boolean startsWithIdColumn(List<String> values) {
        List<String> firstFields = values.stream()
                .filter(value -> value.indexOf('|') > 0)
                .map(value -> value.substring(0, value.indexOf('|')))
                .distinct()
                .toList();
        return 2 * firstFields.size() > values.size()
                && firstFields.size() > 1
                && values.stream().allMatch(value -> value.indexOf('|') > 0)
                && IdShape.findMajorityShape(firstFields) != null;
    }

    /** Only the format {@code ids} states that each line is one ID. */
    private static boolean mayHaveColumns(String line, TableUsage usage) {
        return usage != TableUsage.ID_IMPORT
                && List.of(line.strip().split("\\h+")).size() > 1;
    }

    /** An ID such as {@code uid 17} has a number or an address, or repeats its prefix. One such as {@code Guest User} has only nouns. */
    private static boolean hasSpaceSeparatedHeader(List<String> values) {
        List<String> words = List.of(values.getFirst().strip().split("\\h+", -1));
        return values.size() > 1
                && words.size() > 1
                && words.stream().noneMatch(VALUE_WORD.asPredicate())
                && words.stream()
                        .filter(word -> word.equalsIgnoreCase("id")
                                || (isColumnName(word)
                                        && !COMMON_NOUN.matcher(word).matches()))
                        .anyMatch(name -> values.stream()
                                .skip(1)
                                .noneMatch(value ->
                                        List.of(value.split("\\h+", -1)).contains(name)));
    }

    private static InvalidImportException createStructuredTextError(int lineNumber, String line) {
        return new InvalidImportException(
                lineNumber,
                "the text from " + TagNames.describe(line)
                        + " on looks like JSON or the output of another program; write one plain ID per line, or CSV with a header that names user_id");
    }
}
