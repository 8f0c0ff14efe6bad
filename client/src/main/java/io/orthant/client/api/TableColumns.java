package io.orthant.client.api;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The columns that an import reads from a table.
 *
 * @param idColumn null for {@code user_id}
 * @param tagColumns each value of these columns becomes the tag {@code column:value}; empty for a column of tag names
 * @param allowsMixedIds accepts a few string IDs that lack the shape of all others
 */
public record TableColumns(@Nullable String idColumn, List<String> tagColumns, boolean allowsMixedIds, RowRules rules) {
    public static final TableColumns DEFAULT = new TableColumns(null, List.of());

    public TableColumns(@Nullable String idColumn, List<String> tagColumns) {
        this(idColumn, tagColumns, false);
    }

    public TableColumns(@Nullable String idColumn, List<String> tagColumns, boolean allowsMixedIds) {
        this(idColumn, tagColumns, allowsMixedIds, RowRules.NONE);
    }

    /** @param tagColumns comma-separated, or null for none */
    public static TableColumns parse(@Nullable String idColumn, @Nullable String tagColumns) {
        return new TableColumns(idColumn, parseNames(tagColumns));
    }

    /** @param names comma-separated, or null for none */
    public static List<String> parseNames(@Nullable String names) {
        return names == null
                ? List.of()
                : Stream.of(names.split(",", -1)).map(String::strip).toList();
    }

    public TableColumns withRules(RowRules otherRules) {
        return new TableColumns(idColumn, tagColumns, allowsMixedIds, otherRules);
    }

    public TableColumns withMixedIds(boolean areAllowed) {
        return new TableColumns(idColumn, tagColumns, areAllowed, rules);
    }

    public String getIdColumnName() {
        return idColumn == null ? "user_id" : idColumn;
    }

    public boolean hasTagColumns() {
        return !tagColumns.isEmpty();
    }

    /** Returns whether the tags come from these columns, and not from a parameter or a column of tag names. */
    public boolean namesTags() {
        return hasTagColumns() || !rules.valueColumns().isEmpty() || rules.tagTemplate() != null;
    }

    public List<String> listTagPrefixes() {
        return tagColumns.stream().map(column -> column + ":").toList();
    }
}
