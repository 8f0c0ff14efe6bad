package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.UpdatePairs;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.TagCounts;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCache;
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
import java.util.stream.Gatherers;
import java.util.stream.LongStream;

/**
 * The product's storage and evaluator, holding all tags, with the updates pending in delta files and on the heap.
 *
 * <p>Between queries it applies the same updates again. That changes no member, so its counts stay comparable, but it
 * outdates the cached tags and causes checkpoints as new updates do.
 */
final class OrthantEngine implements Engine {
    /** The reference workload has ten counts per update request, and each of three replicas may serve a third. */
    private static final int QUERIES_PER_REQUEST = 3;

    private final TagCache cache;
    private final ThreadLocal<Evaluator> evaluators;
    private final List<UpdatePairs> updates;
    private final StoredRange.Totals totals = new StoredRange.Totals();
    private final List<StoredRange> ranges;
    private final List<RangeStore> stores;
    private final long pairCount;
    private final long breakdownNanos;
    private int queryCount;

    OrthantEngine(TagSource source, int rangeBits, long cacheBytesPerRange, Path directory) throws IOException {
        Files.createDirectories(directory);
        long rangeCount = Math.ceilDiv((long) source.chunkCount() << Dataset.CHUNK_BITS, 1L << rangeBits);
        cache = new TagCache(rangeCount * cacheBytesPerRange);
        evaluators = ThreadLocal.withInitial(() -> new Evaluator(cache));
        updates = source.updates();
        ranges = LongStream.range(0, rangeCount)
                .parallel()
                .mapToObj(index -> new IdInterval(index << rangeBits, ((index + 1) << rangeBits) - 1))
                .map(interval -> createRange(source, interval, directory))
                .toList();
        stores = ranges.stream().map(StoredRange::getStore).toList();
        Evaluator.warmUp();
        LongAdder nanos = new LongAdder();
        pairCount = stores.parallelStream()
                .mapToLong(store -> countPairs(store.getVersion(), nanos))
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
        return Map.of("fused", this::count);
    }

    /** Otherwise the repetition would get even the rarest tags cached. */
    @Override
    public void prepareRound() {
        cache.resetReadCounts();
    }

    @Override
    public void prepareQuery() {
        ranges.forEach(range -> replayUpdates(range, queryCount));
        queryCount++;
    }

    /** Fills the tag cache by running {@code queries} and the updates between them, on all ranges in parallel. */
    void warmUpCache(List<Query> queries) {
        List<Plan> plans = queries.stream().map(OrthantEngine::compile).toList();
        for (List<Plan> window :
                plans.stream().gather(Gatherers.windowFixed(1000)).toList()) {
            ranges.parallelStream().forEach(range -> {
                for (int index = 0; index < window.size(); index++) {
                    replayUpdates(range, queryCount + index);
                    evaluators.get().count(window.get(index), range.getStore().getVersion(), IdInterval.ALL);
                }
            });
            queryCount += window.size();
        }
    }

    long count(Query query) {
        Plan plan = compile(query);
        Evaluator evaluator = evaluators.get();
        long count = 0;
        for (RangeStore store : stores) {
            count += evaluator.count(plan, store.getVersion(), IdInterval.ALL);
        }
        return count;
    }

    @Override
    public double getBytesPerPair() {
        return (double) stores.stream().mapToLong(RangeStore::getStoredBytes).sum() / (double) pairCount;
    }

    /** Counts the queries in one shared pass over each range, on the calling thread. */
    long[] countAll(List<Query> queries) {
        List<Plan> plans = queries.stream().map(OrthantEngine::compile).toList();
        long[] counts = new long[plans.size()];
        for (RangeStore store : stores) {
            long[] partialCounts = evaluators.get().countAll(plans, store.getVersion(), IdInterval.ALL);
            Arrays.setAll(counts, index -> counts[index] + partialCounts[index]);
        }
        return counts;
    }

    /** Returns the stored bytes of the query's tags, which a dense query has to read. */
    long getOperandBytes(Query query) {
        return Arrays.stream(query.listRanks())
                .mapToObj(Dataset::getTagName)
                .mapToLong(tag -> stores.stream()
                        .mapToLong(store -> store.getVersion().computeTagBytes(tag))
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
                "%,d pairs in %d ranges: base files %.1f MB (%.2f bytes per pair), delta files %.1f MB, heap %.1f MB, tag cache %.1f MB%n",
                pairCount,
                stores.size(),
                (double) baseBytes / 1e6,
                (double) baseBytes / (double) pairCount,
                (double) (storedBytes - baseBytes - heapBytes) / 1e6,
                (double) heapBytes / 1e6,
                (double) cache.getAllocatedBytes() / 1e6);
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

    private void replayUpdates(StoredRange range, int queryIndex) {
        if (queryIndex % QUERIES_PER_REQUEST == 0 && !updates.isEmpty()) {
            range.applyUpdates(List.of(updates.get(queryIndex / QUERIES_PER_REQUEST % updates.size())));
        }
    }

    private StoredRange createRange(TagSource source, IdInterval interval, Path directory) {
        try {
            StoredRange range = new StoredRange(source, interval, directory, totals);
            range.applyUpdates(source.updates());
            return range;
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
