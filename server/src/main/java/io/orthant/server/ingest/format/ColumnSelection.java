package io.orthant.server.ingest.format;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Checks the parameters {@code id_column} and {@code tag_columns}, and tells which columns they make relevant. */
public final class ColumnSelection {
    private ColumnSelection() {}

    /** Returns whether the column {@code name} holds the IDs, tags or operations of an import. */
    public static boolean isSelected(TableColumns columns, String name) {
        return isIdColumn(columns, name)
                || Stream.of(
                                columns.hasTagColumns() ? columns.tagColumns() : TableLayout.TAG_NAMES,
                                TableLayout.OP_NAMES)
                        .flatMap(List::stream)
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
        if (columns.idColumn() == null && !columns.hasTagColumns()) {
            return null;
        }
        if (format != ImportFormat.CSV && format != ImportFormat.PARTS) {
            return "format=" + format.getWireName() + " takes neither id_column nor tag_columns";
        }
        if (columns.hasTagColumns() && tag != null) {
            return "tag and tag_columns exclude each other";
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
