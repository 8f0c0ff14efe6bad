package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagView;
import java.util.Arrays;

/**
 * Streams the bitsets of all unions through one {@link FusedPass}. The lists and runs of a union are first scattered into a
 * block of scratch memory. Each loop over bitsets starts with a full memory latency, so it covers a <em>span</em> of tiles.
 *
 * <p>Between two spans, the other scans of a shared pass evict this one from the CPU cache. So it copies what it needs of
 * its operands into a few adjacent arrays.
 */
final class StreamScan implements Scan {
    /** An element of {@link #bitsets} has its number of tiles in the window above this many bits of address. */
    private static final int ADDRESS_BITS = 56;

    // The columns of a row of bounds.
    private static final int BITSETS = 0;
    private static final int LISTS = 1;
    private static final int RUNS = 2;
    private static final int COLUMN_COUNT = 3;

    private final Window window;
    private final int spanTiles;
    private final int unionCount;
    private final boolean isLastExcluded;

    /** A row for each union and one for the end, with the index of the first operand of each encoding. */
    private final char[] bounds;

    /** At the first tile of the window. */
    private final long[] bitsets;

    private final long[] listValues;
    private final Operand[] runs;

    /** A row for each tile of the window and one for the end, with the index of each list's first value. */
    private final int[] listStarts;

    /** Has a bit for each tile of the window that is the last of a bitset or of the window, and so ends a span. */
    private final long lastTiles;

    /** Has a bit for each union whose bitsets are united in its block, so that the operands fit the pass. */
    private final int unitedUnions;

    /** Relative to the window, like all tiles in the private methods. */
    private int nextTile;

    StreamScan(Window window, Union[] unions, int spanTiles) {
        this.window = window;
        unionCount = unions.length;
        isLastExcluded = unions[unionCount - 1].isExcluded;
        bounds = new char[(unionCount + 1) * COLUMN_COUNT];
        Buffers buffers = window.workspace.scanBuffers;
        for (int index = 0; index < unionCount; index++) {
            collectOperands(index, unions[index], buffers);
        }
        bitsets = Arrays.copyOf(buffers.bitsets, getBound(unionCount, BITSETS));
        runs = Arrays.copyOf(buffers.runs, getBound(unionCount, RUNS));
        listValues = new long[getBound(unionCount, LISTS)];
        listStarts = new int[(window.getTileCount() + 1) * listValues.length];
        for (int list = 0; list < listValues.length; list++) {
            Operand operand = buffers.lists[list];
            listValues[list] = operand.values;
            for (int tile = 0; tile <= window.getTileCount(); tile++) {
                listStarts[tile * listValues.length + list] = operand.getListStart(window.fromTile + tile);
            }
        }
        long ends = 1L << (window.getTileCount() - 1);
        for (long bitset : bitsets) {
            ends |= 1L << ((bitset >>> ADDRESS_BITS) - 1);
        }
        lastTiles = ends;
        // With nothing to stream, the blocks of a single tile stay in the L1 cache.
        this.spanTiles = bitsets.length > 0 ? spanTiles : 1;
        unitedUnions = chooseUnitedUnions();
    }

    /** Holds the operands of a new scan until their numbers are known. */
    static final class Buffers {
        /** A union also has up to two registers, or one and a merged list. */
        private static final int CAPACITY = FusedPass.MAX_OPERANDS * (Clause.MAX_TAGS + 2);

        private final long[] bitsets = new long[CAPACITY];
        private final Operand[] lists = new Operand[CAPACITY];
        private final Operand[] runs = new Operand[CAPACITY];
    }

    @Override
    public int getNextTile() {
        return window.fromTile + nextTile;
    }

    @Override
    public void requestOperands() {
        Prefetcher prefetcher = window.workspace.prefetcher;
        int toTile = findSpanEnd();
        for (int list = 0; list < listValues.length; list++) {
            long start = getListStart(list, nextTile);
            prefetcher.addExtent(
                    listValues[list] + start * Character.BYTES, (getListStart(list, toTile) - start) * Character.BYTES);
        }
        for (Operand operand : runs) {
            operand.requestRuns(prefetcher, getNextTile(), window.fromTile + toTile);
        }
    }

    @Override
    public int advance(long target) {
        int fromTile = nextTile;
        nextTile = findSpanEnd();
        int scatteredUnions = 0;
        for (int union = 0; union < unionCount; union++) {
            if (seekElements(union, fromTile) > 0) {
                scatteredUnions |= 1 << union;
            } else if (!isExcluded(union) && !hasBitset(union, fromTile)) {
                Bitsets.clear(target, target == 0 ? 0 : nextTile - fromTile);
                window.workspace.cost += Costs.SCRATCH_TILE;
                return 0;
            }
        }
        for (int union = 0; union < unionCount; union++) {
            addClause(union, fromTile, (scatteredUnions >>> union & 1) != 0);
        }
        return window.workspace.fusedPass.execute(target, nextTile - fromTile);
    }

