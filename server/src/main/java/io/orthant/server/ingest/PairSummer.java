package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.ids.ValueUpdates;
import io.orthant.bitmap.ids.ValueUpdates.Pair;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.RowCollector;
import io.orthant.server.ingest.batch.RowSink.Target;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Adds up the values of each pair over a whole input, in bounded memory. It distributes the pairs to partitions by a hash, which keeps
 * them sorted and needs no table. A partition that is too large is distributed again, and the others are summed in parallel. Equal inputs
 * give equal batches in the same order.
 */
final class PairSummer implements ImportBatch.Sink, Closeable {
    /** The pairs that are summed together. They take about 20 MB with string IDs. */
    static final int MAX_PAIR_COUNT = 1 << 17;

    private static final int MAX_PARTITION_COUNT = 32;
    private static final int MAX_PENDING_SUM_COUNT = 3;

    /** A spool keeps an entry on the heap for each piece of about this many pairs. */
    private static final int PIECE_PAIR_COUNT = 4096;

    /** Only one pair that occurs in over {@link #MAX_PAIR_COUNT} batches fails to spread by then. */
    private static final int MAX_DEPTH = 8;

    private static final class Partition {
        final BatchSpool spool;
        UpdateBatch.Builder piece = new UpdateBatch.Builder();
        List<Pair> updatePairs = new ArrayList<>();
        int piecePairCount;
        long pairCount;

        Partition(BatchSpool spool) {
            this.spool = spool;
        }

        void finishPiece() {
            if (piecePairCount > 0) {
                spool.acceptBatch(new ImportBatch(piece.build(), piecePairCount, true, false, ""));
                pairCount += piecePairCount;
                piece = new UpdateBatch.Builder();
                piecePairCount = 0;
            }
        }
    }

    private final Supplier<BatchSpool> spoolFactory;
    private final Executor executor;
    private final int depth;

    /** How many low bits of a position the hash ignores. A tag's users of one chunk stay together if possible, which keeps the batches compact. */
    private final int ignoredBitCount;

    private final List<Partition> partitions = new ArrayList<>();
    private long sumCount;
    private long batchCount;

    PairSummer(Supplier<BatchSpool> spoolFactory, Executor executor) {
        this(spoolFactory, executor, 0, MAX_PARTITION_COUNT, IdInterval.CHUNK_BITS);
    }

    private PairSummer(
            Supplier<BatchSpool> spoolFactory, Executor executor, int depth, int partitionCount, int ignoredBitCount) {
        this.spoolFactory = spoolFactory;
        this.executor = executor;
        this.depth = depth;
        this.ignoredBitCount = ignoredBitCount;
        for (int index = 0; index < partitionCount; index++) {
            partitions.add(new Partition(spoolFactory.get()));
        }
    }

    /** Takes {@code INCREMENT}, and {@code ADD} as an increment by 0. */
    @Override
    public void acceptBatch(ImportBatch batch) {
        List<Partition> receivers = new ArrayList<>();
        for (UpdateBatch.Cursor update = batch.updates().openCursor(); update.next(); ) {
            long seed = update.getTag().chars().asLongStream().reduce(depth, PairSummer::mixHash);
            for (Pair pair : ValueUpdates.listPairs(update)) {
                long hash = mixHash(seed, pair.getPosition() >>> ignoredBitCount);
                Partition partition = partitions.get((int) Math.unsignedMultiplyHigh(hash, partitions.size()));
                if (partition.updatePairs.isEmpty()) {
                    receivers.add(partition);
                }
                partition.updatePairs.add(pair);
            }
            for (Partition partition : receivers) {
                ValueUpdates.appendPairs(partition.piece, update, partition.updatePairs);
                partition.piecePairCount += partition.updatePairs.size();
                partition.updatePairs = new ArrayList<>();
                if (partition.piecePairCount >= PIECE_PAIR_COUNT) {
                    partition.finishPiece();
                }
            }
            receivers.clear();
        }
    }

    private static long mixHash(long hash, long value) {
        long product = (hash ^ value) * 0x9E3779B97F4A7C15L;
        return (product ^ product >>> 32) * 0xBF58476D1CE4E5B9L + 1;
    }

