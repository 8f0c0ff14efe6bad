package io.orthant.server.replica.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.ids.ValueUpdates.Pair;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which increments of the latest writes have overflowed, so that a duplicate gets the same reply. The records are lines of one of
 * the range's attributes. A record holds the ranks of the pairs among the write's increments, since user IDs must not outlive a deletion.
 * So it does not apply to a duplicate that a split has cut.
 */
final class OverflowRecords {
    /** The oldest records are dropped beyond this many characters, but never the newest. */
    private static final int MAX_LENGTH = 32 << 10;

    private record Increment(String tag, Pair pair) {}

    private OverflowRecords() {}

    /**
     * Returns {@code olderRecords} with a record of the increments of {@code batch} that are in {@code overflows}.
     *
     * @param source the write's producer or stream, and {@code number} its sequence or offset
     */
    static String addRecord(String olderRecords, String source, long number, UpdateBatch batch, UpdateBatch overflows) {
        Map<Increment, Integer> remainingCounts = new HashMap<>();
        listIncrements(overflows).forEach(increment -> remainingCounts.merge(increment, 1, Integer::sum));
        IdSet.Builder ranks = new IdSet.Builder();
        int rank = 0;
        for (Increment increment : listIncrements(batch)) {
            if (remainingCounts.getOrDefault(increment, 0) > 0) {
                remainingCounts.merge(increment, -1, Integer::sum);
                ranks.add(rank);
            }
            rank++;
        }
        String records = formatKey(source, number, batch)
                + Base64.getEncoder().encodeToString(ranks.build().toBytes()) + "\n";
        int keptLength = olderRecords.lastIndexOf('\n', MAX_LENGTH - records.length()) + 1;
        return records + olderRecords.substring(0, keptLength);
    }

    /** Returns the encoded increments of {@code batch} that a record names, or null if there is no record. */
    static byte @Nullable [] findOverflows(String records, String source, long number, UpdateBatch batch) {
        if (records.isEmpty()) {
            return null;
        }
        String key = formatKey(source, number, batch);
        return records.lines()
                .filter(line -> line.startsWith(key))
                .findFirst()
                .map(line -> IdSet.fromBytes(Base64.getDecoder().decode(line.substring(key.length()))))
                .map(ranks -> selectIncrements(batch, ranks.toArray()).getBytes())
                .orElse(null);
    }

    private static String formatKey(String source, long number, UpdateBatch batch) {
        return number + " " + URLEncoder.encode(source, UTF_8) + " " + batch.countPairs(kind -> kind == Kind.INCREMENT)
                + " ";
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

    private static UpdateBatch selectIncrements(UpdateBatch batch, long[] ranks) {
        UpdateBatch.Builder selected = new UpdateBatch.Builder();
        int rank = 0;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            List<Pair> pairs = new ArrayList<>();
            for (Pair pair : update.getKind() == Kind.INCREMENT ? ValueUpdates.listPairs(update) : List.<Pair>of()) {
                if (Arrays.binarySearch(ranks, rank++) >= 0) {
                    pairs.add(pair);
                }
            }
            if (!pairs.isEmpty()) {
                ValueUpdates.appendPairs(selected, update, pairs);
            }
        }
        return selected.build();
    }
}
