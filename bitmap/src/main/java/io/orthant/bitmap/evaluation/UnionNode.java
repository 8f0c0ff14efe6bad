package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetUnion;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import org.jspecify.annotations.Nullable;

/** A union. A scan streams its bitsets, and scatters everything else into one block of scratch memory. */
final class UnionNode extends GroupNode {
    private static final Node[] NO_SUBTERMS = {};

    /** From this many bitsets on, uniting them in the block is no slower than clearing it and streaming them later. */
    private static final int MIN_UNITED_BITSETS = 3;

    /** Per tile of a filter. A larger filter takes longer to clear, and a fuller one passes more rows. */
    private static final int FILTER_VALUES = 1024;

    /** The share of absent rows that a filter with {@link #FILTER_VALUES} passes. */
    private static final double MAX_FALSE_POSITIVE_RATE = (double) FILTER_VALUES / Bitsets.BITS;

    private static final int MAX_FILTER_TILES = 8;

    /** Per tile. Filtering this many values instead of scattering them repays a stage of its own. */
    private static final int MIN_STAGE_VALUES = 512;

    /** With more candidates, nearly every vector keeps one that no bitset has. */
    private static final double MAX_SKIPPING_SELECTIVITY = 0.125;

    /** In a larger pass, other plans have usually loaded the bitsets. */
    private static final int MAX_SKIPPING_PLANS = 16;

    /** Of a span. More values are loaded and scattered in batches, each of which stays in the L1 cache. */
    private static final int MAX_UNBATCHED_VALUES = 16_384;

    private static final int BATCH_VALUES = 8_192;

    /** A probe drops the rows that it has found after this many bitsets. With fewer, too few cache misses would overlap. */
    private static final int PROBED_BITSETS_PER_STEP = 4;

    /** The operands that this union adds to a fused pass, unless it is first united in one block. */
    private final int streamedWidth;

    /** A field, so that a scan reads no array of operands, which other plans have evicted from the CPU caches. */
    private final boolean maySkipVectors;

    /** Whether the lists of a span are too long to be loaded at once. */
    private final boolean hasBatches;

    UnionNode(Pass pass, Operand[] operands, int count, Node[] subterms) {
        super(pass, operands, count, subterms);
        streamedWidth = !needsBlock()
                ? bitsets.length
                : bitsets.length < MIN_UNITED_BITSETS ? bitsets.length + 1 : Integer.MAX_VALUE;
        maySkipVectors = bitsets.length > BitsetUnion.WIDE_STREAMS && pass.planCount <= MAX_SKIPPING_PLANS;
        hasBatches = valueCount * pass.spanTiles > (long) MAX_UNBATCHED_VALUES * pass.getTileCount();
    }

    static UnionNode of(Pass pass, Operand bitset) {
        return new UnionNode(pass, new Operand[] {bitset}, 1, NO_SUBTERMS);
    }

    /** Returns whether {@link #appendRows} can list the members. */
    boolean isEnumerated() {
        return bitsets.length + runs.length + subterms.length == 0;
    }

    /** Returns the bitset or the enumerated operand that this union consists of, if it has no other. */
    @Nullable
    Operand findOnlyOperand() {
        if (bitsets.length + enumerated.length != 1 || runs.length + subterms.length > 0) {
            return null;
        }
        return bitsets.length == 1 ? bitsets[0] : enumerated[0];
    }

    /** Returns the number of rows that {@link #appendRows} writes. */
    long countRows(int fromTile, int toTile) {
        long count = 0;
        for (Operand operand : enumerated) {
            count += operand.countElements(fromTile, toTile);
        }
        return count;
    }

    /** Writes the members, once for each operand that has them, and returns their count. */
    int appendRows(long rows, int fromTile, int toTile) {
        loadValues(fromTile, toTile);
        int count = 0;
        for (Operand operand : enumerated) {
            count = operand.appendRows(rows, count, fromTile, toTile);
        }
        workspace.cost += count * Costs.VALUE + (long) enumerated.length * (toTile - fromTile) * Costs.LIST_TILE;
        return count;
    }

