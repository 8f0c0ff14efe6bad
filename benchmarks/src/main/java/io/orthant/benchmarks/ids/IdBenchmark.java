package io.orthant.benchmarks.ids;

import io.orthant.benchmarks.check.Answer;
import io.orthant.benchmarks.check.AnswerChecker;
import io.orthant.benchmarks.check.CheckResult;
import io.orthant.benchmarks.check.RequestTimes;
import io.orthant.benchmarks.workload.DataGenerator;
import io.orthant.benchmarks.workload.Dataset;
import io.orthant.benchmarks.workload.IdKind;
import io.orthant.benchmarks.workload.Profile;
import io.orthant.benchmarks.workload.Query;
import io.orthant.benchmarks.workload.QueryGenerator;
import io.orthant.benchmarks.workload.UpdateGenerator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.UpdateBatch;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the reference workload on one thread under every kind of ID in turn, and checks every count. */
@Command(name = "ids", description = "Compare dense, Snowflake, hashed and string IDs in storage and evaluation.")
public final class IdBenchmark implements Callable<Integer> {
    private static final int WARM_UP_ROUND_COUNT = 3;
    private static final int REQUESTS_PER_ROUND = 200;
    private static final int QUERIES_PER_ROUND = 400;

    @Option(names = "--users", description = "Default: ${DEFAULT-VALUE}.")
    long userCount = 1 << 24;

    @Option(names = "--rounds", description = "The measured rounds (default: ${DEFAULT-VALUE}).")
    int roundCount = 5;

    @Option(names = "--seed", description = "Default: ${DEFAULT-VALUE}.")
    long seed = 1;

    private final Map<IdKind, LoadedRanges> storesByIdKind = new EnumMap<>(IdKind.class);
    private final Map<String, Map<IdKind, List<Double>>> valuesByMetric = new TreeMap<>();

    /** For the checker, round {@code r} applies its updates at time {@code 2 r} and counts at time {@code 2 r + 1}. */
    private final List<RequestTimes> requestTimes = new ArrayList<>();

    private final List<Answer> answers = new ArrayList<>();

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new IdBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() {
        Dataset reference = Profile.LOCAL.createDataset(seed);
        DataGenerator data =
                new DataGenerator(new Dataset(seed, userCount, reference.tagCount(), reference.densityFactor()));
        for (IdKind idKind : IdKind.values()) {
            LoadedRanges stores = new LoadedRanges(data, idKind);
            storesByIdKind.put(idKind, stores);
            recordValue("resident bytes per user", idKind, (double) stores.getResidentBytes() / userCount);
        }
        for (int round = 0; round < WARM_UP_ROUND_COUNT + roundCount; round++) {
            for (IdKind idKind : IdKind.values()) {
                Map<String, Double> values =
                        measureRound(data, Objects.requireNonNull(storesByIdKind.get(idKind)), round);
                if (round >= WARM_UP_ROUND_COUNT) {
                    values.forEach((metric, value) -> recordValue(metric, idKind, value));
                }
            }
            for (int index = 0; index < REQUESTS_PER_ROUND; index++) {
                requestTimes.add(new RequestTimes(requestTimes.size(), 2L * round, 2L * round));
            }
        }
        printValues();
        CheckResult result = storesByIdKind.values().stream()
                .map(stores -> checkAnswers(data, stores))
                .reduce(CheckResult.EMPTY, CheckResult::merge);
        storesByIdKind.values().forEach(LoadedRanges::close);
        System.out.println(result);
        return result.wrongCount() == 0 ? 0 : 1;
    }

    private Map<String, Double> measureRound(DataGenerator data, LoadedRanges stores, long round) {
        List<@Nullable UpdateBatch[]> requests = LongStream.range(
                        round * REQUESTS_PER_ROUND, (round + 1) * REQUESTS_PER_ROUND)
                .mapToObj(new UpdateGenerator(data)::generateRequest)
                .map(stores::encodeRequest)
                .toList();
        double updateNanos = measureCpuNanos(() -> requests.forEach(stores::applyParts));

        List<Query> queries = LongStream.range(round * QUERIES_PER_ROUND, (round + 1) * QUERIES_PER_ROUND)
                .mapToObj(new QueryGenerator(seed, data.getDataset().tagCount())::generateQuery)
                .toList();
        long time = 2 * round + 1;
        double countNanos = measureCpuNanos(() -> queries.forEach(
                query -> answers.add(new Answer(query, time, time, stores.countUsers(compileQuery(query))))));
        Query exported = Query.ofTag(1);
        double exportNanos = measureCpuNanos(
                () -> answers.add(new Answer(exported, time, time, stores.selectUsers(compileQuery(exported)))));
        return Map.of(
                "update, ns per pair", updateNanos / REQUESTS_PER_ROUND / UpdateGenerator.PAIRS_PER_REQUEST,
                "count, microseconds", countNanos / QUERIES_PER_ROUND / 1e3,
                "export, ns per ID", exportNanos / answers.getLast().count(),
                "dictionary bytes per user", (double) stores.getDictionaryBytes() / userCount);
    }

    /** Checks the final size of every tag of {@code stores}, and the answers that no earlier call has checked. */
    private CheckResult checkAnswers(DataGenerator data, LoadedRanges stores) {
        Map<Integer, Long> tagSizes = IntStream.rangeClosed(1, data.getDataset().tagCount())
                .boxed()
                .collect(Collectors.toMap(rank -> rank, rank -> stores.countUsers(compileQuery(Query.ofTag(rank)))));
        CheckResult result = new AnswerChecker(data, requestTimes).checkAnswers(answers, tagSizes);
        answers.clear();
        return result;
    }

    private void recordValue(String metric, IdKind idKind, double value) {
        valuesByMetric
                .computeIfAbsent(metric, _ -> new EnumMap<>(IdKind.class))
                .computeIfAbsent(idKind, _ -> new ArrayList<>())
                .add(value);
    }

    private void printValues() {
        System.out.println("median (minimum to maximum) for " + storesByIdKind.keySet());
        valuesByMetric.forEach((metric, valuesByIdKind) -> System.out.println(valuesByIdKind.values().stream()
                .map(values -> values.stream().sorted().toList())
                .map(values -> "%.1f (%.1f to %.1f)"
                        .formatted(values.get(values.size() / 2), values.getFirst(), values.getLast()))
                .collect(Collectors.joining(" | ", metric + " | ", ""))));
    }

    private static Plan compileQuery(Query query) {
        return Plan.compile(ExpressionParser.parse(query.toExpression()));
    }

    private static double measureCpuNanos(Runnable task) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos);
    }
}
