package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueTotals;
import io.orthant.bitmap.names.TagDictionary;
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
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of a {@link Quantity} in one version. Call {@link #prepare} until it returns false, then {@link #selectTile} before the
 * methods that take the bitset of a tile.
 *
 * <p>It reads each distinct tag once, with a weight. It keeps the first tags and the cold ones open, and opens the others for each use,
 * so that a wide sum takes only a few bytes per tag.
 */
final class QuantityReader {
    private static final BigInteger ONE = BigInteger.ONE;
    private static final ValuePredicate IS_MEMBER = new ValuePredicate(ONE, ONE, false);

    private static final int MAX_KEPT_RESIDENT_TAGS = Binder.MAX_OPERANDS;

    /** An element of {@link #keptViews}, on a heap without compressed references. */
    private static final int REFERENCE_BYTES = Long.BYTES;

    private final Quantity quantity;
    private final Workspace workspace;
    private final RangeVersion version;

    /** The distinct terms that are not resolved yet, and how often each is written. */
    private final Iterator<Map.Entry<Expression.TagTerm, Integer>> terms;

    private final TagWeights tags;
    private final TileSums.Bound bound = new TileSums.Bound();
    private final TagView reusedView = new TagView();

    /** One element for each of {@link #tags}, once all terms are resolved. */
    private @Nullable TagView[] keptViews = {};

    private int openedCount;

    /** One of these two is not null after the preparation. */
    private @Nullable BlockScanner scanner;

    private @Nullable TileSums sums;

    private long tileCost;
    private boolean needsRows;

    /** The rows of one tile of a tag without values, as a list or a bitset. */
    private long rows;

    QuantityReader(Quantity quantity, Workspace workspace, RangeVersion version) {
        this.quantity = quantity;
        this.workspace = workspace;
        this.version = version;
        Map<Expression.TagTerm, Integer> weightsByTerm = new LinkedHashMap<>();
        quantity.terms().forEach(term -> weightsByTerm.merge(term, 1, Integer::sum));
        terms = weightsByTerm.entrySet().iterator();
        tags = new TagWeights(workspace);
        workspace.addResource(reusedView::close);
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
            if (terms.hasNext()) {
                resolveNextTerm();
            } else if (openedCount < keptViews.length) {
                openTag(openedCount++);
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
        return Costs.VALUE_PROBE * (1 + keptViews.length);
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
        for (int index = 0; index < keptViews.length; index++) {
            TagView view = provideView(index);
            ValueBlock block = view.findValues();
            if (view.getCount() == 0) {
                continue;
            }
            if (block != null) {
                target.addBlock(block, tile, tags.getWeight(index));
            } else if (tile < view.getTileCount()) {
                addOnes(target, Operand.of(view), tile, tags.getWeight(index));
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
        for (int index = 0; index < keptViews.length; index++) {
            long value = provideView(index).findValue(row);
            if (value != Decimals.NO_VALUE) {
                // The carry keeps the low half from overflowing, whatever the weights.
                lowSum += Integer.toUnsignedLong((int) value) * tags.getWeight(index);
                highSum = Math.addExact(
                        highSum, (value >> Integer.SIZE) * tags.getWeight(index) + (lowSum >>> Integer.SIZE));
                lowSum = Integer.toUnsignedLong((int) lowSum);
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
            sums.filterRows(bitset, provideView(0).getCount() == 0 ? ValuePredicate.NONE : IS_MEMBER);
        }
    }

    private void resolveNextTerm() {
        Map.Entry<Expression.TagTerm, Integer> term = terms.next();
        workspace.cost += Costs.NAME_SEARCH;
        int[] tagIds = switch (term.getKey()) {
            case Expression.Tag tag -> new int[] {version.findId(TagKey.of(tag.name()))};
            case Expression.TagMatcher matcher ->
                version.listTagIds(version.getTagDictionary().selectTags(matcher));
        };
        tags.addTags(tagIds, term.getValue());
        if (!terms.hasNext()) {
            int tagCount = tags.mergeRepeats();
            workspace.reserveHeapBytes((long) tagCount * REFERENCE_BYTES);
            keptViews = new TagView[tagCount];
        }
    }

    private void openTag(int index) {
        TagView view = workspace.openView(version, tags.getTagId(index));
        if (index < MAX_KEPT_RESIDENT_TAGS || view.getOwnedId() != TagDictionary.NO_TAG) {
            keptViews[index] = view;
        } else {
            workspace.releaseLastView();
            tileCost += Costs.OPEN;
        }
        if (view.getCount() > 0) {
            ValueBlock values = view.findValues();
            bound.addFormat(values == null ? ValueFormat.ONES : values.getFormat(), tags.getWeight(index));
            boolean isEnumerated = Operand.of(view).isEnumerated();
            tileCost += isEnumerated ? Costs.SEARCH + Costs.VALUE * view.getCount() / getTileCount() : Costs.SUM_TILE;
            needsRows |= values == null && view.getEncoding() != TagView.BITSET;
        }
    }

    /** The result is valid until the next call. */
    private TagView provideView(int index) {
        TagView kept = keptViews[index];
        if (kept != null) {
            return kept;
        }
        reusedView.open(version, tags.getTagId(index), workspace);
        return reusedView;
    }

    private int getTileCount() {
        return Math.max(1, version.getTileCount());
    }

    private void allocateScratch() {
        TagView onlyView = quantity.isSum() ? null : provideView(0);
        ValueBlock block = onlyView == null || onlyView.getCount() == 0 ? null : onlyView.findValues();
        if (onlyView != null && block != null) {
            scanner = new BlockScanner(block, workspace.scratch.allocate(BlockScanner.SCRATCH_BYTES));
            tileCost = Costs.VALUE_TILE + onlyView.getByteCount() / getTileCount() / Costs.VALUE_BYTES_PER_NANO;
            return;
        }
        rows = needsRows ? workspace.allocateRows(Bitsets.BITS) : 0;
        sums = new TileSums(bound, workspace.scratch::allocate);
        tileCost += Costs.SUM_TILE;
    }

    private void addOnes(TileSums target, Operand tag, int tile, int weight) {
        if (tag.isEnumerated()) {
            for (int index = tag.appendRows(rows, 0, tile, tile + 1) - 1; index >= 0; index--) {
                target.addOne((char) Memory.getInt(rows, index), weight);
            }
        } else if (tag.encoding == TagView.BITSET) {
            target.addOnes(tag.getBitset(tile), weight);
        } else {
            Bitsets.fill(rows, 0);
            tag.setRuns(rows, tile, tile + 1);
            target.addOnes(rows, weight);
        }
    }
}
