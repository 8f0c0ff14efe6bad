package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Query;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.TagCounts;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The product's storage and evaluator, holding all tags, with the updates pending in delta files and on the heap. */
final class OrthantEngine implements Engine {
    private final Evaluator evaluator = new Evaluator();
    private final StoredRange.Totals totals = new StoredRange.Totals();
    private final List<RangeStore> stores;
    private final List<RangeVersion> versions;
    private final long pairCount;
    private final long breakdownNanos;

    OrthantEngine(TagSource source, int rangeBits, Path directory) throws IOException {
        Files.createDirectories(directory);
        long rangeCount = Math.ceilDiv((long) source.chunkCount() << Dataset.CHUNK_BITS, 1L << rangeBits);
        stores = LongStream.range(0, rangeCount)
                .parallel()
                .mapToObj(index -> new IdInterval(index << rangeBits, ((index + 1) << rangeBits) - 1))
                .map(interval -> createStore(source, interval, directory))
                .toList();
        versions = stores.stream().map(RangeStore::getVersion).toList();
        Evaluator.warmUp();
        LongAdder nanos = new LongAdder();
        pairCount = versions.parallelStream()
                .mapToLong(version -> countPairs(version, nanos))
                .sum();
        breakdownNanos = nanos.sum();
    }

    @Override
    public String getName() {
        return "Orthant";
    }

    /** The time includes parsing and planning. */
    @Override
    public Map<String, ToLongFunction<Query>> getStrategies() {
        return Map.of("fused", query -> {
            Plan plan = compile(query);
            long count = 0;
            for (RangeVersion version : versions) {
                count += evaluator.count(plan, version, IdInterval.ALL);
            }
            return count;
        });
    }

    @Override
    public double getBytesPerPair() {
        return (double) stores.stream().mapToLong(RangeStore::getStoredBytes).sum() / (double) pairCount;
    }

    /** Counts the queries in one shared pass over each range, on the calling thread. */
    long[] countAll(List<Query> queries) {
        List<Plan> plans = queries.stream().map(OrthantEngine::compile).toList();
        long[] counts = new long[plans.size()];
        for (RangeVersion version : versions) {
            long[] partialCounts = Evaluator.getForCurrentThread().countAll(plans, version, IdInterval.ALL);
            Arrays.setAll(counts, index -> counts[index] + partialCounts[index]);
        }
        return counts;
    }

    /** Returns the stored bytes of the query's tags, which a dense query has to read. */
    long getOperandBytes(Query query) {
        return Arrays.stream(query.listRanks())
                .mapToObj(Dataset::getTagName)
                .mapToLong(tag -> versions.stream()
                        .mapToLong(version -> version.computeTagBytes(tag))
                        .sum())
                .sum();
    }

    List<MemorySegment> listBaseFiles() {
        return stores.stream()
                .map(store -> store.getFiles().getFirst().getContent())
                .toList();
    }

    void printStorageReport(PrintWriter output) {
        long baseBytes =
                listBaseFiles().stream().mapToLong(MemorySegment::byteSize).sum();
        long heapBytes = stores.stream().mapToLong(RangeStore::getDeltaBytes).sum();
        long storedBytes = stores.stream().mapToLong(RangeStore::getStoredBytes).sum();
        output.printf(
                "%,d pairs in %d ranges: base files %.1f MB (%.2f bytes per pair), delta files %.1f MB, heap %.1f MB%n",
                pairCount,
                stores.size(),
                (double) baseBytes / 1e6,
                (double) baseBytes / (double) pairCount,
                (double) (storedBytes - baseBytes - heapBytes) / 1e6,
                (double) heapBytes / 1e6);
        if (totals.loadedPairs.sum() > 0) {
            output.printf(
                    "First load, per pair: %.1f ns to apply, %.1f ns to write%n",
                    divide(totals.loadNanos, totals.loadedPairs),
                    divide(totals.loadCheckpointNanos, totals.loadedPairs));
        }
        if (totals.updatedPairs.sum() > 0) {
            output.printf(
                    "%,d updates, per pair: %.0f ns to apply, %.0f ns and %.0f bytes in checkpoints%n",
                    totals.updatedPairs.sum(),
                    divide(totals.updateNanos, totals.updatedPairs),
                    divide(totals.checkpointNanos, totals.updatedPairs),
                    divide(totals.checkpointBytes, totals.updatedPairs));
        }
        output.printf("Breakdown over all tags: %.2f s, summed over threads%n", (double) breakdownNanos / 1e9);
    }

    private RangeStore createStore(TagSource source, IdInterval interval, Path directory) {
        try {
            StoredRange range = new StoredRange(source, interval, directory, totals);
            range.applyUpdates(source.updates());
            return range.getStore();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static long countPairs(RangeVersion version, LongAdder nanos) {
        long start = System.nanoTime();
        Evaluator evaluator = Evaluator.getForCurrentThread();
        Audience everyone = evaluator.materialize(Plan.compile(new Expression.All()), version, IdInterval.ALL);
        long count = 0;
        String fromTag = null;
        do {
            TagCounts page = evaluator.countTags(everyone, "", fromTag, Integer.MAX_VALUE);
            count += Arrays.stream(page.counts()).sum();
            fromTag = page.nextTag();
        } while (fromTag != null);
        nanos.add(System.nanoTime() - start);
        return count;
    }

    private static Plan compile(Query query) {
        return Plan.compile(ExpressionParser.parse(query.toExpression()));
    }

    private static double divide(LongAdder dividend, LongAdder divisor) {
        return dividend.doubleValue() / divisor.doubleValue();
    }
}
