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
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.protocol.ReportValues;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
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

    /** Returns the names of the result, which are complete once the task is. */
    List<String> addExplanation(Computation.Explain explain, List<Operand> operands) {
        List<String> names = new ArrayList<>();
        task.addStep(() -> values[offset] = plans.getFirst().estimateCostNanos(version));
        TagDictionary dictionary = version.getTagDictionary();
        for (Operand operand : operands) {
            if (operand.term() instanceof Expression.TagMatcher matcher) {
                task.addStep(() -> {
                    Arrays.stream(version.listTagIds(dictionary.selectTags(matcher)))
                            .filter(version::hasTag)
                            .limit(explain.tagLimit())
                            .forEach(tagId -> names.add(new String(dictionary.getName(tagId), StandardCharsets.UTF_8)));
                    names.add("");
                });
            }
        }
        return names;
    }

    private static Quantity parseQuantity(Computation computation) {
        return ((Expression.Comparison)
                        ExpressionParser.parseReceived(computation.expressions().getLast()))
                .quantity();
    }
}
