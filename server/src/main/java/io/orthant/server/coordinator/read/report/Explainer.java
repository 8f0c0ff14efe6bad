package io.orthant.server.coordinator.read.report;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.api.ExplainResponse;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.Tile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Asks each range what a count would read and cost, without evaluating it. The contract is that of {@link QueryCoordinator}. */
public record Explainer(QueryCoordinator queries) {
    /** Over all operands. Each range may return this many names. */
    private static final int MAX_LISTED_TAG_COUNT = 1000;

    /** A finer estimate could reveal the size of a tag below the caller's minimum audience size. */
    private static final long ROUNDING_NANOS = 100_000;

    public CompletableFuture<ExplainResponse> explainCount(String expression, ReadOptions options) {
        CheckedJob count = CheckedJob.parse(new Computation.Count(expression));
        int matcherCount = (int)
                count.operands().stream().filter(operand -> !operand.isTag()).count();
        int tagLimit = Math.ceilDiv(MAX_LISTED_TAG_COUNT, Math.max(1, matcherCount));
        CheckedJob job = new CheckedJob(
                new Job(
                        new Computation.Explain(expression, tagLimit + 1),
                        count.job().operandCount()),
                count.operands(),
                count.days(),
                CostClass.WIDE);
        return queries.submitLargeJob(job, options, answer -> createResponse(count, answer, tagLimit));
    }

    private static ExplainResponse createResponse(CheckedJob count, CheckedJob.Answer answer, int tagLimit) {
        List<Evaluation> evaluations =
                answer.result().tiles().stream().map(Tile::evaluation).toList();
        long maxRangeNanos = evaluations.stream()
                .mapToLong(evaluation -> evaluation.values()[0])
                .max()
                .orElse(0);
        CostClass costClass = count.costClass();
        while (maxRangeNanos > costClass.getMaxRangeNanos()) {
            costClass = costClass.getNext();
        }
        List<Iterator<String>> namesByRange = evaluations.stream()
                .map(evaluation -> evaluation.tagNames().iterator())
                .toList();
        Set<String> emptyOperands = new HashSet<>(answer.unknownTags());
        emptyOperands.addAll(answer.unverifiedTags());
        List<ExplainResponse.Operand> operands = new ArrayList<>();
        for (Operand operand : count.operands()) {
            Set<String> tags = new TreeSet<>(TagNames.ORDER);
            if (!operand.isTag()) {
                for (Iterator<String> names : namesByRange) {
                    for (String name = names.next(); !name.isEmpty(); name = names.next()) {
                        tags.add(name);
                    }
                }
            } else if (!emptyOperands.contains(operand.getName())) {
                tags.add(operand.getName());
            }
            operands.add(new ExplainResponse.Operand(
                    operand.toArgument(), tags.stream().limit(tagLimit).toList(), tags.size() > tagLimit));
        }
        return new ExplainResponse(
                count.job().getExpressions().getFirst(),
                operands,
                costClass.name().toLowerCase(Locale.ROOT),
                toMillis(answer.result().values()[0]),
                toMillis(maxRangeNanos),
                evaluations.size(),
                answer.findUnverifiedTags(),
                answer.findUnknownTags(),
                answer.findMissingDays(),
                null);
    }

    private static double toMillis(long nanos) {
        return Math.ceilDiv(Math.max(1, nanos), ROUNDING_NANOS) / 10.0;
    }
}
