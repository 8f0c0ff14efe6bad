package io.orthant.server.ingest.format;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.IdType;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The separator and columns of a table, found from its header.
 *
 * @param headerLineCount the lines before the first row: titles and the header, or 0 for a plain ID list
 * @param columnNames as the header spells them, up to the last column that has a name
 * @param fieldCount that of the header, with the empty fields at its end
 * @param quotedColumns the columns whose names are quoted in the header
 * @param tagPrefixes for each column that gives tags or values, by index, its name in the request and a colon
 * @param mapping null unless the request has {@link RowRules}, or {@link RowMapping#ITEM_SEPARATOR} in the header marks a column of lists
 * @param inputColumns the index of each column that gives tags or values, in the order of the mapping
 * @param isSingleLine whether the input is one line of comma-separated IDs
 * @param isGenerated whether the header ends with {@link TableImportReader#GENERATED_MARKER}
 */
record TableLayout(
        char separator,
        int headerLineCount,
        List<String> columnNames,
        int fieldCount,
        Set<Integer> quotedColumns,
        int userIdColumn,
        int tagColumn,
        Map<Integer, String> tagPrefixes,
        @Nullable RowMapping mapping,
        List<Integer> inputColumns,
        int opColumn,
        boolean isSingleLine,
        boolean isGenerated,
        IdType idType) {
    static final int ABSENT = -1;
    static final List<String> TAG_NAMES = List.of("tag", "tagname");
    static final List<String> OP_NAMES = List.of("op", "operation");

    /** Reports have a few lines of title; a header further down is more likely a mistake. */
    private static final int MAX_HEADER_LINE = 50;

    /** No field that matters comes close, and an unclosed quote must not buffer the whole input. */
    private static final int MAX_FIELD_CHARS = 1 << 20;

    /** A low surrogate, which starts no decoded field, because FastCSV cannot turn quoting off. */
    private static final char NO_QUOTE = '\uDC00';

    static final List<Character> SEPARATORS = List.of(',', ';', '\t', '|');
    private static final Pattern NAME_PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Pattern STARTS_WITH_NUMBER = Pattern.compile("^[\\h\"]*\\d+[\\h\"]*([,;\t|]|$)");

    private static final Pattern GROUPED_DIGITS = Pattern.compile("[0-9]{1,3}(,[0-9]{3}){1,6}\\s*");

    /**
     * Finds the layout in {@code sample}, the start of the input.
     *
     * @param hasTagParameter whether the request names the tag, which makes the header optional
     */
    static TableLayout findLayout(
            String sample, boolean hasTagParameter, TableColumns columns, TableUsage usage, IdType idType)
            throws InvalidImportException {
        List<String> lines = sample.lines().limit(MAX_HEADER_LINE).toList();
        for (int index = 0; index < lines.size(); index++) {
            String line = lines.get(index);
            if (line.indexOf('\0') >= 0) {
                throw new InvalidImportException(
                        index + 1,
                        "the input contains NUL bytes, so it is UTF-16 or binary. Save a workbook or other table as CSV in"
                                + " UTF-8. A Roaring bitmap needs the format roaring32 or roaring64; copy a Java"
                                + " Roaring64Bitmap into a Roaring64NavigableMap, and serialize that");
            }
            // Rows are never skipped as if they were a title.
            if (idType == IdType.INTEGER && STARTS_WITH_NUMBER.matcher(line).find()) {
                break;
            }
            for (char separator : listSeparators(line)) {
                TableLayout layout = parseHeader(
                        lines.subList(index, lines.size()),
                        separator,
                        index + 1,
                        hasTagParameter,
                        columns,
                        usage,
                        idType);
                if (layout != null
                        && (idType == IdType.INTEGER
                                || columns.idColumn() != null
                                || StringLayoutCheck.isHeader(layout, lines.subList(0, index)))) {
                    TitleCheck.checkTitles(layout, lines.subList(0, index));
                    if (idType == IdType.STRING) {
                        StringLayoutCheck.checkFirstRow(layout, sample);
                    }
                    return layout;
                }
            }
        }
        boolean needsHeader = !hasTagParameter || columns.idColumn() != null;
        if (!needsHeader && idType == IdType.STRING) {
            StringLayoutCheck.checkPlainList(lines, usage);
            char separator = usage == TableUsage.CSV_IMPORT ? ',' : '\t';
            return ofList(separator, false, idType);
        }
        if (!needsHeader) {
            if (usage == TableUsage.CSV_IMPORT && GROUPED_DIGITS.matcher(sample).matches()) {
                throw new InvalidImportException(
                        1,
                        TagNames.describe(sample.strip())
                                + " could be several IDs or one with thousands separators; write one ID per line, in"
                                + " plain digits, or set the format to ids if the commas separate IDs");
            }
            boolean isSingleLine =
                    sample.contains(",") && sample.stripTrailing().lines().count() == 1;
            return ofList(',', isSingleLine, idType);
        }
        throw new InvalidImportException("found no header with the column" + (hasTagParameter ? " " : "s ")
                + columns.getIdColumnName()
                + (hasTagParameter
                        ? ""
                        : " and "
                                + (columns.namesTags()
                                        ? String.join(", ", ColumnSelection.listInputColumns(columns))
                                        : "tag"))
                + " before the first row; "
                + lines.stream()
                        .filter(line -> !line.isBlank())
                        .findFirst()
                        .map(line -> "the input starts with " + TagNames.describe(line))
                        .orElse("the input is empty"));
    }

    private static TableLayout ofList(char separator, boolean isSingleLine, IdType idType) {
        return new TableLayout(
                separator,
                0,
                List.of("user_id"),
                1,
                Set.of(),
                0,
                ABSENT,
                Map.of(),
                null,
                List.of(),
                ABSENT,
                isSingleLine,
                false,
                idType);
    }

    /** Those that occur in {@code line} come first; any other would read a header such as {@code user_id;} as one column. */
    private static List<Character> listSeparators(String line) {
        return SEPARATORS.stream()
                .sorted(Comparator.comparing(separator -> line.indexOf(separator) < 0))
                .toList();
    }

    /** Returns whether the input is a plain list of string IDs, such as a text export, which has no quoting. No ID contains a tab. */
    boolean isVerbatim() {
        return headerLineCount == 0 && separator == '\t';
    }

    /** Returns whether the header shows that the writer of the table quotes fields. */
    boolean hasQuotedHeader() {
        return !quotedColumns.isEmpty();
    }

    /** Quotes that the name of the ID column lacks state that a row is data. */
    boolean isMarkedAsData(boolean isUserIdQuoted) {
        return isUserIdQuoted && !quotedColumns.contains(userIdColumn);
    }

    static boolean isQuotedIn(String line, String field) {
        return !field.isEmpty() && line.contains('"' + field.replace("\"", "\"\"") + '"');
    }

    boolean splitsLists() {
        return mapping != null && mapping.getRules().listSeparator() != null;
    }

    boolean isIgnored(int column) {
        return column != userIdColumn && column != tagColumn && column != opColumn && !tagPrefixes.containsKey(column);
    }

    int getLastUsedColumn() {
        return IntStream.range(0, columnNames.size())
                .filter(column -> !isIgnored(column))
                .max()
                .orElseThrow();
    }

    /** A column without a name, such as the index that pandas writes, is named by its number. */
    List<String> listIgnoredColumns() {
        return IntStream.range(0, columnNames.size())
                .filter(this::isIgnored)
                .mapToObj(column ->
                        columnNames.get(column).isEmpty() ? "column " + (column + 1) : columnNames.get(column))
                .toList();
    }

    /** Returns {@code name} in lower case and without punctuation. */
    static String normalizeColumnName(String name) {
        return NAME_PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
    }

    /** Names a row for the user; in a single line, the reader's rows are its values. */
    String describeRow(long lineNumber) {
        return (isSingleLine ? "value " : "line ") + lineNumber;
    }

    CsvReader.CsvReaderBuilder createReaderBuilder() {
        return createReaderBuilder(separator).quoteCharacter(isVerbatim() ? NO_QUOTE : '"');
    }

    private static CsvReader.CsvReaderBuilder createReaderBuilder(char separator) {
        return CsvReader.builder()
                .fieldSeparator(separator)
                .trimWhitespacesAroundQuotes(true)
                .allowExtraFields(true)
                .allowMissingFields(true)
                .maxBufferSize(MAX_FIELD_CHARS);
    }

    /** Returns the fields of the first record of {@code text}, or none if its quoting is malformed. */
    static List<String> parseFirstRecord(String text, char separator) {
        try {
            return createReaderBuilder(separator).skipEmptyLines(false).ofCsvRecord(text).stream()
                    .findFirst()
                    .map(CsvRecord::getFields)
                    .orElse(List.of());
        } catch (CsvParseException e) {
            return List.of();
        }
    }

    /** Parses the record that starts in the first of {@code lines}. A quoted name may continue in the next ones. */
    private static @Nullable TableLayout parseHeader(
            List<String> lines,
            char separator,
            int lineNumber,
            boolean hasTagParameter,
            TableColumns columns,
            TableUsage usage,
            IdType idType)
            throws InvalidImportException {
        String marker = separator + TableImportReader.GENERATED_MARKER;
        String line = lines.getFirst().replace(marker, "");
        // A quote that stays open encloses the appended separator.
        List<String> fields = parseFirstRecord(String.join("\n", lines) + "\n" + separator, separator);
        List<String> names = new ArrayList<>(fields);
        names.replaceAll(TableLayout::normalizeColumnName);
        while (!names.isEmpty() && names.getLast().isEmpty()) {
            names.removeLast();
        }
        // Beside other columns, a bare "id" could be a row number.
        List<String> defaultIdNames = names.size() == 1 && hasTagParameter
                ? List.of("userid", "userids", "id", "ids", "user", "users")
                : List.of("userid");
        String idName = columns.idColumn();
        int userIdColumn =
                findColumn(names, lineNumber, idName == null ? defaultIdNames : List.of(normalizeColumnName(idName)));
        if (userIdColumn == ABSENT) {
            return null;
        }
        if (fields.stream().anyMatch(field -> field.contains("\n") && field.indexOf(separator) >= 0)) {
            throw new InvalidImportException(
                    lineNumber,
                    "a quote in the header " + TagNames.describe(line)
                            + " is not closed, or encloses what could be rows; write the header in one line");
        }
        int lineBreakCount = (int) String.join("", fields)
                .chars()
                .filter(character -> character == '\n')
                .count();
        // A column has one meaning, even if its name is tag or op.
        names.set(userIdColumn, "");
        Map<Integer, String> tagPrefixes = new HashMap<>();
        List<Integer> inputColumns = new ArrayList<>();
        for (String name : ColumnSelection.listInputColumns(columns)) {
            int column = findColumn(names, lineNumber, List.of(normalizeColumnName(name)));
            if (column == ABSENT) {
                throw new InvalidImportException(
                        lineNumber,
                        "the header " + TagNames.describe(line) + " has no column " + TagNames.describe(name));
            }
            tagPrefixes.put(column, name + ":");
            inputColumns.add(column);
            names.set(column, "");
        }
        int tagColumn = columns.namesTags() ? ABSENT : findColumn(names, lineNumber, TAG_NAMES);
        if (tagColumn != ABSENT && !usage.isImport()) {
            throw new InvalidImportException(
                    lineNumber,
                    "the header has a tag column, but each row stands for a whole user; delete that column or,"
                            + " to remove users only from those tags, import the rows with op=remove");
        }
        if (!columns.namesTags() && hasTagParameter == (tagColumn != ABSENT)) {
            throw new InvalidImportException(
                    lineNumber,
                    hasTagParameter
                            ? "the header has a tag column and the request names a tag too; omit one of them"
                            : "the header " + TagNames.describe(line)
                                    + " has no tag column; add one, or name the tag or the tag columns in the request");
        }
        int opColumn = findColumn(names, lineNumber, OP_NAMES);
        boolean hasTypedLists = columns.hasTagColumns() && line.contains(RowMapping.ITEM_SEPARATOR);
        RowMapping mapping = columns.rules().isEmpty() && !hasTypedLists ? null : new RowMapping(columns);
        if (mapping != null && opColumn != ABSENT) {
            throw new InvalidImportException(
                    lineNumber,
                    "the header has the column " + TagNames.describe(fields.get(opColumn))
                            + ", but values, lists and events take no op; import the removals separately, or rename that column");
        }
        List<String> columnNames =
                fields.stream().limit(names.size()).map(String::strip).toList();
        String header = String.join("\n", lines.subList(0, lineBreakCount + 1));
        Set<Integer> quotedColumns = IntStream.range(0, fields.size())
                .filter(column -> isQuotedIn(header, fields.get(column)))
                .boxed()
                .collect(Collectors.toUnmodifiableSet());
        return new TableLayout(
                separator,
                lineNumber + lineBreakCount,
                columnNames,
                fields.size(),
                quotedColumns,
                userIdColumn,
                tagColumn,
                tagPrefixes,
                mapping,
                inputColumns,
                opColumn,
                false,
                header.endsWith(marker),
                idType);
    }

    private static int findColumn(List<String> names, int lineNumber, List<String> spellings)
            throws InvalidImportException {
        int[] columns = IntStream.range(0, names.size())
                .filter(column -> spellings.contains(names.get(column)))
                .toArray();
        if (columns.length > 1) {
            throw new InvalidImportException(
                    lineNumber,
                    "columns " + (columns[0] + 1) + " and " + (columns[1] + 1) + " of the header both mean "
                            + spellings.getFirst().replace("userid", "user_id"));
        }
        return columns.length == 0 ? ABSENT : columns[0];
    }
}