    @Override
    long estimateProbeCost(double rowCount) {
        long searchCost = (long) (rowCount * enumerated.length * Costs.LIST_PROBE);
        long filterCost = valueCount * Costs.VALUE
                + (long) (rowCount * Costs.VALUE + searchCost * Math.min(MAX_FALSE_POSITIVE_RATE, 8 * getDensity()));
        return super.estimateProbeCost(rowCount) - Math.max(0, searchCost - filterCost);
    }

    @Override
    boolean gainsFromCandidates(double selectivity) {
        return usesCandidates
                || skipsVectors(selectivity)
                || (selectivity <= CandidateFilter.MAX_SELECTIVITY
                        && valueCount >= (long) MIN_STAGE_VALUES * pass.getTileCount());
    }

    @Override
    boolean canShareScans() {
        return needsBlock() || bitsets.length > 1;
    }

    @Override
    int getOwnWidth() {
        return streamedWidth == Integer.MAX_VALUE ? 1 : streamedWidth;
    }

    @Override
    void requestOwnSpan(int fromTile, int toTile) {
        if (hasBatches) {
            table.requestRuns(workspace.prefetcher, fromTile, toTile);
        } else {
            super.requestOwnSpan(fromTile, toTile);
        }
    }

    @Override
    void appendOwnSpan(FusedPass target, int maxWidth, int fromTile, int toTile, Candidates candidates) {
        if (streamedWidth > maxWidth || findBitsetEnd(fromTile, toTile) < toTile) {
            super.appendOwnSpan(target, maxWidth, fromTile, toTile, candidates);
            return;
        }
        for (int index = 0; index < table.bitsetCount; index++) {
            if (fromTile < table.getBitsetTileCount(index)) {
                target.addOperand(table.getBitset(index, fromTile));
                workspace.cost += (toTile - fromTile) * Costs.BITSET_TILE;
            }
        }
        if (subterms.length > 0 || table.hasListedRows(fromTile, toTile)) {
            long block = workspace.allocateBitsets(toTile - fromTile);
            scatterSpan(block, uniteSubterms(block, fromTile, toTile, candidates), fromTile, toTile, candidates);
            target.addOperand(block);
        }
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        boolean isWritten = uniteSubterms(target, fromTile, toTile, candidates);
        boolean skipsVectors = skipsVectors(CandidateFilter.computeSelectivity(candidates, toTile - fromTile));
        // Each bitset that ends inside the span starts another group of tiles.
        for (int tile = fromTile; tile < toTile && table.bitsetCount > 0; ) {
            long block = target + (long) (tile - fromTile) * Bitsets.BYTES;
            int endTile = findBitsetEnd(tile, toTile);
            int sourceCount = isWritten ? 1 : 0;
            if (isWritten) {
                workspace.bitsetUnion.add(block);
            }
            for (int index = 0; index < table.bitsetCount; index++) {
                if (tile < table.getBitsetTileCount(index)) {
                    workspace.bitsetUnion.add(table.getBitset(index, tile));
                    sourceCount++;
                }
            }
            if (sourceCount == 0) {
                Bitsets.clear(block, endTile - tile);
            } else if (skipsVectors) {
                workspace.bitsetUnion.writeCandidates(block, endTile - tile, candidates.bitsets() + (block - target));
            } else {
                workspace.bitsetUnion.writeTo(block, endTile - tile);
            }
            workspace.cost += (long) sourceCount * (endTile - tile) * Costs.BITSET_TILE;
            tile = endTile;
        }
        scatterSpan(target, isWritten || table.bitsetCount > 0, fromTile, toTile, candidates);
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        if (bitsets.length <= PROBED_BITSETS_PER_STEP) {
            markMembers(rows, marks, rowCount, 0, fromTile, toTile);
            return;
        }
        long position = workspace.scratch.getPosition();
        long pending = workspace.allocateRows(rowCount);
        long pendingMarks = workspace.allocateMarks(rowCount);
        RowLists.copyRows(pending, rows, rowCount);
        int pendingCount = rowCount;
        for (int from = 0; from < bitsets.length && pendingCount > 0; from += PROBED_BITSETS_PER_STEP) {
            int to = Math.min(bitsets.length, from + PROBED_BITSETS_PER_STEP);
            for (int index = from; index < to; index++) {
                bitsets[index].markMembers(pending, pendingMarks, pendingCount);
            }
            workspace.cost += (long) pendingCount * (to - from) * Costs.BITSET_PROBE;
            pendingCount = RowLists.retainRows(pending, pendingMarks, pendingCount, false);
        }
        if (pendingCount > 0) {
            markMembers(pending, pendingMarks, pendingCount, bitsets.length, fromTile, toTile);
            pendingCount = RowLists.retainRows(pending, pendingMarks, pendingCount, false);
        }
        RowLists.markComplement(rows, marks, rowCount, pending, pendingCount);
        workspace.scratch.releaseTo(position);
    }

