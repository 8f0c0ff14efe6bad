package io.orthant.server.coordinator.read.report;

import static io.orthant.server.coordinator.read.protocol.ReportValues.BOUNDS_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.COUNT_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.DECIMAL_LENGTH;
import static io.orthant.server.coordinator.read.protocol.ReportValues.MATCHES_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.MAXIMUM_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.MINIMUM_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.SUM_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.SUPPRESSED_INDEX;
import static io.orthant.server.coordinator.read.protocol.ReportValues.readMillionths;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.AggregateResponse;
import io.orthant.client.api.CrosstabResponse;
import io.orthant.client.api.UserResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.placement.cluster.ClusterView;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs each report as one job, so it reads one version of each range. The contract is that of {@link QueryCoordinator}. */
public final class Reports {
    /** Each plan of a crosstab takes up to 32 KiB while a range is scanned. */
    public static final int MAX_LABEL_COUNT = 1_024;

    private static final int MAX_BOUND_COUNT = 200;
    private static final int MAX_CELL_COUNT = 100_000;

    /** The entry node holds the values of all ranges: 32 MiB. */
    private static final int MAX_TOTAL_VALUE_COUNT = 1 << 22;

    /** A lookup needs only its user's range, so it waits no longer than this for the others. */
    private static final long DAY_CHECK_TIMEOUT_MILLIS = 500;

    private final QueryCoordinator queries;
    private final ClusterView view;

    public Reports(QueryCoordinator queries, ClusterView view) {
        this.queries = queries;
        this.view = view;
    }

    /** Throws if a crosstab with {@code labels} in its two or three dimensions is too large. */
    public static int countCells(List<List<String>> labels) {
        ReadOptions.checkBounds(
                "the number of labels of all dimensions",
                labels.stream().mapToInt(List::size).sum(),
                0,
                MAX_LABEL_COUNT);
        int cellCount = labels.stream().mapToInt(List::size).reduce(1, Math::multiplyExact);
        ReadOptions.checkBounds("the number of cells", cellCount, 1, MAX_CELL_COUNT);
        return cellCount;
    }

