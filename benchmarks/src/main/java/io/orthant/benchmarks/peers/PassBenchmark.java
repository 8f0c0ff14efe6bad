package io.orthant.benchmarks.peers;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.CountOptions;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.storage.RangeVersion;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Measures the CPU time of new counts as a node's workers run them: on many threads at once, in shared passes, and with stored sets. It
 * checks the first count of each pass against a single count without stored sets.
 *
 * @param queries returns a new query of the workload's mix
 */
record PassBenchmark(OrthantEngine orthant, Supplier<PeerQuery> queries, int roundCount) {
    private static final int MIN_COUNTS_PER_THREAD = 128;

    private record Result(long cpuNanos, long[] firstCounts) {}

    void printTable(PrintWriter output, List<Integer> threadCounts, List<Integer> passSizes) {
        output.print("| CPU milliseconds per count, in passes of |");
        passSizes.forEach(passSize -> output.printf(" %d |", passSize));
        output.printf("%n%s|%n", "|---".repeat(passSizes.size() + 1));
        try (StoredSets storedSets = new StoredSets(orthant.getHeap())) {
            CountOptions options = new CountOptions(0, 1, storedSets);
            for (int threadCount : threadCounts) {
                // This warms up the code and the stored sets.
                passSizes.forEach(passSize -> measureMillis(threadCount, passSize, options));
                output.printf("| %d threads |", threadCount);
                for (int passSize : passSizes) {
                    output.printf(
                            " %.3g |",
                            Comparison.computeMedian(roundCount, _ -> measureMillis(threadCount, passSize, options)));
                }
                output.println();
            }
        }
        output.println();
    }

    private double measureMillis(int threadCount, int passSize, CountOptions options) {
        int passCount = Math.ceilDiv(MIN_COUNTS_PER_THREAD, passSize);
        List<List<List<Plan>>> passesByThread = Stream.generate(queries)
                .limit((long) threadCount * passCount * passSize)
                .map(query -> Plan.compile(ExpressionParser.parse(query.expression())))
                .gather(Gatherers.windowFixed(passSize))
                .gather(Gatherers.windowFixed(passCount))
                .toList();
        List<RangeVersion> versions = orthant.getVersions();
        List<Result> results = IntStream.range(0, threadCount)
                .mapToObj(thread -> CompletableFuture.supplyAsync(
                        () -> runPasses(passesByThread.get(thread), thread * versions.size() / threadCount, options),
                        Thread.ofPlatform()::start))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        IntStream.range(0, threadCount).parallel().forEach(thread -> {
            List<Plan> firstPlans =
                    passesByThread.get(thread).stream().map(List::getFirst).toList();
            long[] expected = countRanges(firstPlans, 0, CountOptions.DEFAULT);
            if (!Arrays.equals(results.get(thread).firstCounts, expected)) {
                throw new IllegalStateException("counts in passes of " + passSize + " differ from those without reuse");
            }
        });
        return (double) results.stream().mapToLong(Result::cpuNanos).sum() / 1e6 / threadCount / passCount / passSize;
    }

    private Result runPasses(List<List<Plan>> passes, int firstRange, CountOptions options) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long[] firstCounts = passes.stream()
                .mapToLong(pass -> countRanges(pass, firstRange, options)[0])
                .toArray();
        return new Result(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos, firstCounts);
    }

    /** The threads start at different ranges, so that they do not load tags for each other. */
    private long[] countRanges(List<Plan> plans, int firstRange, CountOptions options) {
        List<RangeVersion> versions = orthant.getVersions();
        long[] counts = new long[plans.size()];
        for (int offset = 0; offset < versions.size(); offset++) {
            RangeVersion version = versions.get((firstRange + offset) % versions.size());
            long[] partialCounts = Evaluator.startCounts(plans, version, IdInterval.ALL, options)
                    .finish();
            Arrays.setAll(counts, index -> counts[index] + partialCounts[index]);
        }
        return counts;
    }
}
