package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagView;
import org.jspecify.annotations.Nullable;

/**
 * Merges the short lists, single rows and tails of a union into one list for a window. Otherwise each of them would cost a
 * cache miss and a mispredicted branch in every tile.
 */
final class ListMerger {
    /** Per tile. Copying a longer list costs more than a loop of its own. */
    private static final int MAX_MERGED_VALUES = 64;

    private ListMerger() {}

    /** Returns whether the block of {@code operand}, which is at the window, goes into the merged list. */
    static boolean isMerged(Operand operand, Window window) {
        return operand.encoding == TagView.LIST
                ? operand.getSize() <= MAX_MERGED_VALUES * window.getTileCount()
                : operand.isEnumerated();
    }

    /** Returns the most scratch memory that an operand adds to a merged list in any window. Does not read the block. */
    static long computeMaxBytes(Operand operand) {
        return switch (operand.encoding) {
            case TagView.LIST ->
                (long) MAX_MERGED_VALUES * Math.min(operand.tileCount, Window.MAX_TILES) * Character.BYTES;
            // Up to two rows per tile, which may all lie in one window.
            case TagView.ROWS -> 2L * operand.tileCount * (2 * Integer.BYTES + Character.BYTES);
            default -> 0;
        };
    }

    /** Requests the memory that {@link #mergeOperands} reads. */
    static void requestOperands(Operand[] operands, Window window) {
        for (Operand operand : operands) {
            if (isMerged(operand, window)) {
                operand.requestElements(window.workspace.prefetcher);
            }
        }
    }

    /** Returns a list whose tiles are unsorted and may have duplicates, or null if it would be empty. */
    static @Nullable Operand mergeOperands(Operand[] operands, Window window) {
        Workspace workspace = window.workspace;
        Operand[] lists = workspace.mergedLists;
        int listCount = 0;
        long valueCount = 0;
        long maxRowCount = 0;
        for (Operand operand : operands) {
            maxRowCount += operand.tailCount + (operand.encoding == TagView.ROWS ? operand.getSize() : 0);
            if (operand.encoding == TagView.LIST && isMerged(operand, window)) {
                lists[listCount++] = operand;
                valueCount += operand.getSize();
            }
        }
        if (valueCount + maxRowCount == 0) {
            return null;
        }
        long rows = workspace.scratch.allocate((2 * maxRowCount + window.getTileCount() + 1) * Integer.BYTES
                + (valueCount + maxRowCount) * Character.BYTES);
        long links = rows + maxRowCount * Integer.BYTES;
        long starts = links + (maxRowCount - window.fromTile) * Integer.BYTES;
        long values = starts + (window.toTile + 1L) * Integer.BYTES;
        linkRows(operands, window, rows, links, starts);
        int count = 0;
        for (int tile = window.fromTile; tile < window.toTile; tile++) {
            int rowIndex = Memory.getInt(starts, tile);
            Memory.putInt(starts, tile, count);
            for (; rowIndex >= 0; rowIndex = Memory.getInt(links, rowIndex)) {
                ValueLists.putValue(values, count++, Memory.getInt(rows, rowIndex));
            }
            for (int index = 0; index < listCount; index++) {
                count = lists[index].appendValues(values, count, tile);
            }
        }
        Memory.putInt(starts, window.toTile, count);
        workspace.cost += (long) listCount * window.getTileCount() * Costs.PROBE;
        Operand merged = workspace.acquireOperand();
        merged.wrap(TagView.LIST, starts, values, window.toTile);
        return merged;
    }

    /** Collects the single rows and tails, and links those of each tile by index, from {@code heads} until -1. */
    private static void linkRows(Operand[] operands, Window window, long rows, long links, long heads) {
        int rowCount = 0;
        for (Operand operand : operands) {
            rowCount = operand.appendTail(rows, rowCount);
            if (operand.encoding == TagView.ROWS) {
                rowCount = operand.appendBlockRows(rows, rowCount);
            }
        }
        for (int tile = window.fromTile; tile < window.toTile; tile++) {
            Memory.putInt(heads, tile, -1);
        }
        for (int index = 0; index < rowCount; index++) {
            int tile = Memory.getInt(rows, index) >>> IdInterval.CHUNK_BITS;
            Memory.putInt(links, index, Memory.getInt(heads, tile));
            Memory.putInt(heads, tile, index);
        }
    }
}
