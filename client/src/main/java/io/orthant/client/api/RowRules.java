package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the rows of a profile table or of events become updates, beyond adding to the tags of tag columns.
 *
 * @param valueColumns each is a tag whose values are its cells; an empty cell removes the user
 * @param upserts whether a row also removes its user from the other tags of each tag column
 * @param listSeparator splits the cells of tag columns
 * @param tagTemplate builds each row's tag from columns, as {@code visits:{section}:{ts:date}} does
 * @param sumColumn a member's value is the sum of this column over its rows
 * @param countsRows whether a member's value is the number of its rows
 * @param timeZone that of {@code :date}; null for the cluster's
 * @param incrementId unless null, the sums are added to the existing values. For a day, imports with the same ID and input apply once together
 */
public record RowRules(
        List<String> valueColumns,
        boolean upserts,
        @Nullable String listSeparator,
        @Nullable String tagTemplate,
        @Nullable String sumColumn,
        boolean countsRows,
        @Nullable String timeZone,
        @Nullable String incrementId) {
    public static final RowRules NONE = ofProfiles(List.of(), false, null);

    public static RowRules ofProfiles(List<String> valueColumns, boolean upserts, @Nullable String listSeparator) {
        return new RowRules(valueColumns, upserts, listSeparator, null, null, false, null, null);
    }

    public static RowRules ofEvents(String tagTemplate, @Nullable String sumColumn, boolean countsRows) {
        return new RowRules(List.of(), false, null, tagTemplate, sumColumn, countsRows, null, null);
    }

    public RowRules withTimeZone(String zone) {
        return new RowRules(
                valueColumns, upserts, listSeparator, tagTemplate, sumColumn, countsRows, zone, incrementId);
    }

    public RowRules withIncrementId(String id) {
        return new RowRules(valueColumns, upserts, listSeparator, tagTemplate, sumColumn, countsRows, timeZone, id);
    }

    public boolean isEmpty() {
        return equals(NONE);
    }

    public boolean hasSums() {
        return sumColumn != null || countsRows;
    }

    /** Returns whether the tags may depend on the cluster's time zone. */
    public boolean needsTimeZone() {
        return timeZone == null && tagTemplate != null && tagTemplate.contains(":date}");
    }
}
