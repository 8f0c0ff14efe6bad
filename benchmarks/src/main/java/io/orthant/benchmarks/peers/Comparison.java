package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.benchmarks.workload.QueryGenerator.Shape;
import io.orthant.benchmarks.workload.QueryGenerator.TagDistribution;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Times every strategy of every engine on the same queries, round by round, and checks that all counts are equal. */
final class Comparison {
    record Case(TagDistribution distribution, Shape shape, Query query) {}

    /** The shares of the reference mix, in the order of {@link TagDistribution}. */
    private static final double[] MIX_WEIGHTS = {0.8, 0.1, 0.1};

    private final List<Case> cases;
    private final Map<Query, Long> expectedCounts = new HashMap<>();
    /** Per engine and strategy: for each round, the milliseconds of each case. */
    private final Map<String, Map<String, List<double[]>>> timings = new LinkedHashMap<>();

    /** The cases are shuffled, so that consecutive queries do not favor the same tags. */
    Comparison(QueryGenerator generator, int queriesPerKind) {
        cases = new ArrayList<>();
        for (TagDistribution distribution : TagDistribution.values()) {
            for (Shape shape : Shape.values()) {
                for (int index = 0; index < queriesPerKind; index++) {
                    cases.add(
                            new Case(distribution, shape, generator.generateQuery(cases.size(), shape, distribution)));
                }
            }
        }
        Collections.shuffle(cases, new SplittableRandom(1));
    }

    List<Case> getCases() {
        return cases;
    }

    void runRound(Engine engine, boolean isRecorded) {
        engine.getStrategies().forEach((name, strategy) -> {
            double[] millis = new double[cases.size()];
            for (int index = 0; index < millis.length; index++) {
                Query query = cases.get(index).query();
                long start = System.nanoTime();
                long count = strategy.applyAsLong(query);
                millis[index] = (double) (System.nanoTime() - start) / 1e6;
                if (engine.returnsCounts()) {
                    checkCount(engine.getName() + " (" + name + ")", query, count);
                }
            }
            if (isRecorded) {
                timings.computeIfAbsent(engine.getName(), _ -> new TreeMap<>())
                        .computeIfAbsent(name, _ -> new ArrayList<>())
                        .add(millis);
            }
        });
    }

    /** Compares {@code count} with the first result of that query. */
    synchronized void checkCount(String source, Query query, long count) {
        long expected = expectedCounts.computeIfAbsent(query, _ -> count);
        if (count != expected) {
            throw new IllegalStateException(
                    source + " counted " + count + " instead of " + expected + " for " + query.toExpression());
        }
    }

    /** Returns the mean milliseconds of one distribution in one round. */
    private double getMillis(String engine, TagDistribution distribution, int round) {
        return Arrays.stream(Shape.values())
                .mapToDouble(shape -> getMillis(engine, distribution, shape, round))
                .average()
                .orElseThrow();
    }

    /** Prints a Markdown table of median rounds; each peer's time is followed by its ratio to the first engine's. */
    void printTable(PrintWriter output, int roundCount) {
        output.println("| Milliseconds per query | " + String.join(" | ", timings.keySet()) + " |");
        output.println("|---".repeat(timings.size() + 1) + "|");
        for (TagDistribution distribution : TagDistribution.values()) {
            for (Shape shape : Shape.values()) {
                printRow(
                        output,
                        distribution + " " + shape,
                        engine -> computeMedian(roundCount, round -> getMillis(engine, distribution, shape, round)));
            }
            printRow(
                    output,
                    distribution + " mean",
                    engine -> computeMedian(roundCount, round -> getMillis(engine, distribution, round)));
        }
        printRow(output, "Reference mix", engine -> computeMedian(roundCount, round -> getMixMillis(engine, round)));
        IntStream.range(0, roundCount)
                .forEach(round ->
                        printRow(output, "Reference mix, round " + (round + 1), engine -> getMixMillis(engine, round)));
    }

    static double computeMedian(int count, IntToDoubleFunction values) {
        return IntStream.range(0, count).mapToDouble(values).sorted().toArray()[count / 2];
    }

    private void printRow(PrintWriter output, String label, ToDoubleFunction<String> getMillis) {
        double[] millis = timings.keySet().stream().mapToDouble(getMillis).toArray();
        output.printf("| %s | %.3g |", label, millis[0]);
        for (int index = 1; index < millis.length; index++) {
            output.printf(" %.3g (%.1fx) |", millis[index], millis[index] / millis[0]);
        }
        output.println();
    }

    private double getMixMillis(String engine, int round) {
        return Arrays.stream(TagDistribution.values())
                .mapToDouble(
                        distribution -> MIX_WEIGHTS[distribution.ordinal()] * getMillis(engine, distribution, round))
                .sum();
    }

    /** Returns the mean of the engine's fastest strategy for this kind of query. */
    private double getMillis(String engine, TagDistribution distribution, Shape shape, int round) {
        return Objects.requireNonNull(timings.get(engine)).values().stream()
                .mapToDouble(rounds -> IntStream.range(0, cases.size())
                        .filter(index -> cases.get(index).distribution() == distribution
                                && cases.get(index).shape() == shape)
                        .mapToDouble(index -> rounds.get(round)[index])
                        .average()
                        .orElseThrow())
                .min()
                .orElseThrow();
    }
}
