package io.orthant.bitmap.ids;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Reads and filters the pairs of an update whose kind {@link UpdateBatch.Kind#hasValues}. */
public final class ValueUpdates {
    /** @param userId a {@link Long} or a {@link StringId} */
    public record Pair(Object userId, long millionths) {}

    private ValueUpdates() {}

    /** Returns the pairs in the order of their IDs. */
    public static List<Pair> listPairs(UpdateBatch.Cursor update) {
        List<Pair> pairs = new ArrayList<>();
        for (Object userId : listIds(update.getIds())) {
            pairs.add(new Pair(userId, update.getValue(pairs.size())));
        }
        return pairs;
    }

    /** Returns the IDs in the form of {@link Pair#userId}. */
    public static List<Object> listIds(IdSet.Cursor ids) {
        List<Object> userIds = new ArrayList<>();
        while (ids.next()) {
            if (ids.hasStrings()) {
                userIds.addAll(ids.readStrings());
            } else {
                ids.forEachId(userIds::add);
            }
        }
        return userIds;
    }

    /** Appends {@code update} with only {@code pairs}, which are in the order of {@link #listPairs}. */
    public static void appendPairs(UpdateBatch.Builder batch, UpdateBatch.Cursor update, List<Pair> pairs) {
        IdSet.Builder ids = new IdSet.Builder();
        LongStream.Builder values = LongStream.builder();
        for (Pair pair : pairs) {
            if (pair.userId() instanceof StringId userId) {
                ids.add(userId);
            } else {
                ids.add((Long) pair.userId());
            }
            values.add(pair.millionths());
        }
        batch.appendValues(
                update.getKind(),
                update.getTag(),
                new IdValues(ids.build(), values.build().toArray()));
    }
}
