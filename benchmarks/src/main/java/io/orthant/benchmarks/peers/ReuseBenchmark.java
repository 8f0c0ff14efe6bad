package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.analyst.AnalystUpdates;
import io.orthant.benchmarks.analyst.AudienceGenerator;
import io.orthant.benchmarks.analyst.AudienceKey;
import io.orthant.benchmarks.analyst.DayHistory;
import io.orthant.benchmarks.analyst.Population;
import io.orthant.benchmarks.result.LoadSettings;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.CountOptions;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.StoredSets;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeVersion;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.Gatherers;

/**
 * Times the analyst mix on one thread with each kind of reuse, while the updates continue. The variants answer the same counts in turn, and
 * must agree.
 */
final class ReuseBenchmark {
    private static final int[] PASS_SIZES = {1, 32, 128};

    /** The counts between two update requests, and in one turn of a variant. */
    private static final int BATCH_SIZE = 128;

    private static final double REPEAT_SECONDS = 6.5;
    private static final int UNTIMED_REPEAT_COUNT = 4;

    private final OrthantEngine orthant;
    private final Population population;
    private final AnalystUpdates updates;
    private final int batchCount;
    private final SplittableRandom seeds;
    private long nextRequestIndex;

    ReuseBenchmark(OrthantEngine orthant, Dataset dataset, long nextRequestIndex, int countCount) {
        this.orthant = orthant;
        this.nextRequestIndex = nextRequestIndex;
        population = new Population(dataset);
        updates = new AnalystUpdates(population);
        batchCount = Math.ceilDiv(countCount, BATCH_SIZE);
        seeds = new SplittableRandom(~dataset.seed());
    }

    void printTable(PrintWriter output) {
        output.printf("| CPU milliseconds per count | Without stored sets | With |%n|---|---|---|%n");
        try (StoredSets storedSets = new StoredSets(orthant.getHeap())) {
            List<CountOptions> variants = List.of(CountOptions.DEFAULT, new CountOptions(0, 1, storedSets));
            // This warms up the code and the stored sets.
            timeNewCounts(variants, PASS_SIZES[1]);
            for (int passSize : PASS_SIZES) {
                printRow(output, "New, in passes of " + passSize, timeNewCounts(variants, passSize));
            }
            printRow(output, "Repeated after " + REPEAT_SECONDS + " s", timeRepeatedCounts(variants));
            output.printf(
                    "%nThe stored sets take %,d bytes, beside %,d of tags.%n",
                    storedSets.getByteCount(), orthant.getHeap().getUsedBytes());
        }
    }

    private static void printRow(PrintWriter output, String label, double[] nanos) {
        output.printf("| %s | %.3g | %.3g |%n", label, nanos[0] / 1e6, nanos[1] / 1e6);
    }

    private double[] timeNewCounts(List<CountOptions> variants, int passSize) {
        double[] nanos = new double[variants.size()];
        for (int batch = 0; batch < batchCount; batch++) {
            applyRequests(1);
            List<Plan> plans = generatePlans(BATCH_SIZE);
            List<long[][]> results = new ArrayList<>();
            for (int variant = 0; variant < nanos.length; variant++) {
                long start = readCpuNanos();
                results.add(countAllRanges(plans, passSize, variants.get(variant)));
                nanos[variant] += (double) (readCpuNanos() - start) / ((long) batchCount * BATCH_SIZE);
            }
            checkCounts(results.getLast(), results.getFirst());
        }
        return nanos;
    }

