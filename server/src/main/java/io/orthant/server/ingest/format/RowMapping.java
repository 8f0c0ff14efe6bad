package io.orthant.server.ingest.format;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.ingest.batch.RowCollector;
import io.orthant.server.ingest.batch.RowSink;
import io.orthant.server.ingest.batch.RowSink.Target;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Turns a row into the updates of its user, for tables and for the JSON records of Kafka. It is immutable. Invalid rules and
 * cells throw {@link IllegalArgumentException} with a message for users.
 */
public final class RowMapping {
    /** Joins the items of a typed list, such as a JSON array, into a cell. No tag contains a control character. */
    public static final String ITEM_SEPARATOR = "\u001F";

    private static final Pattern DECIMAL_COMMA = Pattern.compile("[-+]?[0-9]+,[0-9]+");
    private static final Pattern GROUPED_DIGITS = Pattern.compile("[-+]?[1-9][0-9]{0,2}[.,][0-9]{3}");

    /** @param name the prefix of a tag column, or the tag of a value column */
    private record Column(int inputIndex, String name) {}

    private final RowRules rules;
    private final ZoneId zone;
    private final List<String> inputColumns = new ArrayList<>();
    private final List<Column> tagColumns;
    private final List<Column> valueColumns;
    private final Pattern itemSeparator;
    private final @Nullable TagTemplate template;
    private final int[] placeholderInputs;
    private final int sumInput;

    public RowMapping(TableColumns columns) {
        rules = columns.rules();
        checkRules(columns);
        try {
            zone = rules.timeZone() == null ? ZoneOffset.UTC : ZoneId.of(rules.timeZone());
        } catch (DateTimeException e) {
            throw new IllegalArgumentException(
                    "time_zone " + TagNames.describe(String.valueOf(rules.timeZone())) + " is unknown", e);
        }
        tagColumns = columns.tagColumns().stream()
                .map(name -> new Column(addInput(name), TagNames.normalizePrefix(name + ":")))
                .toList();
        valueColumns = rules.valueColumns().stream()
                .map(name -> new Column(addInput(name), TagNames.normalize(name)))
                .toList();
        itemSeparator = Pattern.compile(
                ITEM_SEPARATOR + (rules.listSeparator() == null ? "" : "|" + Pattern.quote(rules.listSeparator())));
        template = rules.tagTemplate() == null ? null : TagTemplate.parse(rules.tagTemplate());
        placeholderInputs = template == null
                ? new int[0]
                : template.placeholders().stream()
                        .mapToInt(placeholder -> addInput(placeholder.column()))
                        .toArray();
        sumInput = rules.sumColumn() == null ? -1 : addInput(rules.sumColumn());
        if (findInput(columns.getIdColumnName()) >= 0) {
            throw new IllegalArgumentException(
                    "the ID column " + TagNames.describe(columns.getIdColumnName()) + " cannot give tags or values");
        }
        checkTargetsAreDisjoint();
    }

    private static void checkRules(TableColumns columns) {
        RowRules rules = columns.rules();
        boolean hasTemplate = rules.tagTemplate() != null;
        require(
                !hasTemplate
                        || (!columns.hasTagColumns() && rules.valueColumns().isEmpty()),
                "tag_template excludes tag_columns and value_columns");
        require(hasTemplate || !rules.hasSums(), "sum_column and count_rows need tag_template");
        require(hasTemplate || rules.timeZone() == null, "time_zone needs tag_template");
        require(rules.sumColumn() == null || !rules.countsRows(), "sum_column and count_rows exclude each other");
        require(rules.incrementId() == null || rules.hasSums(), "increment_id needs sum_column or count_rows");
        require(!"".equals(rules.incrementId()), "increment_id is empty");
        require(!"".equals(rules.listSeparator()), "list_separator is empty");
        require(columns.hasTagColumns() || rules.listSeparator() == null, "list_separator needs tag_columns");
        require(!hasTemplate || !rules.upserts(), "tag_template excludes upsert");
        require(columns.namesTags(), "the rows need tag_columns, value_columns or tag_template");
    }

