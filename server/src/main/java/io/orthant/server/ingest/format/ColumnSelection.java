package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the parameters that name columns, and tells which columns they make relevant. */
public final class ColumnSelection {
    private ColumnSelection() {}

    /** Returns whether the column {@code name} holds the IDs, tags or operations of an import. */
    public static boolean isSelected(TableColumns columns, String name) {
        return isIdColumn(columns, name)
                || Stream.of(
                                columns.namesTags() ? listInputColumns(columns) : TableLayout.TAG_NAMES,
                                TableLayout.OP_NAMES)
                        .flatMap(List::stream)
                        .map(TableLayout::normalizeColumnName)
                        .anyMatch(TableLayout.normalizeColumnName(name)::equals);
    }

    /** Returns the columns that give tags or values. */
    static List<String> listInputColumns(TableColumns columns) {
        return columns.rules().isEmpty() ? columns.tagColumns() : new RowMapping(columns).listInputColumns();
    }

    public static boolean isTagColumn(TableColumns columns, String name) {
        return columns.tagColumns().stream()
                .map(TableLayout::normalizeColumnName)
                .anyMatch(TableLayout.normalizeColumnName(name)::equals);
    }

    public static boolean isIdColumn(TableColumns columns, String name) {
        return TableLayout.normalizeColumnName(name).equals(TableLayout.normalizeColumnName(columns.getIdColumnName()));
    }

    /** Returns {@code name}, or the column's number if it has no letter or digit. A header must not end with such a name. */
    public static String resolveName(String name, int columnIndex) {
        return TableLayout.normalizeColumnName(name).isEmpty() ? "column " + (columnIndex + 1) : name;
    }

    /** Returns why {@code columns} are invalid, or null. */
    static @Nullable String findProblem(ImportFormat format, @Nullable String tag, TableColumns columns) {
        if (columns.idColumn() == null
                && !columns.hasTagColumns()
                && columns.rules().isEmpty()) {
            return null;
        }
        if (format != ImportFormat.CSV && format != ImportFormat.PARTS) {
            return "format=" + format.getWireName()
                    + " takes neither id_column nor tag_columns, nor another parameter for tables";
        }
        if (columns.hasTagColumns() && tag != null) {
            return "tag and tag_columns exclude each other";
        }
        if (!columns.rules().isEmpty()) {
            try {
                RowMapping _ = new RowMapping(columns);
            } catch (IllegalArgumentException e) {
                return e.getMessage();
            }
            if (tag != null) {
                return "tag excludes value_columns and tag_template";
            }
        }
        List<String> names = new ArrayList<>(columns.tagColumns());
        names.add(columns.getIdColumnName());
        names.replaceAll(TableLayout::normalizeColumnName);
        if (names.contains("") || Set.copyOf(names).size() < names.size()) {
            return "the names in id_column and tag_columns must be different, and each needs a letter or digit";
        }
        try {
            columns.listTagPrefixes().forEach(TagNames::normalize);
            return null;
        } catch (IllegalArgumentException e) {
            return "tag_columns: " + e.getMessage();
        }
    }
}