    /** Includes the scans of the ranges in which a count cannot be updated. Only the last two rounds are timed. */
    private double[] timeRepeatedCounts(List<CountOptions> variants) {
        List<Plan> plans = generatePlans(batchCount * BATCH_SIZE);
        double pairCount = REPEAT_SECONDS
                * LoadSettings.createDefaults(population.getDataset()).updatesPerSecond();
        long[][] counts = countAllRanges(plans, BATCH_SIZE, variants.getLast());
        double[] nanos = new double[variants.size()];
        for (int round = -UNTIMED_REPEAT_COUNT; round < 2; round++) {
            List<EditPosition> positions = orthant.getVersions().stream()
                    .map(RangeVersion::getEditPosition)
                    .toList();
            applyRequests((int) Math.ceil(pairCount / AnalystUpdates.MEAN_PAIR_COUNT));
            long[][] expected = countAllRanges(plans, BATCH_SIZE, CountOptions.DEFAULT);
            for (int variant = 0; variant < nanos.length; variant++) {
                long[][] updated = new long[counts.length][];
                long start = readCpuNanos();
                for (int range = 0; range < counts.length; range++) {
                    RangeVersion version = orthant.getVersions().get(range);
                    updated[range] =
                            updateCounts(plans, counts[range], positions.get(range), version, variants.get(variant));
                }
                nanos[variant] += round < 0 ? 0 : (double) (readCpuNanos() - start) / (2L * plans.size());
                checkCounts(updated, expected);
            }
            counts = expected;
        }
        return nanos;
    }

    private static long[] updateCounts(
            List<Plan> plans, long[] earlierCounts, EditPosition since, RangeVersion version, CountOptions options) {
        long[] counts = earlierCounts.clone();
        List<Integer> scannedIndexes = new ArrayList<>();
        for (int index = 0; index < counts.length; index++) {
            OptionalLong change = Evaluator.computeCountChange(
                    plans.get(index), version, since, options.storedSets(), MemoryAccount.UNLIMITED);
            counts[index] += change.orElse(0);
            if (change.isEmpty()) {
                scannedIndexes.add(index);
            }
        }
        long[] scanned = countRange(scannedIndexes.stream().map(plans::get).toList(), PASS_SIZES[1], version, options);
        for (int index = 0; index < scanned.length; index++) {
            counts[scannedIndexes.get(index)] = scanned[index];
        }
        return counts;
    }

    /** Each pass visits all ranges before the next starts, so that a range's tags do not stay in the CPU caches. */
    private long[][] countAllRanges(List<Plan> plans, int passSize, CountOptions options) {
        List<RangeVersion> versions = orthant.getVersions();
        long[][] counts = new long[versions.size()][plans.size()];
        for (int from = 0; from < plans.size(); from += passSize) {
            List<Plan> pass = plans.subList(from, Math.min(plans.size(), from + passSize));
            for (int range = 0; range < counts.length; range++) {
                System.arraycopy(
                        countRange(pass, passSize, versions.get(range), options), 0, counts[range], from, pass.size());
            }
        }
        return counts;
    }

    private static long[] countRange(List<Plan> plans, int passSize, RangeVersion version, CountOptions options) {
        return plans.stream()
                .gather(Gatherers.windowFixed(passSize))
                .flatMapToLong(pass -> Arrays.stream(Evaluator.startCounts(pass, version, IdInterval.ALL, options)
                        .finish()))
                .toArray();
    }

    private static void checkCounts(long[][] counts, long[][] expected) {
        if (!Arrays.deepEquals(counts, expected)) {
            throw new IllegalStateException("counts with reuse differ from those without");
        }
    }

    private List<Plan> generatePlans(int count) {
        AudienceGenerator generator = new AudienceGenerator(population);
        return seeds.longs(count)
                .mapToObj(seed -> generator.generateAudience(new AudienceKey(seed, 0), DayHistory.LOADED.findToday()))
                .map(audience ->
                        Plan.compile(ExpressionParser.parse(audience.formatExpression(population.getCatalog()))))
                .toList();
    }

    private void applyRequests(int count) {
        for (int index = 0; index < count; index++) {
            orthant.applyRequest(updates.generateRequest(nextRequestIndex++, DayHistory.LOADED));
        }
    }

    private static long readCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
