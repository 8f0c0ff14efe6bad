package io.orthant.bitmap.ids;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads and filters the pairs of an update whose kind {@link UpdateBatch.Kind#hasValues}. */
public final class ValueUpdates {
    /** @param userId a {@link Long} or a {@link StringId} */
    public record Pair(Object userId, long millionths) {
        public long getPosition() {
            return userId instanceof StringId stringId ? stringId.getPosition() : (Long) userId;
        }
    }

    /** Code that converts many pairs to objects does so in slices of this many. */
    public static final int MAX_SLICE_PAIRS = 4_096;

    private ValueUpdates() {}

    /** Returns the pairs in the order of their IDs. In a kind without values, each has 0. */
    public static List<Pair> listPairs(UpdateBatch.Cursor update) {
        List<Pair> pairs = new ArrayList<>();
        forEachPair(update, pairs::add);
        return pairs;
    }

    /** Like {@link #listPairs}, without holding them all. */
    public static void forEachPair(UpdateBatch.Cursor update, Consumer<Pair> action) {
        boolean hasValues = update.getKind().hasValues();
        int[] rank = {0};
        forEachId(
                update.getIds(), userId -> action.accept(new Pair(userId, hasValues ? update.getValue(rank[0]++) : 0)));
    }

    /** Returns the IDs in the form of {@link Pair#userId}. */
    public static List<Object> listIds(IdSet.Cursor ids) {
        List<Object> userIds = new ArrayList<>();
        forEachId(ids, userIds::add);
        return userIds;
    }

    private static void forEachId(IdSet.Cursor ids, Consumer<Object> action) {
        while (ids.next()) {
            if (ids.hasStrings()) {
                ids.readStrings().forEach(action);
            } else {
                ids.forEachId(action::accept);
            }
        }
    }

    /** Returns {@code batch} without the IDs that {@code selector} returns for each update. An addition that loses all still creates its tag. */
    public static UpdateBatch omitUsers(UpdateBatch batch, Function<UpdateBatch.Cursor, IdSet> selector) {
        UpdateBatch.Builder result = new UpdateBatch.Builder(batch.getBytes().length);
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            IdSet omittedIds = selector.apply(update);
            if (omittedIds.isEmpty()) {
                result.appendUpdate(update);
            } else if (update.getKind().hasValues()) {
                Set<Object> omitted = new HashSet<>(listIds(omittedIds.openCursor()));
                appendPairs(
                        result,
                        update,
                        listPairs(update).stream()
                                .filter(pair -> !omitted.contains(pair.userId()))
                                .toList());
            } else {
                IdSet keptIds = IdSets.subtract(IdSets.collect(update.getIds()), omittedIds);
                if (update.getKind() == UpdateBatch.Kind.ASSIGN) {
                    result.appendAssignment(update.getPrefix(), update.getTag(), keptIds);
                } else {
                    result.append(update.getKind(), update.getTag(), keptIds);
                }
            }
        }
        return batch.skipsUnknownUsers() ? result.build().restrictToKnownUsers() : result.build();
    }

    /** Appends {@code update}, which is no assignment, with only {@code pairs}, which are in the order of {@link #listPairs}. */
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
        if (update.getKind().hasValues()) {
            batch.appendValues(
                    update.getKind(),
                    update.getTag(),
                    new IdValues(ids.build(), values.build().toArray()));
        } else {
            batch.append(update.getKind(), update.getTag(), ids.build());
        }
    }
}