    /** Like {@link #markRows}, without the bitsets before {@code firstBitset}. */
    private void markMembers(long rows, long marks, int rowCount, int firstBitset, int fromTile, int toTile) {
        for (int index = firstBitset; index < bitsets.length; index++) {
            bitsets[index].markMembers(rows, marks, rowCount);
        }
        for (Operand operand : runs) {
            operand.markMembers(rows, marks, rowCount);
        }
        workspace.cost +=
                rowCount * ((bitsets.length - firstBitset) * Costs.BITSET_PROBE + runs.length * Costs.LIST_PROBE);
        if (enumerated.length > 0) {
            markInLists(rows, marks, rowCount, fromTile, toTile);
        }
        for (Node subterm : subterms) {
            subterm.markRows(rows, marks, rowCount, fromTile, toTile);
        }
    }

    /** Returns whether {@link BitsetUnion#writeCandidates} pays, if the candidates are the share {@code selectivity} of the rows. */
    private boolean skipsVectors(double selectivity) {
        return maySkipVectors && selectivity <= MAX_SKIPPING_SELECTIVITY;
    }

    /** Returns the first tile after {@code fromTile} at which a bitset ends, or at most {@code toTile}. */
    private int findBitsetEnd(int fromTile, int toTile) {
        int endTile = toTile;
        for (int index = 0; index < table.bitsetCount; index++) {
            int tileCount = table.getBitsetTileCount(index);
            endTile = tileCount > fromTile ? Math.min(endTile, tileCount) : endTile;
        }
        return endTile;
    }

    private void loadValues(int fromTile, int toTile) {
        for (Operand operand : enumerated) {
            operand.requestValues(workspace.prefetcher, fromTile, toTile);
        }
        workspace.prefetcher.loadExtents();
    }

    private boolean needsBlock() {
        return runs.length + enumerated.length + subterms.length > 0;
    }

    /** Returns whether there are any, which have then overwritten {@code target}. */
    private boolean uniteSubterms(long target, int fromTile, int toTile, Candidates candidates) {
        if (subterms.length == 0) {
            return false;
        }
        long position = workspace.scratch.getPosition();
        long block = workspace.allocateBitsets(toTile - fromTile);
        for (int index = 0; index < subterms.length; index++) {
            long source = subterms[index].provideSpan(index == 0 ? target : block, fromTile, toTile, candidates);
            if (source != target) {
                workspace.bitsetUnion.add(index == 0 ? source : target);
                workspace.bitsetUnion.add(source);
                workspace.bitsetUnion.writeTo(target, toTile - fromTile);
                workspace.cost += (toTile - fromTile) * Costs.SCRATCH_TILE;
            }
        }
        workspace.scratch.releaseTo(position);
        return true;
    }

    /** Adds the lists and runs to {@code block}, or overwrites it with them unless it {@code isWritten}. */
    private void scatterSpan(long block, boolean isWritten, int fromTile, int toTile, Candidates candidates) {
        long position = workspace.scratch.getPosition();
        int tileCount = toTile - fromTile;
        long spanValueCount = table.countValues(fromTile, toTile);
        double selectivity = CandidateFilter.computeSelectivity(candidates, tileCount);
        CandidateFilter filter = CandidateFilter.isFasterThanScattering(selectivity, spanValueCount / tileCount)
                ? new CandidateFilter(workspace, table, fromTile, toTile, candidates.bitsets(), selectivity)
                : null;
        int fromList = 0;
        do {
            int toList = hasBatches ? loadBatch(fromList, fromTile, toTile) : table.listCount;
            // Backwards, since the end of the block was written last and is still in the L1 cache.
            for (int tile = toTile - 1; tile >= fromTile; tile--) {
                long bitset = block + (long) (tile - fromTile) * Bitsets.BYTES;
                if (!isWritten && fromList == 0) {
                    Bitsets.fill(bitset, 0);
                }
                scatterLists(bitset, tile, fromList, toList, filter);
            }
            fromList = toList;
        } while (fromList < table.listCount);
        for (int index = 0; index < table.runsCount; index++) {
            workspace.cost += table.setRuns(index, block, fromTile, toTile);
        }
        workspace.cost += spanValueCount * Costs.VALUE + tileCount * Costs.SCRATCH_TILE;
        workspace.scratch.releaseTo(position);
    }

