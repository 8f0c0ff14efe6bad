package io.orthant.benchmarks.values;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs each query on all engines in turn, and fails unless their results are equal. */
@Command(name = "values", description = "Measure comparisons, sums and updates of values on one thread.")
public final class ValueBenchmark implements Callable<Integer> {
    private static final int DAY_COUNT = 30;
    private static final long WARM_UP_NANOS = 2_000_000_000;

    enum Workload {
        AGE,
        SPEND,
        DAILY_VISITS,
        DAILY_SPEND,
        UPDATES,
        CROSSTAB
    }

    enum Peer {
        ROARING,
        DUCKDB,
        NONE
    }

    @Option(names = "--users", description = "Default: ${DEFAULT-VALUE}.")
    int userCount = 1 << 25;

    @Option(names = "--workloads", split = ",", description = "Default: ${COMPLETION-CANDIDATES}.")
    List<Workload> workloads = List.of(Workload.values());

    @Option(names = "--peers", split = ",", description = "Any of ${COMPLETION-CANDIDATES}. Default: both engines.")
    List<Peer> peers = List.of(Peer.ROARING, Peer.DUCKDB);

    @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
    int roundCount = 5;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    int seed = 1;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Print this help.")
    boolean showsHelp;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new ValueBenchmark())
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments));
    }

    @Override
    public Integer call() throws SQLException {
        for (Workload workload : workloads) {
            switch (workload) {
                case AGE -> measureColumns(workload, 1, 95, 18, 73, 0, 35);
                case SPEND -> measureColumns(workload, 1, 20, 1, 500_000, 2, 20_001);
                case DAILY_VISITS -> measureColumns(workload, DAY_COUNT, 20, 1, 7, 0, 15);
                case DAILY_SPEND -> measureColumns(workload, DAY_COUNT, 2, 1, 30_000, 2, 20_001);
                case CROSSTAB -> CrosstabCost.measureCrosstab(userCount, seed, roundCount);
                case UPDATES -> {
                    UpdateCosts costs = new UpdateCosts(seed, roundCount);
                    costs.measureValues(95, 100, 0);
                    costs.measureValues(50, 500_000, 2);
                    costs.measureValues(20, 7, 0);
                    costs.measureValues(20, 500_000, 2);
                    costs.measureValues(2, 30_000, 2);
                    costs.measureValues(1, 30_000, 2);
                    List.of(2, 50, 1_000, 30_000).forEach(costs::measureAssignments);
                }
            }
        }
        return 0;
    }

    private void measureColumns(
            Workload workload, int columnCount, int percent, int lowest, int span, int scale, long threshold)
            throws SQLException {
        int salt = seed * 100;
        ValueEngine.Data data = new ValueEngine.Data(
                userCount,
                new Column("audience", salt, 50, 1, 1, 0),
                IntStream.rangeClosed(1, columnCount)
                        .mapToObj(day -> new Column("day:" + day, salt + day, percent, lowest, span, scale))
                        .toList());
        OrthantValues orthant = new OrthantValues(data);
        List<ValueEngine> engines = new ArrayList<>(List.of(orthant));
        try (MemoryRead read = new MemoryRead(userCount)) {
            if (peers.contains(Peer.ROARING)) {
                engines.add(new RoaringValues(data));
            }
            if (peers.contains(Peer.DUCKDB)) {
                engines.add(new DuckDbValues(data));
            }
            System.out.printf(Locale.ROOT, "%s: %.2f bytes per value%n", workload, orthant.computeBytesPerValue());
            measureQuery("count of at least " + threshold, read, engines, engine -> engine.prepareCounts(threshold));
            if (columnCount == 1) {
                measureQuery("sum over half of the users", read, engines, ValueEngine::prepareSums);
            }
        } finally {
            engines.forEach(ValueEngine::close);
        }
    }

    private void measureQuery(
            String label,
            MemoryRead read,
            List<ValueEngine> engines,
            Function<ValueEngine, Map<String, LongSupplier>> prepareQueries) {
        Map<String, LongSupplier> queries = new LinkedHashMap<>();
        engines.forEach(engine -> queries.putAll(new TreeMap<>(prepareQueries.apply(engine))));
        long expected = queries.values().iterator().next().getAsLong();
        Map<String, Timings> timings = new LinkedHashMap<>();
        for (int round = -1; round < roundCount; round++) {
            for (Map.Entry<String, LongSupplier> query : queries.entrySet()) {
                long startNanos = System.nanoTime();
                do {
                    long result = query.getValue().getAsLong();
                    if (result != expected) {
                        throw new IllegalStateException(
                                query.getKey() + " returned " + result + " instead of " + expected);
                    }
                } while (round < 0 && System.nanoTime() - startNanos < WARM_UP_NANOS);
                if (round >= 0) {
                    timings.computeIfAbsent(query.getKey(), _ -> new Timings())
                            .addSample((double) (System.nanoTime() - startNanos) / 1e6);
                }
            }
            double readMillis = read.measureMillis();
            if (round >= 0) {
                timings.computeIfAbsent("Reading a byte per user", _ -> new Timings())
                        .addSample(readMillis);
            }
        }
        System.out.println("The " + label + " is " + expected + "; ms");
        timings.forEach((name, samples) ->
                samples.printRow(name, timings.values().iterator().next()));
    }
}
