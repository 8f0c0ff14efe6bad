package io.orthant.server.replica.state;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.ids.ValueUpdates.Pair;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Names the increments of a write that have overflowed in one range, by their ranks among the write's increments in that range's
 * interval. It holds no user ID, which would outlive a deletion. The entry node has the whole write, and finds the pairs there. So
 * after a split, either half can answer a duplicate with the ranks of the former range.
 */
public final class OverflowRanks {
    private record Increment(String tag, Pair pair) {}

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
        Map<Increment, Integer> remainingCounts = new HashMap<>();
        listIncrements(overflows).forEach(increment -> remainingCounts.merge(increment, 1, Integer::sum));
        IdSet.Builder ranks = new IdSet.Builder();
        long rank = 0;
        for (Increment increment : listIncrements(part)) {
            if (remainingCounts.getOrDefault(increment, 0) > 0) {
                remainingCounts.merge(increment, -1, Integer::sum);
                ranks.add(rank);
            }
            rank++;
        }
        byte[] rankBytes = ranks.build().toBytes();
        return ByteBuffer.allocate(3 * Long.BYTES + rankBytes.length)
                .putLong(interval.firstId())
                .putLong(interval.lastId())
                .putLong(rank)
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
            if (update.getKind() != Kind.INCREMENT) {
                continue;
            }
            List<OverflowRanks> selectingReplies = new ArrayList<>();
            for (Pair pair : ValueUpdates.listPairs(update)) {
                long position = pair.getPosition();
                Map.Entry<Long, OverflowRanks> entry = repliesByFirstId.floorEntry(position);
                OverflowRanks reply = entry == null ? null : entry.getValue();
                if (reply != null
                        && reply.interval.contains(position)
                        && Arrays.binarySearch(reply.ranks, reply.nextRank++) >= 0) {
                    if (reply.selectedPairs.isEmpty()) {
                        selectingReplies.add(reply);
                    }
                    reply.selectedPairs.add(pair);
                }
            }
            for (OverflowRanks reply : selectingReplies) {
                ValueUpdates.appendPairs(reply.selected, update, reply.selectedPairs);
                reply.selectedPairs.clear();
            }
        }
        return repliesByFirstId.values().stream()
                .filter(reply -> reply.nextRank == reply.incrementCount)
                .map(reply -> reply.selected.build())
                .toList();
    }

    private static List<Increment> listIncrements(UpdateBatch batch) {
        List<Increment> increments = new ArrayList<>();
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == Kind.INCREMENT) {
                String tag = update.getTag();
                ValueUpdates.listPairs(update).forEach(pair -> increments.add(new Increment(tag, pair)));
            }
        }
        return increments;
    }
}
