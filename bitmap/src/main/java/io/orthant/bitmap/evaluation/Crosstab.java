package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Quantity;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ValueArrays;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagView;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts an audience's users in each combination of one plan per dimension, and optionally adds up a quantity. The plans of the largest
 * dimension have the last turns at a span. Each of them is crossed with the results of the other dimensions, which bounds a turn's work.
 */
public final class Crosstab implements PassRunner.Consumer {
    /** The index of the last dimension varies fastest. {@code sums} is empty without a quantity. */
    public record Cells(long[] counts, BigDecimal[] sums) {}

    /** @param firstPlanIndex its position among the plans of the pass, of which the audience is the first */
    private record Dimension(int firstPlanIndex, int size, int stride) {}

    private final Cells cells;

    /** The largest comes last. */
    private final List<Dimension> dimensions = new ArrayList<>();

    private final List<Plan> orderedPlans = new ArrayList<>();

    /** One for each tile of a span, so that a sum of tags is computed once per tile. */
    private final List<QuantityReader> readers = new ArrayList<>();

    private final int[] selectedTiles = new int[Bitsets.MAX_SPAN_TILES];

    /** For the last dimension that is crossed, in which a row's label is often faster to look up. Null if it never is. */
    private @Nullable LabelIndex labelIndex;

    // The current span.
    private int fromTile;
    private int toTile;

    /** The result of each plan in the current span, which is a tag's own bitset or the plan's block. */
    private final long[] results;

    /** Scratch memory for the results. The plans of the largest dimension share one. */
    private final long[] blocks;

    /** One tile for the intersection at each other dimension. */
    private long intersections;

    /** Room for the rows of one tile. */
    private long rowList;

    private Crosstab(List<Plan> plans, List<Integer> sizes, boolean hasSums) {
        int cellCount = sizes.stream().reduce(1, Math::multiplyExact);
        cells = new Cells(new long[cellCount], new BigDecimal[hasSums ? cellCount : 0]);
        Arrays.fill(cells.sums, BigDecimal.ZERO);
        Arrays.fill(selectedTiles, -1);
        List<Dimension> requested = new ArrayList<>();
        int firstPlanIndex = 1;
        int stride = cellCount;
        for (int size : sizes) {
            stride /= size;
            requested.add(new Dimension(firstPlanIndex, size, stride));
            firstPlanIndex += size;
        }
        requested.sort((left, right) -> Integer.compare(left.size, right.size));
        orderedPlans.add(plans.getFirst());
        for (Dimension dimension : requested) {
            dimensions.add(new Dimension(orderedPlans.size(), dimension.size, dimension.stride));
            orderedPlans.addAll(plans.subList(dimension.firstPlanIndex, dimension.firstPlanIndex + dimension.size));
        }
        results = new long[dimensions.getLast().firstPlanIndex + 1];
        blocks = new long[results.length];
    }

    /**
     * The caller keeps {@code version} retained.
     *
     * @param plans the audience, and then the plans of each dimension
     * @param sizes the positive numbers of plans of at least two dimensions
     */
    public static SlicedEvaluation<Cells> startCells(
            List<Plan> plans,
            List<Integer> sizes,
            @Nullable Quantity quantity,
            RangeVersion version,
            IdInterval interval) {
        Crosstab crosstab = new Crosstab(plans, sizes, quantity != null);
        return new SlicedEvaluation<>(
                workspace -> {
                    while (quantity != null && crosstab.readers.size() < Bitsets.MAX_SPAN_TILES) {
                        crosstab.readers.add(new QuantityReader(quantity, workspace, version));
                    }
                    return QuantityReader.startScan(
                            crosstab.readers,
                            () -> new PassRunner(
                                    workspace,
                                    crosstab.orderedPlans,
                                    version,
                                    interval,
                                    CountOptions.DEFAULT,
                                    crosstab));
                },
                () -> crosstab.cells);
    }

    @Override
    public void beginScan(Pass pass) {
        Arrays.setAll(blocks, _ -> pass.workspace.allocateBitsets(Math.min(pass.spanTiles, pass.getTileCount())));
        intersections = pass.workspace.allocateBitsets(dimensions.size());
        rowList = pass.workspace.allocateRows(Bitsets.BITS);
        Dimension crossed = getLastCrossedDimension();
        if (readers.isEmpty() && Costs.VALUE_TILE < crossed.size * Costs.SHARED_TILE) {
            labelIndex = new LabelIndex(
                    pass.workspace,
                    Math.min(pass.spanTiles, pass.getTileCount()),
                    crossed.size,
                    cells.counts.length / crossed.size);
        }
    }

    @Override
    public void endScan() {
        Dimension crossed = getLastCrossedDimension();
        for (int cell = 0; labelIndex != null && cell < cells.counts.length; cell++) {
            cells.counts[cell] += labelIndex.getCount(getOtherCell(cell), cell / crossed.stride % crossed.size);
        }
    }

