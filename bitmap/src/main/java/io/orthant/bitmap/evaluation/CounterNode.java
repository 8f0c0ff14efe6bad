package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCounters;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;

/**
 * A threshold or a parity. A scan counts per row with one bitset per binary digit. For a threshold, the counters start so high that
 * they overflow when they reach it.
 */
final class CounterNode extends GroupNode {
    /** Incrementing this many counters one by one costs as much as scattering a list and adding it as a bitset. */
    private static final int MAX_INCREMENTS_PER_TILE = 192;

    private final int threshold;
    private final int digitCount;

    /** The bitsets that wait to be added together. */
    private final long[] addends = new long[BitCounters.ADDEND_COUNT];

    private int addendCount;

    CounterNode(Pass pass, int threshold, Operand[] operands, int count, Node[] subterms) {
        super(pass, operands, count, subterms);
        this.threshold = threshold;
        digitCount = threshold == Term.Group.PARITY ? 2 : Math.max(2, countDigits(threshold - 1));
        scanCost += valueCount * Costs.VALUE
                + (long) pass.getTileCount() * (digitCount + bitsets.length + runs.length) * Costs.SCRATCH_TILE;
        probeCost += (count + (long) subterms.length) * Costs.VALUE;
        cardinality = Math.ceilDiv(cardinality, Math.max(1, threshold));
        usesCandidates |= valueCount > 0;
    }

