package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueTotals;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import io.orthant.bitmap.values.BlockScanner;
import io.orthant.bitmap.values.TileSums;
import io.orthant.bitmap.values.TileValues;
import io.orthant.bitmap.values.Totals;
import io.orthant.bitmap.values.ValueBlock;
import io.orthant.bitmap.values.ValueFormat;
import io.orthant.bitmap.values.ValuePredicate;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of a {@link Quantity} in one version. It keeps all of the quantity's tags open. Call {@link #prepare} until it returns false,
 * then {@link #selectTile} before the methods that take the bitset of a tile.
 */
final class QuantityReader {
    private static final BigInteger ONE = BigInteger.ONE;
    private static final ValuePredicate IS_MEMBER = new ValuePredicate(ONE, ONE, false);

    private final Quantity quantity;
    private final Workspace workspace;
    private final RangeVersion version;
    private final Iterator<Expression.TagTerm> terms;
    private final List<TagView> views = new ArrayList<>();
    private int[] tagIds = {};
    private int nextTag;

    /** One of these two is not null after the preparation. */
    private @Nullable BlockScanner scanner;

    private @Nullable TileSums sums;

    private long tileCost;

    /** The rows of one tile of a tag without values, as a list or a bitset. */
    private long rows;

    QuantityReader(Quantity quantity, Workspace workspace, RangeVersion version) {
        this.quantity = quantity;
        this.workspace = workspace;
        this.version = version;
        terms = quantity.terms().iterator();
    }

    /** Prepares {@code readers}, and then runs the operation of {@code scanStarter}. */
    static Operation startScan(List<QuantityReader> readers, Supplier<Operation> scanStarter) {
        return new Operation() {
            private @Nullable Operation scan;
            private int preparedCount;

            @Override
            public boolean advance() {
                if (preparedCount < readers.size()) {
                    preparedCount += readers.get(preparedCount).prepare() ? 0 : 1;
                    return true;
                }
                if (scan == null) {
                    scan = scanStarter.get();
                }
                return scan.advance();
            }
        };
    }

    /** Opens some tags, and returns whether more remain. */
    boolean prepare() {
        for (long endCost = workspace.cost + Costs.UNIT; workspace.cost < endCost; ) {
            if (nextTag < tagIds.length) {
                TagView view = workspace.openView(version, tagIds[nextTag++]);
                if (view.getCount() > 0) {
                    views.add(view);
                }
            } else if (terms.hasNext()) {
                workspace.cost += Costs.NAME_SEARCH;
                nextTag = 0;
                tagIds = switch (terms.next()) {
                    case Expression.Tag tag -> new int[] {version.findId(TagKey.of(tag.name()))};
                    case Expression.TagMatcher matcher ->
                        version.listTagIds(version.getTagDictionary().selectTags(matcher));
                };
            } else {
                allocateScratch();
                return false;
            }
        }
        return true;
    }

    /** Returns the estimated nanoseconds of {@link #selectTile} and one scan. */
    long getTileCost() {
        return tileCost;
    }

    long getRowCost() {
        return Costs.VALUE_PROBE * (1 + views.size());
    }

    /** Returns a predicate for {@link #filterRows}. */
    ValuePredicate createPredicate(Operator operator, BigDecimal constant) {
        return ValuePredicate.create(
                operator, constant, getValues().getScale(), getValues().getMagnitude());
    }

    void selectTile(int tile) {
        workspace.cost += tileCost;
        if (scanner != null) {
            scanner.selectTile(tile);
            return;
        }
        TileSums target = Objects.requireNonNull(sums);
        target.clearSums();
        for (TagView view : views) {
            ValueBlock block = view.findValues();
            if (block != null) {
                target.addBlock(block, tile);
            } else if (tile < view.getTileCount()) {
                addOnes(target, Operand.of(view), tile);
            }
        }
    }

    /** See {@link TileValues#filterRows}. */
    void filterRows(long bitset, ValuePredicate predicate) {
        keepMembers(bitset);
        getValues().filterRows(bitset, predicate);
    }

    /** See {@link TileValues#computeTotals}. It may clear the bits of rows without a number. */
    Totals computeTotals(long bitset) {
        keepMembers(bitset);
        return getValues().computeTotals(bitset);
    }

    /** Returns the millionths of a row in any tile, or null if it has no number. */
    @Nullable
    BigInteger findMillionths(int row) {
        long lowSum = 0;
        long highSum = 0;
        boolean hasNumber = quantity.isSum();
        for (TagView view : views) {
            long value = view.findValue(row);
            if (value != Decimals.NO_VALUE) {
                lowSum += Integer.toUnsignedLong((int) value);
                highSum += value >> Integer.SIZE;
                hasNumber = true;
            }
        }
        return hasNumber ? ValueTotals.joinHalves(highSum, lowSum) : null;
    }

    private TileValues getValues() {
        return scanner != null ? scanner : Objects.requireNonNull(sums);
    }

    /** A single tag without values is read as a sum, in which other rows have 0 instead of no number. */
    private void keepMembers(long bitset) {
        if (sums != null && !quantity.isSum()) {
            sums.filterRows(bitset, views.isEmpty() ? ValuePredicate.NONE : IS_MEMBER);
        }
    }

    private void allocateScratch() {
        int tileCount = Math.max(1, version.getTileCount());
        ValueBlock block =
                quantity.isSum() || views.isEmpty() ? null : views.getFirst().findValues();
        if (block != null) {
            scanner = new BlockScanner(block, workspace.scratch.allocate(BlockScanner.SCRATCH_BYTES));
            tileCost = Costs.VALUE_TILE + views.getFirst().getByteCount() / tileCount / Costs.VALUE_BYTES_PER_NANO;
            return;
        }
        List<ValueFormat> formats = new ArrayList<>();
        for (TagView view : views) {
            ValueBlock values = view.findValues();
            formats.add(values == null ? ValueFormat.ONES : values.getFormat());
            boolean isEnumerated = Operand.of(view).isEnumerated();
            tileCost += isEnumerated ? Costs.SEARCH + Costs.VALUE * view.getCount() / tileCount : Costs.SUM_TILE;
            if (values == null && view.getEncoding() != TagView.BITSET && rows == 0) {
                rows = workspace.allocateRows(Bitsets.BITS);
            }
        }
        sums = new TileSums(formats, workspace.scratch::allocate);
        tileCost += Costs.SUM_TILE;
    }

    private void addOnes(TileSums target, Operand tag, int tile) {
        if (tag.isEnumerated()) {
            for (int index = tag.appendRows(rows, 0, tile, tile + 1) - 1; index >= 0; index--) {
                target.addOne((char) Memory.getInt(rows, index));
            }
        } else if (tag.encoding == TagView.BITSET) {
            target.addOnes(tag.getBitset(tile));
        } else {
            Bitsets.fill(rows, 0);
            tag.setRuns(rows, tile, tile + 1);
            target.addOnes(rows);
        }
    }
}
