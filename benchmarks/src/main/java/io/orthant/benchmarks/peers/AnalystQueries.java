package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Dataset;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Audience;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.storage.RangeVersion;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Times the questions of analysts that the reference mix lacks. The tags of ranks 101 to 130 stand for 30 daily tags. */
record AnalystQueries(PrintWriter output, List<RangeVersion> versions, int roundCount) {
    private static final String DAYS = String.join(", ", listTags(101, 130));
    private static final String SPARSE_DAYS = String.join(", ", listTags(2_001, 2_030));
    private static final String DEMOGRAPHICS = " AND t1 AND (t21 OR t22) AND NOT t51";

    void printTable() {
        output.printf("%n| Query | Milliseconds | Result |%n|---|---|---|%n");
        printCount("Any of 30 days, with demographics", "ANY(" + DAYS + ")" + DEMOGRAPHICS);
        printCount("The same with TO", "ANY(t101 TO t130)" + DEMOGRAPHICS);
        printCount("10% of that with SAMPLE", "ANY(t101 TO t130) AND SAMPLE(0, 10, salt)" + DEMOGRAPHICS);
        printCount("At least 3 of 30 days, with demographics", "AT_LEAST(3, " + DAYS + ")" + DEMOGRAPHICS);
        printCount("Any of 30 sparse days, with demographics", "ANY(" + SPARSE_DAYS + ")" + DEMOGRAPHICS);
        printCount("At least 3 of those", "AT_LEAST(3, " + SPARSE_DAYS + ")" + DEMOGRAPHICS);
        printCount("Any of 1,000 listed tags", "ANY(" + String.join(", ", listTags(1_001, 2_000)) + ")");
        printCount("At least 50 of all tags", "AT_LEAST(50, t*)");
        List<Plan> plans = listTags(1, 16).stream().map(AnalystQueries::compile).toList();
        printRow(
                "Overlaps of 16 tags",
                version ->
                        Evaluator.startOverlaps(plans, version, IdInterval.ALL).finish()[0][1]);
        printRow("Breakdown of t1 by all tags", version -> sumBreakdown("t1", version));
    }

    static long sumBreakdown(String expression, RangeVersion version) {
        Audience audience = Evaluator.startAudience(compile(expression), version, IdInterval.ALL)
                .finish();
        int[] tagIds = version.streamTagIds("", null).toArray();
        return Arrays.stream(Evaluator.startTagCounts(audience, tagIds, Integer.MAX_VALUE, 0)
                        .finish())
                .sum();
    }

    private void printCount(String label, String expression) {
        List<Plan> plans = List.of(compile(expression));
        printRow(
                label,
                version -> Evaluator.startCounts(plans, version, IdInterval.ALL).finish()[0]);
    }

    private void printRow(String label, ToLongFunction<RangeVersion> query) {
        long[] result = {0};
        double millis = Comparison.computeMedian(roundCount, _ -> {
            long start = System.nanoTime();
            result[0] = versions.stream().mapToLong(query).sum();
            return (double) (System.nanoTime() - start) / 1e6;
        });
        output.printf("| %s | %.1f | %d |%n", label, millis, result[0]);
    }

    private static List<String> listTags(int firstRank, int lastRank) {
        return IntStream.rangeClosed(firstRank, lastRank)
                .mapToObj(Dataset::getTagName)
                .toList();
    }

    private static Plan compile(String expression) {
        return Plan.compile(ExpressionParser.parse(expression));
    }
}