    private void checkTargetsAreDisjoint() {
        List<Column> all =
                Stream.concat(tagColumns.stream(), valueColumns.stream()).toList();
        for (int first = 0; first < all.size(); first++) {
            String name = all.get(first).name();
            for (int second = 0; second < all.size(); second++) {
                String other = all.get(second).name();
                if (first != second && (first < tagColumns.size() ? other.startsWith(name) : other.equals(name))) {
                    throw new IllegalArgumentException(
                            "two of tag_columns and value_columns would both change " + TagNames.describe(other));
                }
            }
        }
    }

    private static void require(boolean condition, String problem) {
        if (!condition) {
            throw new IllegalArgumentException(problem);
        }
    }

    private int addInput(String name) {
        require(
                !TableLayout.normalizeColumnName(name).isEmpty(),
                "the column name " + TagNames.describe(name) + " needs a letter or digit");
        if (findInput(name) < 0) {
            inputColumns.add(name);
        }
        return findInput(name);
    }

    /** Returns the index of a column in {@link #listInputColumns}, whatever its case and punctuation, or -1. */
    public int findInput(String name) {
        return inputColumns.stream()
                .map(TableLayout::normalizeColumnName)
                .toList()
                .indexOf(TableLayout.normalizeColumnName(name));
    }

    /** Returns the columns whose cells {@link #mapRow} takes. */
    public List<String> listInputColumns() {
        return List.copyOf(inputColumns);
    }

    /** Returns whether the cells of an input column may hold lists. */
    public boolean isTagColumn(int inputIndex) {
        return inputIndex < tagColumns.size();
    }

    boolean isNumberColumn(int inputIndex) {
        return inputIndex == sumInput || valueColumns.stream().anyMatch(column -> column.inputIndex() == inputIndex);
    }

    /** Returns whether the template takes the date of an input column. */
    public boolean isDateColumn(int inputIndex) {
        for (int index = 0; template != null && index < placeholderInputs.length; index++) {
            if (placeholderInputs[index] == inputIndex
                    && template.placeholders().get(index).isDate()) {
                return true;
            }
        }
        return false;
    }

    public boolean hasEvents() {
        return template != null;
    }

    /** Returns a collector in which a user's last row decides what rows overwrite. */
    RowCollector createCollector() {
        Set<Kind> overwrittenKinds = EnumSet.of(Kind.PUT, Kind.REMOVE, Kind.ASSIGN, Kind.UNASSIGN);
        if (rules.upserts()) {
            overwrittenKinds.add(Kind.ADD);
        }
        return new RowCollector(overwrittenKinds);
    }

    RowRules getRules() {
        return rules;
    }

    /**
     * @param cells without padding; empty for a missing value, and null for a field that a record omits, which changes nothing
     * @param allowsDecimalComma whether the row is from a file with semicolons, as locales with a decimal comma write it
     * @return false if the row is an event that lacks a value, and so gives no update
     */
    public boolean mapRow(@Nullable String[] cells, boolean allowsDecimalComma, RowSink sink) {
        for (Column column : tagColumns) {
            String cell = cells[column.inputIndex()];
            if (cell != null) {
                mapTagCell(column, cell, sink);
            }
        }
        for (Column column : valueColumns) {
            String cell = cells[column.inputIndex()];
            if (cell != null) {
                sink.acceptUpdate(
                        new Target(isMissing(cell) ? Kind.REMOVE : Kind.PUT, column.name(), ""),
                        isMissing(cell) ? 0 : parseNumber(column.inputIndex(), cell, allowsDecimalComma));
            }
        }
        return template == null || mapEvent(template, cells, allowsDecimalComma, sink);
    }

