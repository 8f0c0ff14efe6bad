package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import java.util.Arrays;
import java.util.List;

/** Maps pairs of a row and a value to user IDs. */
public final class RowValues {
    private RowValues() {}

    public static IdValues toIds(RowDictionary dictionary, long[] rows, long[] values) {
        if (rows.length == 0 || dictionary.readText((int) rows[0]).length == 0) {
            return IdValues.ofIntegers(
                    Arrays.stream(rows).map(row -> dictionary.getId((int) row)).toArray(), values, false);
        }
        List<StringId> userIds = Arrays.stream(rows)
                .mapToObj(row -> new StringId(dictionary.getId((int) row), dictionary.readText((int) row)))
                .toList();
        return IdValues.ofStrings(userIds, values, false);
    }
}