    /** @param comparison any comparison of the quantity; {@code bounds} are in millionths */
    public CompletableFuture<AggregateResponse> computeAggregate(
            String expression, String comparison, List<Long> bounds, ReadOptions options) {
        ReadOptions.checkBounds("the number of bounds", bounds.size(), 0, MAX_BOUND_COUNT);
        for (int index = 1; index < bounds.size(); index++) {
            if (bounds.get(index) <= bounds.get(index - 1)) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST,
                        "bounds[" + index + "]: " + Decimals.format(bounds.get(index))
                                + " is not above the previous bound");
            }
        }
        CompletableFuture<Boolean> disclosesValues = options.scope().minAudienceSize() == 0
                ? CompletableFuture.completedFuture(true)
                : queries.count(selectContributors(expression, comparison), options)
                        .thenApply(contributors -> contributors.disclosedCount() != null);
        return runJob(new Computation.Aggregate(List.of(expression, comparison), bounds), CostClass.WIDE, options)
                .thenCombine(
                        disclosesValues,
                        (answer, discloses) -> createAggregate(answer, bounds.size(), options.scope(), discloses));
    }

    /**
     * @param expressions the audience, one for each label, and with {@code hasSums} any comparison of the quantity
     * @param labels those of each dimension
     */
    public CompletableFuture<CrosstabResponse> computeCrosstab(
            List<String> expressions, List<List<String>> labels, boolean hasSums, ReadOptions options) {
        List<Integer> sizes = labels.stream().map(List::size).toList();
        int cellCount = countCells(labels);
        Computation computation = new Computation.Crosstab(expressions, sizes, hasSums);
        int rangeCount = Math.max(1, view.getRoutes(options.interval()).size());
        ReadOptions.checkBounds(
                "the number of cells over " + rangeCount + " ranges",
                cellCount,
                1,
                MAX_TOTAL_VALUE_COUNT / rangeCount / (computation.getValueCount() / cellCount));
        CompletableFuture<IntPredicate> sumFilter = CompletableFuture.completedFuture(_ -> true);
        if (hasSums && options.scope().minAudienceSize() > 0) {
            List<String> contributors = new ArrayList<>(expressions.subList(0, expressions.size() - 1));
            contributors.set(0, selectContributors(expressions.getFirst(), expressions.getLast()));
            sumFilter = computeCrosstab(contributors, labels, false, options)
                    .thenApply(table -> cell -> table.disclosedCounts().get(cell) != null);
        }
        return runJob(computation, CostClass.WIDE, options).thenCombine(sumFilter, (answer, disclosesSum) -> {
            long[] values = answer.result().values();
            List<@Nullable Long> counts = options.scope().discloseCounts(Arrays.copyOf(values, cellCount));
            return new CrosstabResponse(
                    labels,
                    counts,
                    hasSums
                            ? IntStream.range(0, cellCount)
                                    .<@Nullable String>mapToObj(
                                            cell -> counts.get(cell) == null || !disclosesSum.test(cell)
                                                    ? null
                                                    : Decimals.format(
                                                            readMillionths(values, cellCount + cell * DECIMAL_LENGTH)))
                                    .toList()
                            : null,
                    answer.findUnverifiedTags(),
                    answer.findUnknownTags(),
                    answer.findMissingDays(),
                    null,
                    options.scope().findMinAudienceSize());
        });
    }

    /** {@code user} holds one user. Unless {@code expression} is null, the response says which of its leaves the user matches. */
    public CompletableFuture<UserResponse> lookUpUser(
            IdSet user, String prefix, @Nullable String expression, ReadOptions options) {
        options.scope().checkAudienceSize(1);
        List<String> expressions = new ArrayList<>(List.of("ALL"));
        if (expression != null) {
            expressions.add(expression);
            expressions.addAll(Leaves.listLeaves(ExpressionParser.parse(expression)));
        }
        long position = user.toArray()[0];
        ReadOptions userOptions = options.withInterval(new IdInterval(position, position));
        return runJob(new Computation.ReadUser(user.toBytes(), prefix, expressions), CostClass.BULK, userOptions)
                .thenCompose(answer -> verifyMissingDays(answer, expressions, options))
                .thenApply(answer -> createUser(answer, expressions, options.scope()));
    }

    /** A day that the user's range lacks may be in another range. If one is unavailable, no day is known to be missing. */
    private CompletableFuture<CheckedJob.Answer> verifyMissingDays(
            CheckedJob.Answer answer, List<String> expressions, ReadOptions options) {
        if (answer.missingDays().isEmpty()) {
            return CompletableFuture.completedFuture(answer);
        }
        ReadOptions checkOptions =
                new ReadOptions(IdInterval.ALL, true, DAY_CHECK_TIMEOUT_MILLIS).withClientId(options.clientId());
        return queries.checkTags(expressions, checkOptions)
                .thenApply(CheckedJob.Answer::missingDays)
                .exceptionally(_ -> List.of())
                .thenApply(days ->
                        new CheckedJob.Answer(answer.read(), answer.unverifiedTags(), answer.unknownTags(), days));
    }

    /**
     * Returns the users of {@code audience} whose quantity is not 0. They are what a sum describes: that of a small tag over a large
     * audience would be the tag's size.
     */
    private static String selectContributors(String audience, String comparison) {
        Quantity quantity = ((Expression.Comparison) ExpressionParser.parse(comparison)).quantity();
        return "(" + audience + ") AND "
                + Leaves.listLeaves(new Expression.Comparison(quantity, Operator.NOT_EQUAL, BigDecimal.ZERO))
                        .getFirst();
    }

    /** A job of at least {@code WIDE} has a round of its own, so its result has the evaluation of each range. */
    private CompletableFuture<CheckedJob.Answer> runJob(
            Computation computation, CostClass lowestClass, ReadOptions options) {
        CheckedJob job = CheckedJob.parse(computation);
        CostClass costClass = job.costClass().compareTo(lowestClass) > 0 ? job.costClass() : lowestClass;
        return queries.submitJob(
                new CheckedJob(job.job(), job.operands(), job.days(), costClass), options, answer -> answer);
    }

    private static AggregateResponse createAggregate(
            CheckedJob.Answer answer, int boundCount, ReadScope scope, boolean disclosesValues) {
        long[] values = answer.result().values();
        long count = values[COUNT_INDEX];
        BigInteger sum = readMillionths(values, SUM_INDEX);
        long[] histogram = new long[boundCount + 1];
        Arrays.setAll(
                histogram,
                bucket -> (bucket == 0 ? count : values[BOUNDS_INDEX + bucket - 1])
                        - (bucket == boundCount ? 0 : values[BOUNDS_INDEX + bucket]));
        boolean isWithheld = !disclosesValues || scope.discloseCount(count) == null;
        return new AggregateResponse(
                scope.discloseCount(count),
                isWithheld ? null : Decimals.format(sum),
                isWithheld
                        ? null
                        : streamExtremes(answer, MINIMUM_INDEX)
                                .min(BigInteger::compareTo)
                                .map(Decimals::format)
                                .orElse(null),
                isWithheld
                        ? null
                        : streamExtremes(answer, MAXIMUM_INDEX)
                                .max(BigInteger::compareTo)
                                .map(Decimals::format)
                                .orElse(null),
                isWithheld || count == 0
                        ? null
                        : Decimals.format(new BigDecimal(sum)
                                .divide(BigDecimal.valueOf(count), 0, RoundingMode.HALF_EVEN)
                                .toBigIntegerExact()),
                boundCount == 0 ? null : scope.discloseCounts(histogram),
                answer.findUnverifiedTags(),
                answer.findUnknownTags(),
                answer.findMissingDays(),
                null,
                scope.findMinAudienceSize());
    }

    private static Stream<BigInteger> streamExtremes(CheckedJob.Answer answer, int index) {
        return answer.result().tiles().stream()
                .map(tile -> tile.evaluation().values())
                .filter(values -> values[COUNT_INDEX] > 0)
                .map(values -> readMillionths(values, index));
    }

    private static UserResponse createUser(CheckedJob.Answer answer, List<String> expressions, ReadScope scope) {
        long[] values = answer.result().values();
        List<String> texts = answer.result().tiles().getFirst().evaluation().tagNames();
        if (texts.size() / 2 > Computation.ReadUser.MAX_TAG_COUNT) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the user has over " + Computation.ReadUser.MAX_TAG_COUNT + " tags; use a longer prefix");
        }
        List<UserResponse.Match> matches = IntStream.range(0, expressions.size())
                .mapToObj(index -> new UserResponse.Match(expressions.get(index), values[MATCHES_INDEX + index] != 0))
                .toList();
        return new UserResponse(
                matches.getFirst().matches(),
                values[SUPPRESSED_INDEX] != 0,
                IntStream.range(0, texts.size() / 2)
                        .mapToObj(index -> new UserResponse.TagValue(texts.get(2 * index), texts.get(2 * index + 1)))
                        .filter(entry -> scope.canRead(entry.tag()))
                        .toList(),
                matches.size() == 1 ? null : matches.get(1).matches(),
                matches.size() == 1 ? null : matches.subList(2, matches.size()),
                answer.findUnverifiedTags(),
                answer.findUnknownTags(),
                answer.findMissingDays(),
                null);
    }
}
