package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagView;

/**
 * The enumerated operands of a group, arranged for scans. Between two spans, the other plans of a pass evict a node from the CPU
 * cache. So the bounds of all lists in a tile are adjacent here. The short lists and single rows are merged into one list, since each
 * would cost a cache miss and a mispredicted branch in every tile. That list is the last, is unsorted, and may repeat values.
 */
final class TileLists {
    static final TileLists EMPTY = new TileLists();

    /** Per tile. Copying a longer list costs more than a loop of its own. */
    private static final int MAX_MERGED_VALUES = 64;

    private final int firstTile;
    private final long[] values;

    /** For each tile and list, the index of the first value and the number of values. */
    private final int[] extents;

    private final boolean hasMergedList;

    private TileLists() {
        firstTile = 0;
        values = new long[0];
        extents = new int[0];
        hasMergedList = false;
    }

    TileLists(Pass pass, Operand[] operands) {
        firstTile = pass.fromTile;
        Operand[] merged = new Operand[operands.length];
        int mergedCount = 0;
        for (Operand operand : operands) {
            if (isMerged(operand, operands.length)) {
                merged[mergedCount++] = operand;
            }
        }
        hasMergedList = mergedCount > 0;
        values = new long[operands.length - mergedCount + (hasMergedList ? 1 : 0)];
        extents = new int[2 * values.length * pass.getTileCount()];
        int list = 0;
        for (Operand operand : operands) {
            if (!isMerged(operand, operands.length)) {
                values[list] = operand.getValues();
                for (int tile = firstTile; tile < Math.min(pass.toTile, operand.tileCount); tile++) {
                    int start = operand.getListStart(tile);
                    setExtent(list, tile, start, operand.getListEnd(tile) - start);
                }
                list++;
            }
        }
        if (hasMergedList) {
            mergeOperands(pass, merged, mergedCount);
        }
        pass.workspace.cost += (long) operands.length * pass.getTileCount() * Costs.LIST_TILE;
    }

    /** Returns the most memory that an enumerated operand adds to an instance. */
    static long computeMaxBytes(Operand operand, int tileCount) {
        return isMerged(operand, Integer.MAX_VALUE)
                ? (long) operand.count * (operand.encoding == TagView.ROWS ? 2 * Integer.BYTES : 0)
                        + (long) operand.count * Character.BYTES
                : 2L * tileCount * Integer.BYTES;
    }

    int getListCount() {
        return values.length;
    }

    boolean isMergedList(int list) {
        return hasMergedList && list == values.length - 1;
    }

    long getValues(int list, int tile) {
        return values[list] + (long) extents[getExtentIndex(list, tile)] * Character.BYTES;
    }

    int getLength(int list, int tile) {
        return extents[getExtentIndex(list, tile) + 1];
    }

    long countValues(int fromTile, int toTile) {
        long count = 0;
        for (int index = getExtentIndex(0, fromTile); index < getExtentIndex(0, toTile); index += 2) {
            count += extents[index + 1];
        }
        return count;
    }

    void requestTiles(Prefetcher prefetcher, int fromTile, int toTile) {
        for (int list = 0; list < values.length; list++) {
            for (int tile = fromTile; tile < toTile; tile++) {
                prefetcher.addExtent(getValues(list, tile), (long) getLength(list, tile) * Character.BYTES);
            }
        }
    }

    /** Sets the bits of all values in {@code tile}. */
    void scatterTile(long bitset, int tile) {
        for (int list = 0; list < values.length; list++) {
            ValueLists.scatter(bitset, getValues(list, tile), getLength(list, tile));
        }
    }

    private static boolean isMerged(Operand operand, int operandCount) {
        return operand.encoding == TagView.ROWS
                || (operandCount > 1 && operand.count <= (long) MAX_MERGED_VALUES * operand.tileCount);
    }

    private void mergeOperands(Pass pass, Operand[] operands, int operandCount) {
        Workspace workspace = pass.workspace;
        long valueCount = 0;
        long maxRowCount = 0;
        for (int index = 0; index < operandCount; index++) {
            valueCount += operands[index].count;
            maxRowCount += operands[index].encoding == TagView.ROWS ? operands[index].count : 0;
            operands[index].requestValues(workspace.prefetcher, pass.fromTile, pass.toTile);
        }
        workspace.prefetcher.loadExtents();
        long target = workspace.scratch.allocate(valueCount * Character.BYTES);
        long position = workspace.scratch.getPosition();
        long rows = workspace.scratch.allocate((2 * maxRowCount + pass.getTileCount()) * Integer.BYTES);
        long links = rows + maxRowCount * Integer.BYTES;
        long heads = links + (maxRowCount - pass.fromTile) * Integer.BYTES;
        int rowCount = 0;
        int listCount = 0;
        for (int index = 0; index < operandCount; index++) {
            if (operands[index].encoding == TagView.ROWS) {
                rowCount = operands[index].appendRows(rows, rowCount, pass.fromTile, pass.toTile);
            } else {
                operands[listCount++] = operands[index];
            }
        }
        linkRows(pass, rows, rowCount, links, heads);
        values[values.length - 1] = target;
        for (int tile = pass.fromTile, count = 0; tile < pass.toTile; tile++) {
            int start = count;
            for (int index = Memory.getInt(heads, tile); index >= 0; index = Memory.getInt(links, index)) {
                ValueLists.putValue(target, count++, Memory.getInt(rows, index));
            }
            count = appendLists(target, count, operands, listCount, tile);
            setExtent(values.length - 1, tile, start, count - start);
        }
        workspace.scratch.releaseTo(position);
    }

    /** Links the rows of each tile by index, from {@code heads} until -1. */
    private static void linkRows(Pass pass, long rows, int rowCount, long links, long heads) {
        for (int tile = pass.fromTile; tile < pass.toTile; tile++) {
            Memory.putInt(heads, tile, -1);
        }
        for (int index = 0; index < rowCount; index++) {
            int tile = Memory.getInt(rows, index) >>> IdInterval.CHUNK_BITS;
            Memory.putInt(links, index, Memory.getInt(heads, tile));
            Memory.putInt(heads, tile, index);
        }
    }

    private static int appendLists(long target, int count, Operand[] lists, int listCount, int tile) {
        int newCount = count;
        for (int index = 0; index < listCount; index++) {
            Operand list = lists[index];
            if (tile < list.tileCount) {
                int start = list.getListStart(tile);
                int length = list.getListEnd(tile) - start;
                ValueLists.copy(target, newCount, list.getValues() + (long) start * Character.BYTES, length);
                newCount += length;
            }
        }
        return newCount;
    }

    private void setExtent(int list, int tile, int start, int length) {
        extents[getExtentIndex(list, tile)] = start;
        extents[getExtentIndex(list, tile) + 1] = length;
    }

    private int getExtentIndex(int list, int tile) {
        return 2 * ((tile - firstTile) * values.length + list);
    }
}
