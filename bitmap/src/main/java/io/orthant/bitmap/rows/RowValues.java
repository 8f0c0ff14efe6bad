package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** Maps pairs with a value between rows and user IDs. */
public final class RowValues {
    private RowValues() {}

    /** Omits the IDs to which {@link BatchMapper#mapChunk} gives no row. */
    static IdValues toRows(BatchMapper mapper, UpdateBatch.Cursor update) {
        LongStream.Builder rows = LongStream.builder();
        LongStream.Builder values = LongStream.builder();
        int rank = 0;
        for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
            int[] chunkRows = new int[chunk.getCardinality()];
            mapper.mapChunk(update, chunk, chunkRows);
            for (int row : chunkRows) {
                if (row >= 0) {
                    rows.add(row);
                    values.add(update.getValue(rank));
                }
                rank++;
            }
        }
        return IdValues.ofIntegers(rows.build().toArray(), values.build().toArray(), false);
    }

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
