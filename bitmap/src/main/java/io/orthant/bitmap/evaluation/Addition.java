package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitCounters;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ByteCounters;
import io.orthant.bitmap.storage.TagView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adds groups of operands to a {@link Counter} in one window. */
final class Addition {
    /** Per tile. Up to this many members, incrementing their counters one by one beats a pass over the digits. */
    private static final int MAX_SCALAR_VALUES = 32;

    /** The same for byte counters. */
    private static final int MAX_BUFFERED_VALUES = 128;

    /** Per tile. Clearing and flushing the byte counters costs as much as this many increments of the digits. */
    private static final int MIN_BUFFERED_INCREMENTS = 1536;

    private final Window window;
    private final Workspace workspace;
    private final BitCounters counters;
    private final ByteCounters buffer;

    /** The members of the sparse operands so far. */
    private long incrementCount;

    private boolean isBuffered;

    Addition(Window window, BitCounters counters) {
        this.window = window;
        this.counters = counters;
        workspace = window.workspace;
        long bytes = workspace.scratch.allocate((long) window.getTileCount() * Bitsets.BITS);
        buffer = new ByteCounters(bytes - (long) window.fromTile * Bitsets.BITS, counters);
    }

    Step createStep(Clause addends) {
        return _ -> startGroup(addends);
    }

    /** Completes the counter after the last group. */
    Step.Operation startFlush() {
        TileStep step = (_, tile) -> {
            buffer.flushTile(tile, workspace.getBlock(0));
            workspace.cost += Costs.RESULT_TILE;
        };
        return isBuffered ? step.start(window) : Step.Operation.FINISHED;
    }

    private Step.Operation startGroup(Clause addends) {
        Operand[] operands = new Intersection(List.of(addends)).openPrepared(window, false)[0].operands;
        workspace.prefetcher.loadExtents();
        for (Operand operand : operands) {
            incrementCount += isSparse(operand) ? operand.getSize() : 0;
        }
        if (!isBuffered && incrementCount >= (long) MIN_BUFFERED_INCREMENTS * window.getTileCount()) {
            isBuffered = true;
            buffer.clearTiles(window.fromTile, window.getTileCount());
        }
        List<Operand> denseOperands = new ArrayList<>();
        for (Operand operand : operands) {
            boolean isSparse = isSparse(operand);
            addRows(operand, isSparse);
            if (!isSparse) {
                denseOperands.add(operand);
            }
        }
        TileStep step = (_, tile) -> addTile(denseOperands, tile);
        return denseOperands.isEmpty() ? Step.Operation.FINISHED : step.start(window);
    }

    private boolean isSparse(Operand operand) {
        int maxSize = (isBuffered ? MAX_BUFFERED_VALUES : MAX_SCALAR_VALUES) * window.getTileCount();
        return operand.encoding == TagView.LIST ? operand.getSize() <= maxSize : operand.isEnumerated();
    }

    /** Adds the tail of {@code operand}, and its block too if {@code includesBlock}. */
    private void addRows(Operand operand, boolean includesBlock) {
        long position = workspace.scratch.getPosition();
        long rows = workspace.scratch.allocate(
                (operand.tailCount + (includesBlock ? operand.getSize() : 0L)) * Integer.BYTES);
        incrementRows(rows, includesBlock ? operand.appendRows(rows, 0) : operand.writeNewTailRows(rows));
        workspace.scratch.releaseTo(position);
    }

    private void incrementRows(long rows, int count) {
        if (isBuffered) {
            buffer.addRows(rows, count);
        } else {
            counters.addRows(rows, count);
        }
        workspace.cost += count * (isBuffered ? Costs.VALUE : 3 * Costs.PROBE);
    }

    /** Adds one tile of the blocks of {@code operands}. */
    private void addTile(List<Operand> operands, int tile) {
        for (Operand operand : operands) {
            operand.seek(tile, tile + 1);
            operand.requestElements(workspace.prefetcher);
        }
        workspace.prefetcher.loadExtents();
        long[] addends = new long[BitCounters.ADDEND_COUNT];
        int count = 0;
        for (Operand operand : operands) {
            if (operand.getSize() > 0) {
                addends[count] = provideBitset(operand, workspace.getBlock(count));
                if (++count == addends.length) {
                    counters.addBitsets(tile, addends);
                    count = 0;
                }
            }
        }
        if (count > 0) {
            Arrays.fill(addends, count, addends.length, Bitsets.EMPTY);
            counters.addBitsets(tile, addends);
        }
    }

    /** Returns the operand's current tile, which it expands into {@code block} unless it is a bitset. */
    private long provideBitset(Operand operand, long block) {
        workspace.cost += Costs.BITSET_TILE;
        if (operand.encoding == TagView.BITSET) {
            return operand.getElements();
        }
        Bitsets.clear(block, 1);
        workspace.cost += operand.scatterTo(block);
        return block;
    }
}