    /**
     * Passes each pair to {@code sink} once, in an update of {@code kind}. Call it once.
     *
     * @throws IllegalArgumentException if a sum is out of range
     */
    void drainSums(Kind kind, ImportBatch.Sink sink) throws IOException {
        Sums sums = new Sums(kind, batch -> {
            sumCount += batch.updates().getPairCount();
            batchCount++;
            sink.acceptBatch(batch);
        });
        drainPartitions(sums);
        sums.startSum();
        sums.passSums(0);
    }

    /**
     * Returns whether the batches of {@link #drainSums} depend only on the sums. They are cut by the number of pairs before the summing,
     * which otherwise depends on the order of the rows.
     */
    boolean hasCanonicalCuts() {
        return batchCount <= 1 || sumCount == countPairs();
    }

    /** Passes on {@code sums}, the increments from {@link #drainSums}, in batches that depend only on the sums. */
    void drainCanonicalSums(BatchSpool sums, ImportBatch.Sink sink) throws IOException {
        if (hasCanonicalCuts()) {
            sums.drainBatches(sink, false);
            return;
        }
        try (PairSummer summer = new PairSummer(spoolFactory, executor)) {
            sums.drainBatches(summer, false);
            summer.drainSums(Kind.INCREMENT, sink);
        }
    }

    private long countPairs() {
        return partitions.stream().mapToLong(partition -> partition.pairCount).sum();
    }

    private void drainPartitions(Sums sums) throws IOException {
        partitions.forEach(Partition::finishPiece);
        long totalPairCount = countPairs();
        for (Partition partition : partitions) {
            if (partition.pairCount <= MAX_PAIR_COUNT || depth == MAX_DEPTH) {
                sums.addPartition(partition);
                continue;
            }
            int partitionCount = (int) Math.min(MAX_PARTITION_COUNT, 4 * partition.pairCount / MAX_PAIR_COUNT);
            int bitCount = partition.pairCount == totalPairCount ? 0 : ignoredBitCount;
            try (PairSummer summer = new PairSummer(spoolFactory, executor, depth + 1, partitionCount, bitCount)) {
                partition.spool.drainBatches(summer, false);
                summer.drainPartitions(sums);
            }
        }
    }

    @Override
    public void close() {
        partitions.forEach(partition -> partition.spool.close());
    }

    /** Gathers whole partitions until they fill a batch, and sums that on the executor. */
    private final class Sums {
        private final Kind kind;
        private final ImportBatch.Sink sink;
        private final Deque<CompletableFuture<ImportBatch>> pendingSums = new ArrayDeque<>();
        private List<UpdateBatch> pieces = new ArrayList<>();
        private long pairCount;

        Sums(Kind kind, ImportBatch.Sink sink) {
            this.kind = kind;
            this.sink = sink;
        }

        void addPartition(Partition partition) throws IOException {
            if (pairCount + partition.pairCount > MAX_PAIR_COUNT) {
                startSum();
            }
            partition.spool.drainBatches(piece -> pieces.add(piece.updates()), false);
            pairCount += partition.pairCount;
        }

        void startSum() {
            if (!pieces.isEmpty()) {
                passSums(MAX_PENDING_SUM_COUNT - 1);
                List<UpdateBatch> summands = pieces;
                pendingSums.add(CompletableFuture.supplyAsync(() -> sumPieces(summands), executor));
                pieces = new ArrayList<>();
                pairCount = 0;
            }
        }

        void passSums(int remainingCount) {
            try {
                while (pendingSums.size() > remainingCount) {
                    sink.acceptBatch(pendingSums.remove().join());
                }
            } catch (CompletionException e) {
                throw e.getCause() instanceof RuntimeException cause ? cause : e;
            }
        }

        private ImportBatch sumPieces(List<UpdateBatch> summands) {
            RowCollector collector = new RowCollector(Set.of());
            for (UpdateBatch piece : summands) {
                for (UpdateBatch.Cursor update = piece.openCursor(); update.next(); ) {
                    Target target = new Target(kind, update.getTag(), "");
                    for (Pair pair : ValueUpdates.listPairs(update)) {
                        collector.beginRow(
                                pair.getPosition(), pair.userId() instanceof StringId userId ? userId : null);
                        collector.acceptUpdate(target, pair.millionths());
                    }
                }
            }
            UpdateBatch updates = collector.buildBatch().updates();
            return new ImportBatch(updates, updates.getPairCount(), true, false, "");
        }
    }
}