    /** Returns the number of a union's values and runs in the span. */
    private int seekElements(int union, int fromTile) {
        int count = 0;
        for (int list = getBound(union, LISTS); list < getBound(union + 1, LISTS); list++) {
            count += getListStart(list, nextTile) - getListStart(list, fromTile);
        }
        for (int index = getBound(union, RUNS); index < getBound(union + 1, RUNS); index++) {
            count += runs[index].seek(window.fromTile + fromTile, getNextTile());
        }
        return count;
    }

    private void addClause(int union, int fromTile, boolean isScattered) {
        Workspace workspace = window.workspace;
        int tileCount = nextTile - fromTile;
        boolean isUnited = (unitedUnions >>> union & 1) != 0;
        int bitsetCount = 0;
        for (int index = getBound(union, BITSETS); index < getBound(union + 1, BITSETS); index++) {
            if (fromTile < bitsets[index] >>> ADDRESS_BITS) {
                long address = (bitsets[index] & ((1L << ADDRESS_BITS) - 1)) + (long) fromTile * Bitsets.BYTES;
                bitsetCount++;
                if (isUnited) {
                    workspace.bitsetUnion.add(address);
                } else {
                    workspace.fusedPass.addOperand(address);
                }
            }
        }
        workspace.cost += tileCount * (bitsetCount * Costs.BITSET_TILE + (isScattered ? Costs.SCRATCH_TILE : 0));
        long block = workspace.getBlock(union);
        if (isUnited && bitsetCount > 0) {
            workspace.bitsetUnion.writeTo(block, tileCount);
            workspace.fusedPass.addOperand(block);
        } else if (isScattered) {
            Bitsets.clear(block, tileCount);
            workspace.fusedPass.addOperand(block);
        } else if (bitsetCount == 0) {
            return;
        }
        scatterElements(union, fromTile, block);
        workspace.fusedPass.endClause(isExcluded(union));
    }

    private void scatterElements(int union, int fromTile, long block) {
        long cost = 0;
        // Backwards, since the end of the block was written last and is still in the L1 cache.
        for (int tile = nextTile - 1; tile >= fromTile; tile--) {
            long bitset = block + (long) (tile - fromTile) * Bitsets.BYTES;
            for (int list = getBound(union, LISTS); list < getBound(union + 1, LISTS); list++) {
                int start = getListStart(list, tile);
                int count = getListStart(list, tile + 1) - start;
                ValueLists.scatter(bitset, listValues[list] + (long) start * Character.BYTES, count);
                cost += count * Costs.VALUE;
            }
        }
        for (int index = getBound(union, RUNS); index < getBound(union + 1, RUNS); index++) {
            cost += runs[index].scatterTo(block);
        }
        window.workspace.cost += cost;
    }

    private int findSpanEnd() {
        return nextTile + Math.min(spanTiles, Long.numberOfTrailingZeros(lastTiles >>> nextTile) + 1);
    }

    private boolean hasBitset(int union, int tile) {
        for (int index = getBound(union, BITSETS); index < getBound(union + 1, BITSETS); index++) {
            if (tile < bitsets[index] >>> ADDRESS_BITS) {
                return true;
            }
        }
        return false;
    }

    private boolean isExcluded(int union) {
        return isLastExcluded && union == unionCount - 1;
    }

    private int getBound(int union, int column) {
        return bounds[union * COLUMN_COUNT + column];
    }

    private int getListStart(int list, int tile) {
        return listStarts[tile * listValues.length + list];
    }

    private int countOperands(int union, int column) {
        return getBound(union + 1, column) - getBound(union, column);
    }

    private void collectOperands(int index, Union union, Buffers buffers) {
        int end = (index + 1) * COLUMN_COUNT;
        System.arraycopy(bounds, end - COLUMN_COUNT, bounds, end, COLUMN_COUNT);
        for (Operand operand : union.operands) {
            if (operand.getSize() == 0 || ListMerger.isMerged(operand, window)) {
                continue;
            }
            switch (operand.encoding) {
                case TagView.BITSET ->
                    buffers.bitsets[bounds[end + BITSETS]++] =
                            (long) operand.getSize() << ADDRESS_BITS | operand.getElements();
                case TagView.LIST -> buffers.lists[bounds[end + LISTS]++] = operand;
                default -> buffers.runs[bounds[end + RUNS]++] = operand;
            }
        }
        Operand merged = ListMerger.mergeOperands(union.operands, window);
        if (merged != null) {
            buffers.lists[bounds[end + LISTS]++] = merged;
        }
    }

    /** Chooses the widest unions until the rest fit one pass. */
    private int chooseUnitedUnions() {
        for (int united = 0; ; ) {
            int widest = 0;
            int maxWidth = 0;
            int totalWidth = 0;
            for (int union = 0; union < unionCount; union++) {
                int blockCount = Math.min(1, countOperands(union, LISTS) + countOperands(union, RUNS));
                int width = (united >>> union & 1) != 0 ? 1 : countOperands(union, BITSETS) + blockCount;
                totalWidth += width;
                if (width > maxWidth) {
                    maxWidth = width;
                    widest = union;
                }
            }
            if (totalWidth <= FusedPass.MAX_OPERANDS) {
                return united;
            }
            united |= 1 << widest;
        }
    }
}
