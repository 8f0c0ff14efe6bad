package io.orthant.server.replica.state;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.ids.ValueUpdates.Pair;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * Names the increments of a write that have overflowed in one range, by their ranks among the write's increments in that range's
 * interval. It holds no user ID, which would outlive a deletion. The entry node has the whole write, and finds the pairs there. So
 * after a split, either half can answer a duplicate with the ranks of the former range.
 */
public final class OverflowRanks {
    /** The overflowed pairs of one tag, which may repeat. */
    private static final class PairMultiset {
        private static final Comparator<Pair> ORDER = Comparator.comparingLong(Pair::getPosition)
                .thenComparingLong(Pair::millionths)
                .thenComparing((left, right) ->
                        left.userId() instanceof StringId userId ? userId.compareTo((StringId) right.userId()) : 0);

        final List<Pair> pairs = new ArrayList<>(1);

        /** At the index where a search finds a pair, how many of its copies are left. */
        private int[] remainingCounts = {};

        /** Must follow the last addition to {@link #pairs}. */
        void countCopies() {
            pairs.sort(ORDER);
            remainingCounts = new int[pairs.size()];
            pairs.forEach(pair -> remainingCounts[Collections.binarySearch(pairs, pair, ORDER)]++);
        }

        boolean tryRemove(Pair pair) {
            int index = Collections.binarySearch(pairs, pair, ORDER);
            return index >= 0 && remainingCounts[index]-- > 0;
        }
    }

    private final IdInterval interval;
    private final long incrementCount;
    private final long[] ranks;
    private final UpdateBatch.Builder selected = new UpdateBatch.Builder();
    private final List<Pair> selectedPairs = new ArrayList<>();
    private long nextRank;

    private OverflowRanks(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        interval = new IdInterval(buffer.getLong(), buffer.getLong());
        incrementCount = buffer.getLong();
        ranks = IdSet.fromBytes(Arrays.copyOfRange(payload, buffer.position(), payload.length))
                .toArray();
    }

    /** Encodes the ranks of {@code overflows} in {@code part}, which is all of a write inside {@code interval}. */
    static byte[] encodeRanks(IdInterval interval, UpdateBatch part, UpdateBatch overflows) {
        Map<String, PairMultiset> overflowsByTag = new HashMap<>();
        for (UpdateBatch.Cursor update = overflows.openCursor(); update.next(); ) {
            ValueUpdates.forEachPair(
                    update, overflowsByTag.computeIfAbsent(update.getTag(), _ -> new PairMultiset()).pairs::add);
        }
        overflowsByTag.values().forEach(PairMultiset::countCopies);
        IdSet.Builder ranks = new IdSet.Builder();
        long[] rank = {0};
        for (UpdateBatch.Cursor update = part.openCursor(); update.next(); ) {
            if (update.getKind() == Kind.INCREMENT) {
                PairMultiset remaining = overflowsByTag.get(update.getTag());
                ValueUpdates.forEachPair(update, pair -> {
                    if (remaining != null && remaining.tryRemove(pair)) {
                        ranks.add(rank[0]);
                    }
                    rank[0]++;
                });
            }
        }
        byte[] rankBytes = ranks.build().toBytes();
        return ByteBuffer.allocate(3 * Long.BYTES + rankBytes.length)
                .putLong(interval.firstId())
                .putLong(interval.lastId())
                .putLong(rank[0])
                .put(rankBytes)
                .array();
    }

    /**
     * Returns the increments of the whole write {@code batch} that the replies of its ranges name. A reply that counts other
     * increments in its interval belongs to another write with the same sequence or offset, and is ignored.
     */
    public static List<UpdateBatch> selectIncrements(UpdateBatch batch, List<byte[]> payloads) {
        if (payloads.isEmpty()) {
            return List.of();
        }
        NavigableMap<Long, OverflowRanks> repliesByFirstId = new TreeMap<>();
        payloads.stream()
                .map(OverflowRanks::new)
                .forEach(reply -> repliesByFirstId.put(reply.interval.firstId(), reply));
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == Kind.INCREMENT) {
                selectPairs(update, repliesByFirstId);
            }
        }
        return repliesByFirstId.values().stream()
                .filter(reply -> reply.nextRank == reply.incrementCount)
                .map(reply -> reply.selected.build())
                .toList();
    }

    private static void selectPairs(UpdateBatch.Cursor update, NavigableMap<Long, OverflowRanks> repliesByFirstId) {
        Set<OverflowRanks> selectingReplies = new LinkedHashSet<>();
        ValueUpdates.forEachPair(update, pair -> {
            Map.Entry<Long, OverflowRanks> entry = repliesByFirstId.floorEntry(pair.getPosition());
            OverflowRanks reply = entry == null ? null : entry.getValue();
            if (reply != null
                    && reply.interval.contains(pair.getPosition())
                    && Arrays.binarySearch(reply.ranks, reply.nextRank++) >= 0) {
                if (reply.selectedPairs.size() == ValueUpdates.MAX_SLICE_PAIRS) {
                    reply.appendSelectedPairs(update);
                }
                selectingReplies.add(reply);
                reply.selectedPairs.add(pair);
            }
        });
        selectingReplies.forEach(reply -> reply.appendSelectedPairs(update));
    }

    private void appendSelectedPairs(UpdateBatch.Cursor update) {
        ValueUpdates.appendPairs(selected, update, selectedPairs);
        selectedPairs.clear();
    }
}
