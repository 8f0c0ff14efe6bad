package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.values.Totals;
import java.util.List;

/** Computes the {@link Totals} of a quantity over the users of a plan who have it. */
public final class Aggregation {
    private Totals totals = Totals.EMPTY;

    private Aggregation() {}

    /** The caller keeps {@code version} retained. */
    public static SlicedEvaluation<Totals> startTotals(
            Quantity quantity, Plan plan, RangeVersion version, IdInterval interval) {
        Aggregation aggregation = new Aggregation();
        return new SlicedEvaluation<>(
                workspace -> new Operation() {
                    private final QuantityReader reader = new QuantityReader(quantity, workspace, version);
                    private Operation scan = FINISHED;
                    private boolean isPrepared;

                    @Override
                    public boolean advance() {
                        if (isPrepared) {
                            return scan.advance();
                        }
                        isPrepared = !reader.prepare();
                        if (isPrepared) {
                            scan = new PassRunner(
                                    workspace,
                                    List.of(plan),
                                    version,
                                    interval,
                                    CountOptions.DEFAULT,
                                    (_, root, fromTile) -> aggregation.addSpan(reader, root, fromTile));
                        }
                        return true;
                    }
                },
                () -> aggregation.totals);
    }

    private int addSpan(QuantityReader reader, IntersectionNode root, int fromTile) {
        Workspace workspace = root.workspace;
        int toTile = root.pass.getSpanEnd(fromTile);
        long position = workspace.scratch.getPosition();
        long rows = workspace.allocateBitsets(toTile - fromTile);
        root.writeSpan(rows, fromTile, toTile, Node.Candidates.ALL_ROWS);
        for (int tile = fromTile; tile < toTile; tile++, rows += Bitsets.BYTES) {
            if (Bitsets.count(rows) > 0) {
                reader.selectTile(tile);
                totals = totals.add(reader.computeTotals(rows));
            }
        }
        workspace.scratch.releaseTo(position);
        return toTile;
    }
}
