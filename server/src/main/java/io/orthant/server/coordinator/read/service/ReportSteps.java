package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Aggregation;
import io.orthant.bitmap.evaluation.Crosstab;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.UserLookup;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.ReportValues;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** Adds the evaluation of a report's {@code plans} to {@code task}. It writes its result into {@code values}, from {@code offset} on. */
record ReportSteps(EvaluationTask task, List<Plan> plans, RangeVersion version, long[] values, int offset) {
    void addAggregate(Computation.Aggregate aggregate, IdInterval interval) {
        List<BigDecimal> bounds = aggregate.bounds().stream()
                .map(millionths -> BigDecimal.valueOf(millionths, Decimals.MAX_SCALE))
                .toList();
        task.addStep(
                Aggregation.startTotals(parseQuantity(aggregate), bounds, plans.getFirst(), version, interval),
                result -> ReportValues.writeAggregate(result, values, offset));
    }

    void addCrosstab(Computation.Crosstab crosstab, IdInterval interval) {
        task.addStep(
                Crosstab.startCells(
                        plans,
                        crosstab.sizes(),
                        crosstab.hasSums() ? parseQuantity(crosstab) : null,
                        version,
                        interval),
                cells -> ReportValues.writeCells(cells, values, offset));
    }

    /** Returns the texts of the result, which are complete once the task is. */
    List<String> addLookup(Computation.ReadUser lookup) {
        List<String> texts = new ArrayList<>();
        task.addStep(
                UserLookup.startLookup(
                        IdSet.fromBytes(lookup.user()),
                        lookup.prefix(),
                        Computation.ReadUser.MAX_TAG_COUNT + 1,
                        plans,
                        version),
                result -> ReportValues.writeUser(result, values, offset, texts));
        return texts;
    }

    private static Quantity parseQuantity(Computation computation) {
        return ((Expression.Comparison)
                        ExpressionParser.parse(computation.expressions().getLast()))
                .quantity();
    }
}