    /** Loads the span of the lists from {@code fromList} on until they have {@link #BATCH_VALUES}, and returns the next list. */
    private int loadBatch(int fromList, int fromTile, int toTile) {
        int list = fromList;
        for (long count = 0; list < table.listCount && count < BATCH_VALUES; list++) {
            count += table.requestList(workspace.prefetcher, list, fromTile, toTile);
        }
        workspace.prefetcher.loadExtents();
        return list;
    }

    private void scatterLists(long bitset, int tile, int fromList, int toList, @Nullable CandidateFilter filter) {
        for (int list = fromList; list < toList; list++) {
            if (filter != null && filter.acceptsList(list, tile)) {
                filter.addList(list, tile);
            } else {
                ValueLists.scatter(bitset, table.getValues(list, tile), table.getLength(list, tile));
            }
        }
        if (filter != null) {
            ValueLists.scatter(bitset, filter.values, filter.count);
            filter.count = 0;
        }
    }

    /** Searches each row in each list, unless it is cheaper to set the bits of the lists in a filter. */
    private void markInLists(long rows, long marks, int rowCount, int fromTile, int toTile) {
        long spanValueCount = valueCount * (toTile - fromTile) / pass.getTileCount();
        int filterTileCount =
                Math.clamp(spanValueCount / FILTER_VALUES, 1, Math.min(toTile - fromTile, MAX_FILTER_TILES));
        filterTileCount = Integer.highestOneBit(2 * filterTileCount - 1);
        long searchCost = (long) rowCount * enumerated.length * Costs.LIST_PROBE;
        long filterCost = (spanValueCount + rowCount) * Costs.VALUE + filterTileCount * Costs.SCRATCH_TILE;
        if (filterCost < searchCost) {
            markThroughFilter(rows, marks, rowCount, fromTile, toTile, filterTileCount);
            workspace.cost += filterCost;
        } else {
            workspace.prefetchSearches(enumerated, enumerated.length, rows, rowCount);
            searchRows(rows, marks, rowCount);
        }
    }

    /** The filter has a bit for the low bits of each member. It is exact if it has a tile for each, and otherwise a Bloom filter. */
    private void markThroughFilter(long rows, long marks, int rowCount, int fromTile, int toTile, int filterTileCount) {
        loadValues(fromTile, toTile);
        long position = workspace.scratch.getPosition();
        long filter = workspace.allocateBitsets(filterTileCount);
        int rowMask = filterTileCount * Bitsets.BITS - 1;
        Bitsets.clear(filter, filterTileCount);
        for (Operand operand : enumerated) {
            operand.scatterRows(filter, rowMask, fromTile, toTile);
        }
        if (filterTileCount >= toTile - fromTile) {
            RowLists.markInFilter(rows, marks, rowCount, filter, rowMask);
        } else {
            long subset = workspace.allocateRows(rowCount);
            long indexes = workspace.allocateRows(rowCount);
            int subsetCount = RowLists.selectInFilter(subset, indexes, rows, rowCount, filter, rowMask);
            long subsetMarks = workspace.allocateMarks(subsetCount);
            searchRows(subset, subsetMarks, subsetCount);
            RowLists.copyMarks(marks, indexes, subsetMarks, subsetCount);
        }
        workspace.scratch.releaseTo(position);
    }

    private void searchRows(long rows, long marks, int rowCount) {
        for (int index = 0; index < enumerated.length && rowCount > 0; index++) {
            enumerated[index].markMembers(rows, marks, rowCount);
        }
        workspace.cost += (long) rowCount * enumerated.length * Costs.LIST_PROBE;
    }
}
