package io.orthant.benchmarks.peers;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Times the strategies of every engine on the same queries, round by round, and checks that all counts are equal. */
final class Comparison {
    /**
     * A strategy that takes this many times as long as its engine's best for a kind of query is left out of that kind from the
     * next round on. The first round also compiles the code, so the margin is wide.
     */
    private static final double MAX_SLOWDOWN = 2;

    /** The optimizing compiler starts on a method without a loop at 15,000 calls. */
    private static final int WARM_UP_CALLS = 30_000;

    private static final long MAX_WARM_UP_NANOS = 5_000_000_000L;

    private record Case(int kindIndex, PeerQuery query) {}

    private final List<QueryKind> kinds;
    private final List<Case> cases = new ArrayList<>();
    private final Map<String, Long> expectedCounts = new HashMap<>();
    /** Per engine: for each round, including the warm-up, per strategy the mean milliseconds of each kind. */
    private final Map<String, List<Map<String, double[]>>> timings = new LinkedHashMap<>();

    /** The queries are shuffled, so that consecutive ones do not favor the same tags. */
    Comparison(List<QueryKind> kinds) {
        this.kinds = kinds;
        for (int index = 0; index < kinds.size(); index++) {
            for (PeerQuery query : kinds.get(index).queries()) {
                cases.add(new Case(index, query));
            }
        }
        Collections.shuffle(cases, new SplittableRandom(1));
    }

    IntStream streamTags() {
        return cases.stream().flatMapToInt(testCase -> testCase.query.streamTags());
    }

    void runRound(Engine engine) {
        List<Map<String, double[]>> rounds = timings.computeIfAbsent(engine.getName(), _ -> new ArrayList<>());
        Map<String, double[]> round = new TreeMap<>();
        new TreeMap<>(engine.getStrategies()).forEach((name, strategy) -> {
            double[] millis = new double[kinds.size()];
            Arrays.setAll(millis, kind -> isCandidate(rounds, name, kind) ? 0 : Double.POSITIVE_INFINITY);
            for (Case testCase : cases) {
                if (Double.isFinite(millis[testCase.kindIndex])) {
                    long start = System.nanoTime();
                    long count = strategy.applyAsLong(testCase.query);
                    millis[testCase.kindIndex] += (double) (System.nanoTime() - start)
                            / 1e6
                            / kinds.get(testCase.kindIndex).queries().size();
                    if (engine.returnsCounts()) {
                        checkCount(engine.getName() + " (" + name + ")", testCase.query, count);
                    }
                }
            }
            round.put(name, millis);
        });
        rounds.add(round);
    }

    /**
     * Repeats the kind of query that {@code engine} has answered fastest in its last round. The rounds call the code around its loops too seldom
     * for the JIT, whose interpreter would then decide the time of a short query.
     */
    void warmUpCallers(Engine engine) {
        Map<String, double[]> round = getRound(engine.getName(), 0);
        int kind = Collections.min(
                IntStream.range(0, kinds.size()).boxed().toList(),
                Comparator.comparingDouble(index -> findBestMillis(round, index)));
        List<PeerQuery> queries = kinds.get(kind).queries();
        List<ToLongFunction<PeerQuery>> strategies =
                List.copyOf(engine.getStrategies().values());
        long endNanos = System.nanoTime() + MAX_WARM_UP_NANOS;
        for (int call = 0; call < WARM_UP_CALLS && System.nanoTime() - endNanos < 0; call++) {
            PeerQuery query = queries.get(call / strategies.size() % queries.size());
            long count = strategies.get(call % strategies.size()).applyAsLong(query);
            if (engine.returnsCounts()) {
                checkCount(engine.getName(), query, count);
            }
        }
    }

    /** Compares {@code count} with the first result of that query. */
    synchronized void checkCount(String source, PeerQuery query, long count) {
        long expected = expectedCounts.computeIfAbsent(query.expression(), _ -> count);
        if (count != expected) {
            throw new IllegalStateException(
                    source + " counted " + count + " instead of " + expected + " for " + query.expression());
        }
    }

    /**
     * Prints a Markdown table with the medians of the last {@code roundCount} rounds. Each peer's time is followed by its ratio to
     * the first engine's.
     */
    void printTable(PrintWriter output, String mixName, int roundCount) {
        output.println("| Milliseconds per query | " + String.join(" | ", timings.keySet()) + " |");
        output.println("|---".repeat(timings.size() + 1) + "|");
        IntStream.range(0, kinds.size())
                .forEach(kind -> printRow(
                        output,
                        kinds.get(kind).name(),
                        engine -> computeMedian(roundCount, age -> findBestMillis(getRound(engine, age), kind))));
        printRow(output, mixName, engine -> computeMedian(roundCount, age -> computeMixMillis(engine, age)));
        IntStream.rangeClosed(1, roundCount)
                .forEach(round -> printRow(
                        output, mixName + ", round " + round, engine -> computeMixMillis(engine, roundCount - round)));
    }

    /** Prints the fastest strategy in the last round of each engine that has several. */
    void printStrategies(PrintWriter output) {
        List<String> engines = timings.keySet().stream()
                .filter(engine -> getRound(engine, 0).size() > 1)
                .toList();
        if (engines.isEmpty()) {
            return;
        }
        output.println("| Fastest strategy | " + String.join(" | ", engines) + " |");
        output.println("|---".repeat(engines.size() + 1) + "|");
        IntStream.range(0, kinds.size()).forEach(kind -> {
            List<String> names = engines.stream()
                    .map(engine -> Collections.min(
                                    getRound(engine, 0).entrySet(),
                                    Comparator.comparingDouble(entry -> entry.getValue()[kind]))
                            .getKey())
                    .toList();
            output.println("| " + kinds.get(kind).name() + " | " + String.join(" | ", names) + " |");
        });
        output.println();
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

    private double computeMixMillis(String engine, int age) {
        return IntStream.range(0, kinds.size())
                .mapToDouble(kind -> kinds.get(kind).mixShare() * findBestMillis(getRound(engine, age), kind))
                .sum();
    }

    /** The last round has age 0. */
    private Map<String, double[]> getRound(String engine, int age) {
        return Objects.requireNonNull(timings.get(engine)).reversed().get(age);
    }

    private static boolean isCandidate(List<Map<String, double[]>> rounds, String strategy, int kind) {
        return rounds.isEmpty()
                || Objects.requireNonNull(rounds.getLast().get(strategy))[kind]
                        <= MAX_SLOWDOWN * findBestMillis(rounds.getLast(), kind);
    }

    private static double findBestMillis(Map<String, double[]> round, int kind) {
        return round.values().stream().mapToDouble(millis -> millis[kind]).min().orElseThrow();
    }
}
