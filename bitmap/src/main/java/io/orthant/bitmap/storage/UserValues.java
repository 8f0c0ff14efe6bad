package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowValues;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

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
        RowDictionary dictionary = content.dictionary;
        List<OverflowedPair> overflows = content.overflows;
        overflows.sort(Comparator.comparing(OverflowedPair::tag)
                .thenComparingLong(pair -> dictionary.getId(pair.row()))
                .thenComparingLong(OverflowedPair::millionths)
                .thenComparing(pair -> encodeId(dictionary, pair.row()), Arrays::compare));
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        // An update holds an ID once, so the Nth overflow of each ID in the current tag goes to the Nth list.
        List<List<OverflowedPair>> pairsByRepeat = new ArrayList<>();
        for (int index = 0, repeat = 0; index < overflows.size(); index++) {
            OverflowedPair pair = overflows.get(index);
            if (repeat == pairsByRepeat.size()) {
                pairsByRepeat.add(new ArrayList<>(1));
            }
            pairsByRepeat.get(repeat).add(pair);
            OverflowedPair next = index + 1 < overflows.size() ? overflows.get(index + 1) : null;
            if (next != null && next.tag().equals(pair.tag())) {
                repeat = dictionary.getId(next.row()) == dictionary.getId(pair.row()) ? repeat + 1 : 0;
            } else {
                repeat = 0;
                pairsByRepeat.forEach(pairs -> appendIncrements(batch, dictionary, pairs));
                pairsByRepeat.clear();
            }
        }
        overflows.clear();
        return batch.build();
    }

    private static byte[] encodeId(RowDictionary dictionary, int row) {
        return RowValues.toIds(dictionary, new long[] {row}, new long[1])
                .getIds()
                .toBytes();
    }

    /** {@code pairs} have one tag and distinct IDs. */
    private static void appendIncrements(
            UpdateBatch.Builder batch, RowDictionary dictionary, List<OverflowedPair> pairs) {
        for (int start = 0; start < pairs.size(); start += ValueUpdates.MAX_SLICE_PAIRS) {
            List<OverflowedPair> slice =
                    pairs.subList(start, Math.min(pairs.size(), start + ValueUpdates.MAX_SLICE_PAIRS));
            batch.appendValues(
                    UpdateBatch.Kind.INCREMENT,
                    slice.getFirst().tag().toString(),
                    RowValues.toIds(
                            dictionary,
                            slice.stream().mapToLong(OverflowedPair::row).toArray(),
                            slice.stream().mapToLong(OverflowedPair::millionths).toArray()));
        }
    }
}