    @Override
    public int consumeTiles(int planIndex, IntersectionNode root, int firstTile) {
        fromTile = firstTile;
        toTile = root.pass.getSpanEnd(fromTile);
        Dimension largest = dimensions.getLast();
        int cellIndex = (planIndex - largest.firstPlanIndex) * largest.stride;
        Operand tag = root.findOnlyOperand();
        if (tag != null
                && planIndex < largest.firstPlanIndex
                && tag.encoding == TagView.BITSET
                && toTile <= tag.tileCount) {
            results[planIndex] = tag.getBitset(fromTile);
            root.workspace.cost += (toTile - fromTile) * Costs.BITSET_TILE;
            return toTile;
        }
        if (tag != null
                && planIndex >= largest.firstPlanIndex
                && tag.encoding == TagView.LIST
                && tryCountingList(root.workspace, tag, cellIndex)) {
            return toTile;
        }
        int resultIndex = Math.min(planIndex, results.length - 1);
        long result = blocks[resultIndex];
        results[resultIndex] = result;
        root.writeSpan(result, fromTile, toTile, Node.Candidates.ALL_ROWS);
        for (int tile = fromTile; planIndex >= largest.firstPlanIndex && tile < toTile; tile++) {
            long offset = (long) (tile - fromTile) * Bitsets.BYTES;
            ValueArrays.intersectBits(result + offset, results[0] + offset);
            crossRows(root.workspace, result + offset, 0, cellIndex, tile);
        }
        return toTile;
    }

    /** Looks up the labels of the list's members in the audience, without a bitset of the list. Returns false if it has counted nothing. */
    private boolean tryCountingList(Workspace workspace, Operand list, int cellIndex) {
        LabelIndex labels = dimensions.size() == 2 ? findUsableIndex() : null;
        if (labels == null) {
            return false;
        }
        list.requestValues(workspace.prefetcher, fromTile, toTile);
        workspace.prefetcher.loadExtents();
        for (int tile = fromTile; tile < Math.min(toTile, list.tileCount); tile++) {
            int count = list.filterValues(rowList, tile, results[0] + (long) (tile - fromTile) * Bitsets.BYTES);
            labels.addValues(getOtherCell(cellIndex), tile, rowList, count);
        }
        workspace.cost += Costs.TURN + list.countElements(fromTile, toTile) * Costs.VALUE;
        return true;
    }

    /** Adds the bitset {@code rows} of {@code tile} to the cells that vary the dimensions from {@code depth} on. */
    private void crossRows(Workspace workspace, long rows, int depth, int cellIndex, int tile) {
        int spanIndex = tile - fromTile;
        workspace.cost += Costs.SCRATCH_TILE;
        int rowCount = Bitsets.count(rows);
        if (rowCount == 0) {
            return;
        }
        if (depth == dimensions.size() - 1) {
            QuantityReader reader = readers.get(spanIndex);
            if (selectedTiles[spanIndex] != tile) {
                selectedTiles[spanIndex] = tile;
                reader.selectTile(tile);
            }
            workspace.cost += Costs.SUM_TILE;
            cells.counts[cellIndex] += rowCount;
            cells.sums[cellIndex] =
                    cells.sums[cellIndex].add(reader.computeTotals(rows).sum());
            return;
        }
        Dimension dimension = dimensions.get(depth);
        boolean countsCells = depth == dimensions.size() - 2 && readers.isEmpty();
        long indexCost = Costs.VALUE_TILE + rowCount * Costs.SET_BIT;
        if (countsCells && indexCost < dimension.size * Costs.SHARED_TILE) {
            LabelIndex labels = findUsableIndex();
            if (labels != null) {
                workspace.cost += indexCost;
                labels.addRows(getOtherCell(cellIndex), tile, rows, rowList);
                return;
            }
        }
        long intersection = intersections + (long) depth * Bitsets.BYTES;
        for (int index = 0; index < dimension.size; index++) {
            long members = results[dimension.firstPlanIndex + index] + (long) spanIndex * Bitsets.BYTES;
            int nextCellIndex = cellIndex + index * dimension.stride;
            workspace.cost += Costs.SCRATCH_TILE;
            if (countsCells) {
                cells.counts[nextCellIndex] += Bitsets.countIntersection(rows, members);
            } else {
                Native.copy(intersection, rows, Bitsets.BYTES);
                ValueArrays.intersectBits(intersection, members);
                crossRows(workspace, intersection, depth + 1, nextCellIndex, tile);
            }
        }
    }

    private Dimension getLastCrossedDimension() {
        return dimensions.get(dimensions.size() - 2);
    }

    /** Returns the index that a cell would have without the last crossed dimension. */
    private int getOtherCell(int cellIndex) {
        Dimension crossed = getLastCrossedDimension();
        return cellIndex / (crossed.stride * crossed.size) * crossed.stride + cellIndex % crossed.stride;
    }

    /** Returns the index of the current span, or null if it cannot have one. */
    private @Nullable LabelIndex findUsableIndex() {
        int firstPlanIndex = getLastCrossedDimension().firstPlanIndex;
        return labelIndex != null && labelIndex.tryIndexSpan(fromTile, toTile, results[0], results, firstPlanIndex)
                ? labelIndex
                : null;
    }
}
