package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.values.ValuePredicate;
import java.math.BigInteger;
import java.util.List;

/** The rows that satisfy a comparison. */
record ComparisonCondition(Expression.Comparison comparison) implements Condition {
    /** Bounds the millionths of any sum. */
    private static final BigInteger MAX_SUM = BigInteger.ONE.shiftLeft(2 * Long.SIZE);

    @Override
    public List<Expression.TagTerm> listTagTerms() {
        return comparison.quantity().terms();
    }

    @Override
    public boolean acceptsUntaggedRows() {
        return comparison.quantity().isSum()
                && comparison.operator().acceptsOrder(-comparison.constant().signum());
    }

    @Override
    public Filter openFilter(Context context) {
        QuantityReader reader = new QuantityReader(comparison.quantity(), context.getWorkspace(), context.getVersion());
        ValuePredicate rowPredicate =
                ValuePredicate.create(comparison.operator(), comparison.constant(), Decimals.MAX_SCALE, MAX_SUM);
        return new Filter() {
            private ValuePredicate tilePredicate = ValuePredicate.NONE;

            @Override
            public boolean prepare() {
                if (reader.prepare()) {
                    return true;
                }
                tilePredicate = reader.createPredicate(comparison.operator(), comparison.constant());
                return false;
            }

            @Override
            public long getTileCost() {
                return reader.getTileCost();
            }

            @Override
            public void filterTile(long bitset, int tile) {
                long probeCost = Bitsets.count(bitset) * reader.getRowCost();
                if (probeCost > reader.getTileCost()) {
                    reader.selectTile(tile);
                    reader.filterRows(bitset, tilePredicate);
                    return;
                }
                context.addCost(probeCost);
                for (int offset = 0; probeCost > 0 && offset < Bitsets.BITS; offset += Long.SIZE) {
                    for (long word = Memory.getLong(bitset + offset / Byte.SIZE); word != 0; word &= word - 1) {
                        int row = offset + Long.numberOfTrailingZeros(word);
                        if (!testRow(tile * Bitsets.BITS + row)) {
                            Bitsets.clearBit(bitset, row);
                        }
                    }
                }
            }

            @Override
            public boolean testRow(int row) {
                BigInteger millionths = reader.findMillionths(row);
                return millionths != null && rowPredicate.acceptsUnits(millionths);
            }
        };
    }
}
