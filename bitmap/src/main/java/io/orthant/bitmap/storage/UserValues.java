package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowValues;
import java.util.Arrays;
import java.util.Comparator;

/** Reads values by user ID instead of by row. */
public final class UserValues {
    private UserValues() {}

    /** Returns whether {@code key} may have a value other than 1. Replicas may differ if it has none. A cold tag stays cold. */
    public static boolean hasValues(RangeVersion version, TagKey key) {
        long slot = version.getContent().directory.findSlot(version.findId(key));
        return slot != 0 && ValueTags.hasValues(slot);
    }

    /** Returns the values of {@code members}, which must all be in {@code tag} of {@code version}. */
    public static IdValues readValues(RangeVersion version, TagView tag, IdSet members) {
        RowDictionary dictionary = version.getDictionary();
        long[] rows = dictionary.findRows(members).toArray();
        return RowValues.toIds(
                dictionary,
                rows,
                Arrays.stream(rows).map(row -> tag.findValue((int) row)).toArray());
    }

    /** Returns and forgets the increments that {@code store} has not applied since the last call, in an order that all replicas share. */
    public static UpdateBatch takeOverflows(RangeStore store) {
        RangeContent content = store.getVersion().getContent();
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        record Update(TagKey tag, IdValues pair) {}
        content.overflows.stream()
                .map(overflow -> new Update(
                        overflow.tag(),
                        RowValues.toIds(
                                content.dictionary, new long[] {overflow.row()}, new long[] {overflow.millionths()})))
                .sorted(Comparator.comparing(Update::tag)
                        .thenComparing(update -> update.pair().getIds().toBytes(), Arrays::compare)
                        .thenComparingLong(update -> update.pair().getValues()[0]))
                .forEachOrdered(update -> batch.appendValues(
                        UpdateBatch.Kind.INCREMENT, update.tag().toString(), update.pair()));
        content.overflows.clear();
        return batch.build();
    }
}