    private void mapTagCell(Column column, String cell, RowSink sink) {
        String separator = rules.listSeparator();
        boolean isList = cell.contains(ITEM_SEPARATOR) || (separator != null && cell.contains(separator));
        if (!isList && !cell.isEmpty()) {
            String tag = createTag(column, cell);
            sink.acceptUpdate(
                    rules.upserts() ? new Target(Kind.ASSIGN, tag, column.name()) : new Target(Kind.ADD, tag, ""), 0);
            return;
        }
        if (rules.upserts()) {
            sink.acceptUpdate(new Target(Kind.UNASSIGN, column.name(), column.name()), 0);
        }
        itemSeparator
                .splitAsStream(cell)
                .map(String::strip)
                .filter(item -> !item.isEmpty())
                .forEach(item -> sink.acceptUpdate(new Target(Kind.ADD, createTag(column, item), ""), 0));
    }

    private String createTag(Column column, String value) {
        try {
            return TagNames.normalize(column.name() + CellValues.normalizeValue(value));
        } catch (IllegalArgumentException e) {
            throw createCellError(column.inputIndex(), value, "gives no valid tag: " + e.getMessage());
        }
    }

    private boolean mapEvent(
            TagTemplate tagTemplate, @Nullable String[] cells, boolean allowsDecimalComma, RowSink sink) {
        for (int index = 0; index < cells.length; index++) {
            if (cells[index] == null) {
                throw new IllegalArgumentException(
                        "the field " + TagNames.describe(inputColumns.get(index)) + " is missing");
            }
        }
        // Like a NULL in SQL, a missing value gives no tag and no summand.
        boolean isComplete = true;
        StringBuilder tag = new StringBuilder(tagTemplate.literals().getFirst());
        for (int index = 0; index < placeholderInputs.length; index++) {
            String cell = Objects.requireNonNull(cells[placeholderInputs[index]]);
            boolean isDate = tagTemplate.placeholders().get(index).isDate();
            if (isDate ? isMissing(cell) : cell.isEmpty()) {
                isComplete = false;
            } else if (isDate) {
                tag.append(parseDate(placeholderInputs[index], cell));
            } else {
                tag.append(CellValues.normalizeValue(cell));
            }
            tag.append(tagTemplate.literals().get(index + 1));
        }
        String summand = sumInput < 0 ? null : cells[sumInput];
        if (summand != null && isMissing(summand)) {
            return false;
        }
        long value = summand == null ? Decimals.ONE : parseNumber(sumInput, summand, allowsDecimalComma);
        if (isComplete) {
            sink.acceptUpdate(
                    new Target(rules.hasSums() ? Kind.INCREMENT : Kind.ADD, TagNames.normalize(tag.toString()), ""),
                    value);
        }
        return isComplete;
    }

    private LocalDate parseDate(int inputIndex, String cell) {
        try {
            return EventTimes.parseDate(cell, zone);
        } catch (IllegalArgumentException e) {
            throw createCellError(inputIndex, cell, String.valueOf(e.getMessage()));
        }
    }

    /** Where only a number or a time can be meant, more words stand for a missing one than among tags. */
    private static boolean isMissing(String cell) {
        return cell.isEmpty() || (!Character.isDigit(cell.charAt(0)) && CellCheck.isMissingValue(cell));
    }

    private long parseNumber(int inputIndex, String cell, boolean allowsDecimalComma) {
        if (allowsDecimalComma && GROUPED_DIGITS.matcher(cell).matches()) {
            throw createCellError(
                    inputIndex,
                    cell,
                    "could have a decimal or a thousands separator; write it without thousands separators, in a"
                            + " comma-separated file");
        }
        try {
            return Decimals.parse(
                    allowsDecimalComma && DECIMAL_COMMA.matcher(cell).matches() ? cell.replace(',', '.') : cell);
        } catch (IllegalArgumentException e) {
            throw createCellError(inputIndex, cell, String.valueOf(e.getMessage()));
        }
    }

    private IllegalArgumentException createCellError(int inputIndex, String cell, String problem) {
        return new IllegalArgumentException("the value " + TagNames.describe(cell) + " of "
                + TagNames.describe(inputColumns.get(inputIndex)) + " " + problem);
    }
}
