package io.orthant.server.ingest;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.RowCollector;
import io.orthant.server.ingest.batch.RowSink.Target;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the values of each pair over a whole input, in bounded memory, by hash aggregation. Sums that outgrow the heap go to
 * partitions on the disk, and another instance sums each of those. Equal inputs give equal batches in the same order.
 */
final class PairSummer implements ImportBatch.Sink, Closeable {
    /** About 20 MB with string IDs. It exceeds one tag's share of a chunk, which no partition divides. */
    static final int MAX_PAIR_COUNT = 1 << 17;

    private static final int PARTITION_COUNT = 32;

    /** @param userId the position, if {@code stringId} is not null */
    private record Pair(String tag, long userId, @Nullable StringId stringId) {
        @Override
        public int hashCode() {
            // The default would give user n + 31 of one day's tag the hash code of user n of the next day's.
            return Long.hashCode(tag.hashCode() * 0x9E3779B97F4A7C15L + userId);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Pair pair
                    && userId == pair.userId
                    && tag.equals(pair.tag)
                    && Objects.equals(stringId, pair.stringId);
        }
    }

    private final Supplier<BatchSpool> spoolFactory;
    private final int depth;
    private final Map<Pair, Long> sums = new HashMap<>();
    private final List<BatchSpool> partitions = new ArrayList<>();

    PairSummer(Supplier<BatchSpool> spoolFactory) {
        this(spoolFactory, 0);
    }

    private PairSummer(Supplier<BatchSpool> spoolFactory, int depth) {
        this.spoolFactory = spoolFactory;
        this.depth = depth;
    }

    /** Takes {@code INCREMENT}, and {@code ADD} as an increment by 0. Throws {@link IllegalArgumentException} if a sum is out of range. */
    @Override
    public void acceptBatch(ImportBatch batch) {
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            String tag = update.getTag();
            IdSet.Cursor firstChunk = update.getIds();
            boolean hasStrings = firstChunk.next() && firstChunk.hasStrings();
            IdSet userIds = IdSets.collect(update.getIds());
            List<Pair> pairs = hasStrings
                    ? userIds.listStrings().stream()
                            .map(userId -> new Pair(tag, userId.getPosition(), userId))
                            .toList()
                    : Arrays.stream(userIds.toArray())
                            .mapToObj(userId -> new Pair(tag, userId, null))
                            .toList();
            for (int rank = 0; rank < pairs.size(); rank++) {
                addValue(pairs.get(rank), update.getKind().hasValues() ? update.getValue(rank) : 0);
            }
        }
    }

    private void addValue(Pair pair, long value) {
        long sum = sums.merge(pair, value, Long::sum);
        if (!Decimals.isValid(sum)) {
            throw new IllegalArgumentException("the values of user "
                    + (pair.stringId() == null ? Long.toString(pair.userId()) : pair.stringId()) + " for the tag "
                    + TagNames.describe(pair.tag()) + " add up to " + Decimals.format(sum)
                    + ", but the absolute value must be below 10^12");
        }
        if (sums.size() > MAX_PAIR_COUNT) {
            spillSums();
        }
    }

    private void spillSums() {
        while (partitions.size() < PARTITION_COUNT) {
            partitions.add(spoolFactory.get());
        }
        List<RowCollector> collectors = Stream.generate(() -> new RowCollector(Set.of()))
                .limit(PARTITION_COUNT)
                .toList();
        sums.forEach((pair, sum) -> collectPair(collectors.get(findPartition(pair)), Kind.INCREMENT, pair, sum));
        sums.clear();
        for (int index = 0; index < PARTITION_COUNT; index++) {
            if (collectors.get(index).getPairCount() > 0) {
                partitions.get(index).acceptBatch(collectors.get(index).buildBatch());
            }
        }
    }

    /** A tag's users of one chunk stay together, which keeps the batches compact. */
    private int findPartition(Pair pair) {
        long seed = new SplittableRandom(pair.userId() >>> IdInterval.CHUNK_BITS).nextLong();
        for (int index = 0; index < pair.tag().length(); index++) {
            seed = Long.rotateLeft(seed ^ pair.tag().charAt(index), 23) * 0x9E3779B97F4A7C15L;
        }
        return new SplittableRandom(seed + depth).nextInt(PARTITION_COUNT);
    }

    private static void collectPair(RowCollector collector, Kind kind, Pair pair, long sum) {
        collector.beginRow(pair.userId(), pair.stringId());
        collector.acceptUpdate(new Target(kind, pair.tag(), ""), sum);
    }

    /** Passes each pair to {@code sink} once, in an update of {@code kind}. Call it once. */
    void drainSums(Kind kind, ImportBatch.Sink sink) throws IOException {
        if (!partitions.isEmpty()) {
            spillSums();
        } else if (!sums.isEmpty()) {
            RowCollector collector = new RowCollector(Set.of());
            sums.forEach((pair, sum) -> collectPair(collector, kind, pair, sum));
            sums.clear();
            sink.acceptBatch(collector.buildBatch());
        }
        for (BatchSpool partition : partitions) {
            try (PairSummer summer = new PairSummer(spoolFactory, depth + 1)) {
                partition.drainBatches(summer, false);
                summer.drainSums(kind, sink);
            }
        }
    }

    @Override
    public void close() {
        partitions.forEach(BatchSpool::close);
    }
}