    static int countDigits(int number) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(number);
    }

    @Override
    void writeSpan(long target, int fromTile, int toTile, Candidates candidates) {
        long position = workspace.scratch.getPosition();
        long stride = Workspace.computeStride(toTile - fromTile);
        long digits = workspace.scratch.allocate(digitCount * stride);
        if (threshold == Term.Group.PARITY) {
            countSpan(new BitCounters(target, digits - target, 2, digits + stride), 0, fromTile, toTile, candidates);
        } else {
            BitCounters counters = new BitCounters(digits, stride, digitCount, target);
            countSpan(counters, (1L << digitCount) - threshold, fromTile, toTile, candidates);
        }
        workspace.scratch.releaseTo(position);
    }

    /** The overflow is the highest digit, whose weight alone reaches the threshold. */
    @Override
    int getPartialDigitCount() {
        return threshold == Term.Group.PARITY ? 1 : digitCount + 1;
    }

    /** A {@code register} without the digit of the overflow suffices if no count can reach that. */
    @Override
    void writePartialResult(Operand register, int fromTile, int toTile) {
        if (threshold == Term.Group.PARITY) {
            super.writePartialResult(register, fromTile, toTile);
            return;
        }
        long position = workspace.scratch.getPosition();
        long digits = register.getBitset(fromTile);
        long stride = register.getDigitStride();
        long overflow = register.count > digitCount
                ? digits + digitCount * stride
                : workspace.allocateBitsets(toTile - fromTile);
        countSpan(new BitCounters(digits, stride, digitCount, overflow), 0, fromTile, toTile, Candidates.ALL_ROWS);
        workspace.scratch.releaseTo(position);
    }

    @Override
    void markRows(long rows, long marks, int rowCount, int fromTile, int toTile) {
        long[] sums = countOperands(rows, rowCount, fromTile, toTile);
        for (int index = 0; index < rowCount; index++) {
            if (Term.Group.acceptsCount(threshold, sums[index])) {
                Memory.putInt(marks, index, 1);
            }
        }
    }

    /** Returns for each row how many operands have it. */
    private long[] countOperands(long rows, int rowCount, int fromTile, int toTile) {
        long position = workspace.scratch.getPosition();
        long marks = workspace.allocateMarks(rowCount);
        long[] sums = new long[rowCount];
        workspace.prefetchSearches(enumerated, enumerated.length, rows, rowCount);
        for (Operand[] operands : new Operand[][] {bitsets, runs, enumerated}) {
            for (Operand operand : operands) {
                operand.addCounts(sums, rows, marks);
            }
        }
        for (Node subterm : subterms) {
            subterm.markRows(rows, marks, rowCount, fromTile, toTile);
            RowLists.addMarks(sums, marks, 1);
        }
        workspace.cost += rowCount * probeCost;
        workspace.scratch.releaseTo(position);
        return sums;
    }

    private void countSpan(BitCounters counters, long initialValue, int fromTile, int toTile, Candidates candidates) {
        int tileCount = toTile - fromTile;
        long stride = Workspace.computeStride(tileCount);
        long blocks = workspace.scratch.allocate(addends.length * stride);
        counters.resetTiles(initialValue, tileCount);
        workspace.cost += (long) tileCount * digitCount * Costs.SCRATCH_TILE;
        // The lists come first, since an increment is fast only while few counters carry.
        double selectivity = CandidateFilter.computeSelectivity(candidates, tileCount);
        for (int tile = fromTile; tile < toTile && table.listCount > 0; tile++) {
            long candidateBitset =
                    selectivity > 0.5 ? 0 : candidates.bitsets() + (long) (tile - fromTile) * Bitsets.BYTES;
            addLists(counters.skipTiles(tile - fromTile), tile, blocks, candidateBitset, selectivity);
        }
        for (Operand bitset : bitsets) {
            int bitsetTileCount = bitset.countElements(fromTile, toTile);
            workspace.cost += estimateScanCost(bitset, bitsetTileCount);
            if (bitset.count > 1 || bitsetTileCount < tileCount) {
                counters.addNumbers(bitset.getBitset(fromTile), bitset.getDigitStride(), bitset.count, bitsetTileCount);
            } else {
                addBitsets(counters, bitset.getBitset(fromTile), tileCount);
            }
        }
        for (int index = 0; index < table.runsCount; index++) {
            long block = blocks + addendCount * stride;
            Bitsets.clear(block, tileCount);
            workspace.cost += table.setRuns(index, block, fromTile, toTile);
            addBitsets(counters, block, tileCount);
        }
        for (Node subterm : subterms) {
            addBitsets(
                    counters,
                    subterm.provideSpan(blocks + addendCount * stride, fromTile, toTile, candidates),
                    tileCount);
        }
        flushAddends(counters, tileCount);
    }

    /** @param candidates 0 if there are too many to be worth testing */
    private void addLists(BitCounters counters, int tile, long blocks, long candidates, double selectivity) {
        long valueCount = table.countValues(tile, tile + 1);
        long position = workspace.scratch.getPosition();
        CandidateFilter filter =
                candidates == 0 ? null : new CandidateFilter(workspace, table, tile, tile + 1, candidates, selectivity);
        double maxLength = MAX_INCREMENTS_PER_TILE / (filter == null ? 1 : selectivity);
        for (int list = 0; list < table.listCount; list++) {
            int length = table.getLength(list, tile);
            if (length > maxLength && !table.isMergedList(list)) {
                continue;
            }
            if (filter == null) {
                counters.addValues(table.getValues(list, tile), length);
                workspace.cost += length * Costs.VALUE;
            } else {
                filter.addList(list, tile);
            }
        }
        if (filter != null) {
            filter.removeOtherValues(tile);
            counters.addValues(filter.values, filter.count);
            workspace.cost += 2L * filter.count * Costs.VALUE;
        }
        for (int list = 0; list < table.listCount; list++) {
            int length = table.getLength(list, tile);
            if (length > maxLength && !table.isMergedList(list)) {
                long block = blocks + addendCount * Workspace.computeStride(1);
                Bitsets.fill(block, 0);
                ValueLists.scatter(block, table.getValues(list, tile), length);
                addBitsets(counters, block, 1);
            }
        }
        flushAddends(counters, 1);
        workspace.cost += valueCount * Costs.VALUE;
        workspace.scratch.releaseTo(position);
    }

    private void addBitsets(BitCounters counters, long addend, int tileCount) {
        addends[addendCount++] = addend;
        workspace.cost += tileCount * Costs.SCRATCH_TILE;
        if (addendCount == addends.length) {
            flushAddends(counters, tileCount);
        }
    }

    private void flushAddends(BitCounters counters, int tileCount) {
        if (addendCount > 0) {
            Arrays.fill(addends, addendCount, addends.length, Bitsets.EMPTY);
            counters.addBitsets(addends, tileCount);
            addendCount = 0;
        }
    }
}
