package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagView;

/**
 * The operands of a group, arranged for scans. Between two spans, the other plans of a pass evict a node from the CPU caches. So all that
 * a span needs lies in one array: the addresses of the operands, and then for each tile its number of values and the bounds of each list and
 * of each operand's runs. The short lists and single rows are merged into one list, since each would cost a cache miss and a mispredicted
 * branch in every tile. That list is the last, is unsorted, and may repeat values.
 */
final class OperandTable {
    /** Per tile. Copying a longer list costs more than a loop of its own. */
    private static final int MAX_MERGED_VALUES = 64;

    /** A bitset's entry has its tile count above its address. */
    private static final int ADDRESS_BITS = 48;

    final int bitsetCount;
    final int listCount;
    final int runsCount;
    private final int firstTile;
    private final boolean hasMergedList;
    private final long[] entries;

    OperandTable(Pass pass, Operand[] bitsets, Operand[] enumerated, Operand[] runs) {
        firstTile = pass.fromTile;
        int mergedCount = 0;
        for (Operand operand : enumerated) {
            mergedCount += isMerged(operand, enumerated.length) ? 1 : 0;
        }
        hasMergedList = mergedCount > 0;
        bitsetCount = bitsets.length;
        listCount = enumerated.length - mergedCount + (hasMergedList ? 1 : 0);
        runsCount = runs.length;
        int entryCount = listCount + runsCount == 0 ? bitsetCount : locateTile(pass.toTile);
        pass.workspace.reserveHeapBytes((long) entryCount * Long.BYTES);
        entries = new long[entryCount];
        for (int index = 0; index < bitsetCount; index++) {
            entries[index] = (long) bitsets[index].tileCount << ADDRESS_BITS | bitsets[index].address;
        }
        int list = 0;
        for (Operand operand : enumerated) {
            if (!isMerged(operand, enumerated.length)) {
                addList(list++, operand, Math.min(pass.toTile, operand.tileCount));
            }
        }
        if (hasMergedList) {
            mergeOperands(pass, enumerated, mergedCount);
        }
        for (int index = 0; index < runsCount; index++) {
            addRuns(listCount + index, runs[index], pass.toTile);
        }
        pass.workspace.cost += (long) (enumerated.length + runsCount) * pass.getTileCount() * Costs.LIST_TILE;
    }

    /** Returns the most memory that an operand other than a bitset adds to an instance. */
    static long computeMaxBytes(Operand operand, int tileCount) {
        return operand.isEnumerated() && isMerged(operand, Integer.MAX_VALUE)
                ? (long) operand.count * (operand.encoding == TagView.ROWS ? 2 * Integer.BYTES : 0)
                        + (long) operand.count * Character.BYTES
                : (long) tileCount * Long.BYTES;
    }

    long getBitset(int index, int tile) {
        return (entries[index] & (1L << ADDRESS_BITS) - 1) + (long) tile * Bitsets.BYTES;
    }

    /** Later tiles of the bitset are empty. */
    int getBitsetTileCount(int index) {
        return (int) (entries[index] >>> ADDRESS_BITS);
    }

    boolean isMergedList(int list) {
        return hasMergedList && list == listCount - 1;
    }

    long getValues(int list, int tile) {
        return entries[bitsetCount + list] + (long) getStart(list, tile) * Character.BYTES;
    }

    int getLength(int list, int tile) {
        return getEnd(list, tile) - getStart(list, tile);
    }

    long countValues(int fromTile, int toTile) {
        long count = 0;
        for (int tile = fromTile; tile < toTile && listCount > 0; tile++) {
            count += entries[locateTile(tile)];
        }
        return count;
    }

    /** Returns whether a list or a run has a row in the tiles. */
    boolean hasListedRows(int fromTile, int toTile) {
        long count = countValues(fromTile, toTile);
        for (int index = 0; index < runsCount; index++) {
            count += countRuns(index, fromTile, toTile);
        }
        return count > 0;
    }

    /** Returns the number of runs of one operand that overlap the tiles. */
    private int countRuns(int index, int fromTile, int toTile) {
        return getEnd(listCount + index, toTile - 1) - getStart(listCount + index, fromTile);
    }

    void requestTiles(Prefetcher prefetcher, int fromTile, int toTile) {
        for (int list = 0; list < listCount; list++) {
            requestList(prefetcher, list, fromTile, toTile);
        }
        requestRuns(prefetcher, fromTile, toTile);
    }

    /** Returns about the number of requested values. */
    int requestList(Prefetcher prefetcher, int list, int fromTile, int toTile) {
        int count = 0;
        for (int tile = fromTile; tile < toTile; ) {
            int start = getStart(list, tile);
            int end = getEnd(list, tile++);
            while (tile < toTile && Operand.isAdjacent(end, getStart(list, tile))) {
                end = getEnd(list, tile++);
            }
            count += end - start;
            prefetcher.addExtent(
                    entries[bitsetCount + list] + (long) start * Character.BYTES,
                    (long) (end - start) * Character.BYTES);
        }
        return count;
    }

