package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.RowLists;

/** A union. A scan streams its bitsets, and scatters everything else into one block of scratch memory. */
final class UnionNode extends GroupNode {
    private static final Node[] NO_SUBTERMS = {};

    /** From this many bitsets on, uniting them in the block is no slower than clearing it and streaming them later. */
    private static final int MIN_UNITED_BITSETS = 3;

    /** A fuller Bloom filter passes too many rows. */
    private static final int MAX_FILTER_VALUES = Bitsets.BITS / 4;

    UnionNode(Pass pass, Operand[] operands, int count, Node[] subterms) {
        super(pass, operands, count, subterms);
    }

    static UnionNode of(Pass pass, Operand bitset) {
        return new UnionNode(pass, new Operand[] {bitset}, 1, NO_SUBTERMS);
    }

    /** Returns whether {@link #appendRows} can list the members. */
    boolean isEnumerated() {
        return bitsets.length + runs.length + subterms.length == 0;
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
        long searchCost = (long) (rowCount * enumerated.length * Costs.SEARCH);
        long filterCost = valueCount * Costs.VALUE + (long) (searchCost * Math.min(1, 8 * getDensity()));
        return super.estimateProbeCost(rowCount) - Math.max(0, searchCost - filterCost);
    }

    @Override
    boolean canShareScans() {
        return needsBlock() || bitsets.length > 1;
    }

    @Override
    int getOwnWidth() {
        return !needsBlock() ? bitsets.length : bitsets.length < MIN_UNITED_BITSETS ? bitsets.length + 1 : 1;
    }

    @Override
    void appendOwnSpan(FusedPass target, int maxWidth, int fromTile, int toTile, Candidates candidates) {
        boolean endsInSpan = false;
        for (Operand bitset : bitsets) {
            endsInSpan |= fromTile < bitset.tileCount && bitset.tileCount < toTile;
        }
        if (endsInSpan || getOwnWidth() > maxWidth || (needsBlock() && bitsets.length >= MIN_UNITED_BITSETS)) {
            super.appendOwnSpan(target, maxWidth, fromTile, toTile, candidates);
            return;
        }
        for (Operand bitset : bitsets) {
            if (fromTile < bitset.tileCount) {
                target.addOperand(bitset.getBitset(fromTile));
                workspace.cost += (toTile - fromTile) * Costs.BITSET_TILE;
            }
        }
        if (runs.length + subterms.length > 0 || lists.countValues(fromTile, toTile) > 0) {
            long block = workspace.allocateBitsets(toTile - fromTile);
            scatterSpan(block, uniteSubterms(block, fromTile, toTile, candidates), fromTile, toTile);
            target.addOperand(block);
        }
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        boolean isWritten = uniteSubterms(target, fromTile, toTile, candidates);
        // Each bitset that ends inside the span starts another group of tiles.
        for (int tile = fromTile; tile < toTile && bitsets.length > 0; ) {
            long block = target + (long) (tile - fromTile) * Bitsets.BYTES;
            int endTile = toTile;
            int sourceCount = isWritten ? 1 : 0;
            if (isWritten) {
                workspace.bitsetUnion.add(block);
            }
            for (Operand bitset : bitsets) {
                if (tile < bitset.tileCount) {
                    workspace.bitsetUnion.add(bitset.getBitset(tile));
                    endTile = Math.min(endTile, bitset.tileCount);
                    sourceCount++;
                }
            }
            if (sourceCount == 0) {
                Bitsets.clear(block, endTile - tile);
            } else {
                workspace.bitsetUnion.writeTo(block, endTile - tile);
            }
            workspace.cost += (long) sourceCount * (endTile - tile) * Costs.BITSET_TILE;
            tile = endTile;
        }
        scatterSpan(target, isWritten || bitsets.length > 0, fromTile, toTile);
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        for (Operand bitset : bitsets) {
            bitset.markMembers(rows, marks, rowCount);
        }
        for (Operand operand : runs) {
            operand.markMembers(rows, marks, rowCount);
        }
        workspace.cost += rowCount * (bitsets.length * Costs.BITSET_PROBE + runs.length * Costs.SEARCH);
        if (enumerated.length > 0) {
            markInLists(rows, marks, rowCount, fromTile, toTile);
        }
        for (Node subterm : subterms) {
            subterm.markRows(rows, marks, rowCount, fromTile, toTile);
        }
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
    private void scatterSpan(long block, boolean isWritten, int fromTile, int toTile) {
        // Backwards, since the end of the block was written last and is still in the L1 cache.
        for (int tile = toTile - 1; tile >= fromTile; tile--) {
            long bitset = block + (long) (tile - fromTile) * Bitsets.BYTES;
            if (!isWritten) {
                Bitsets.fill(bitset, 0);
            }
            lists.scatterTile(bitset, tile);
        }
        for (Operand operand : runs) {
            workspace.cost += operand.setRuns(block, fromTile, toTile);
        }
        workspace.cost += lists.countValues(fromTile, toTile) * Costs.VALUE + (toTile - fromTile) * Costs.SCRATCH_TILE;
    }

    /** If it pays, a Bloom filter whose hash is the offset of a row in its tile discards most rows without a search. */
    private void markInLists(long rows, long marks, int rowCount, int fromTile, int toTile) {
        long spanValueCount = valueCount * (toTile - fromTile) / pass.getTileCount();
        long searchCost = (long) rowCount * enumerated.length * Costs.SEARCH;
        long filterCost = spanValueCount * Costs.VALUE + Costs.SCRATCH_TILE + 2L * rowCount * Costs.VALUE;
        if (spanValueCount > MAX_FILTER_VALUES || filterCost >= searchCost) {
            workspace.prefetchSearches(enumerated, enumerated.length, rows, rowCount);
            for (Operand operand : enumerated) {
                operand.markMembers(rows, marks, rowCount);
            }
            workspace.cost += searchCost;
            return;
        }
        loadValues(fromTile, toTile);
        long position = workspace.scratch.getPosition();
        long filter = workspace.allocateBitsets(1);
        Bitsets.fill(filter, 0);
        for (Operand operand : enumerated) {
            operand.scatterOffsets(filter, fromTile, toTile);
        }
        long subset = workspace.allocateRows(rowCount);
        int subsetCount = RowLists.selectOffsets(subset, rows, rowCount, filter);
        long subsetMarks = workspace.allocateMarks(subsetCount);
        for (int index = 0; index < enumerated.length && subsetCount > 0; index++) {
            enumerated[index].markMembers(subset, subsetMarks, subsetCount);
        }
        workspace.cost += filterCost + (long) subsetCount * enumerated.length * Costs.SEARCH;
        RowLists.markSubset(rows, marks, rowCount, subset, RowLists.retainRows(subset, subsetMarks, subsetCount, true));
        workspace.scratch.releaseTo(position);
    }
}
