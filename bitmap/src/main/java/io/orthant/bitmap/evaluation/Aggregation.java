package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.values.Totals;
import io.orthant.bitmap.values.ValuePredicate;
import java.math.BigDecimal;
import java.util.List;

/** Computes the {@link Totals} and the distribution of a quantity over the users of a plan who have it. */
public final class Aggregation {
    /** @param countsFromBounds for each bound, the users whose number is at least that */
    public record Result(Totals totals, long[] countsFromBounds) {}

    private final long[] countsFromBounds;
    private Totals totals = Totals.EMPTY;

    private Aggregation(int boundCount) {
        countsFromBounds = new long[boundCount];
    }

    /** {@code bounds} ascend. The caller keeps {@code version} retained. */
    public static SlicedEvaluation<Result> startTotals(
            Quantity quantity, List<BigDecimal> bounds, Plan plan, RangeVersion version, IdInterval interval) {
        Aggregation aggregation = new Aggregation(bounds.size());
        return new SlicedEvaluation<>(
                workspace -> {
                    QuantityReader reader = new QuantityReader(quantity, workspace, version);
                    return QuantityReader.startScan(List.of(reader), () -> {
                        List<ValuePredicate> predicates = bounds.stream()
                                .map(bound -> reader.createPredicate(Operator.GREATER_OR_EQUAL, bound))
                                .toList();
                        return new PassRunner(
                                workspace,
                                List.of(plan),
                                version,
                                interval,
                                CountOptions.DEFAULT,
                                (_, root, fromTile) -> aggregation.addSpan(reader, predicates, root, fromTile));
                    });
                },
                () -> new Result(aggregation.totals, aggregation.countsFromBounds));
    }

    private int addSpan(QuantityReader reader, List<ValuePredicate> predicates, IntersectionNode root, int fromTile) {
        Workspace workspace = root.workspace;
        int toTile = root.pass.getSpanEnd(fromTile);
        long position = workspace.scratch.getPosition();
        long rows = workspace.allocateBitsets(toTile - fromTile);
        root.writeSpan(rows, fromTile, toTile, Node.Candidates.ALL_ROWS);
        for (int tile = fromTile; tile < toTile; tile++, rows += Bitsets.BYTES) {
            int rowCount = Bitsets.count(rows);
            if (rowCount > 0) {
                reader.selectTile(tile);
                totals = totals.add(reader.computeTotals(rows));
            }
            for (int index = 0; index < predicates.size() && rowCount > 0; index++) {
                reader.filterRows(rows, predicates.get(index));
                rowCount = Bitsets.count(rows);
                countsFromBounds[index] += rowCount;
                workspace.cost += Costs.SUM_TILE;
            }
        }
        workspace.scratch.releaseTo(position);
        return toTile;
    }
}