    void requestRuns(Prefetcher prefetcher, int fromTile, int toTile) {
        for (int index = 0; index < runsCount; index++) {
            prefetcher.addExtent(getRuns(index, fromTile), (long) countRuns(index, fromTile, toTile) * Long.BYTES);
        }
    }

    /** Sets the bits of one operand's runs in one contiguous bitset per tile, and returns the cost. */
    long setRuns(int index, long bitsets, int fromTile, int toTile) {
        int count = countRuns(index, fromTile, toTile);
        Bitsets.setRuns(bitsets, fromTile * Bitsets.BITS, toTile * Bitsets.BITS - 1, getRuns(index, fromTile), count);
        return count * Costs.RUN;
    }

    private long getRuns(int index, int tile) {
        return entries[bitsetCount + listCount + index] + (long) getStart(listCount + index, tile) * Long.BYTES;
    }

    private void addList(int list, Operand operand, int toTile) {
        entries[bitsetCount + list] = operand.getValues();
        for (int tile = firstTile; tile < toTile; tile++) {
            setListBounds(list, tile, operand.getListStart(tile), operand.getListEnd(tile));
        }
    }

    /** A run belongs to each tile that it overlaps. */
    private void addRuns(int column, Operand operand, int toTile) {
        entries[bitsetCount + column] = operand.address;
        for (int tile = firstTile, start = operand.findStart(tile), end = start; tile < toTile; tile++) {
            while (end < operand.count && Memory.getInt(operand.address, 2 * end) >>> IdInterval.CHUNK_BITS <= tile) {
                end++;
            }
            setBounds(column, tile, start, end);
            boolean continues =
                    end > start && Memory.getInt(operand.address, 2 * end - 1) >>> IdInterval.CHUNK_BITS > tile;
            start = continues ? end - 1 : end;
        }
    }

    private static boolean isMerged(Operand operand, int operandCount) {
        return operand.encoding == TagView.ROWS
                || (operandCount > 1 && operand.count <= (long) MAX_MERGED_VALUES * operand.tileCount);
    }

    private void mergeOperands(Pass pass, Operand[] enumerated, int operandCount) {
        Workspace workspace = pass.workspace;
        Operand[] operands = new Operand[operandCount];
        long valueCount = 0;
        long maxRowCount = 0;
        for (int source = 0, index = 0; index < operandCount; source++) {
            Operand operand = enumerated[source];
            if (isMerged(operand, enumerated.length)) {
                operands[index++] = operand;
                valueCount += operand.count;
                maxRowCount += operand.encoding == TagView.ROWS ? operand.count : 0;
                operand.requestValues(workspace.prefetcher, pass.fromTile, pass.toTile);
            }
        }
        workspace.prefetcher.loadExtents();
        long target = workspace.scratch.allocate(valueCount * Character.BYTES);
        long position = workspace.scratch.getPosition();
        long rows = workspace.scratch.allocate((2 * maxRowCount + pass.getTileCount()) * Integer.BYTES);
        long links = rows + maxRowCount * Integer.BYTES;
        long heads = links + (maxRowCount - pass.fromTile) * Integer.BYTES;
        int rowCount = 0;
        int shortListCount = 0;
        for (int index = 0; index < operandCount; index++) {
            if (operands[index].encoding == TagView.ROWS) {
                rowCount = operands[index].appendRows(rows, rowCount, pass.fromTile, pass.toTile);
            } else {
                operands[shortListCount++] = operands[index];
            }
        }
        linkRows(pass, rows, rowCount, links, heads);
        entries[bitsetCount + listCount - 1] = target;
        for (int tile = pass.fromTile, count = 0; tile < pass.toTile; tile++) {
            int start = count;
            for (int index = Memory.getInt(heads, tile); index >= 0; index = Memory.getInt(links, index)) {
                ValueLists.putValue(target, count++, Memory.getInt(rows, index));
            }
            count = appendLists(target, count, operands, shortListCount, tile);
            setListBounds(listCount - 1, tile, start, count);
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

    private void setListBounds(int list, int tile, int start, int end) {
        setBounds(list, tile, start, end);
        entries[locateTile(tile)] += end - start;
    }

    // The columns are the lists, and then the runs.

    private void setBounds(int column, int tile, int start, int end) {
        entries[locateTile(tile) + 1 + column] = (long) end << Integer.SIZE | start;
    }

    private int getStart(int column, int tile) {
        return (int) entries[locateTile(tile) + 1 + column];
    }

    private int getEnd(int column, int tile) {
        return (int) (entries[locateTile(tile) + 1 + column] >>> Integer.SIZE);
    }

    private int locateTile(int tile) {
        int columnCount = listCount + runsCount;
        return bitsetCount + columnCount + (tile - firstTile) * (1 + columnCount);
    }
}
