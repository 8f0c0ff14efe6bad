package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.storage.TagView;

/**
 * Streams the bitsets of all unions through one {@link FusedPass}. The lists and runs of a union are first scattered into a
 * block of scratch memory. Each loop over bitsets starts with a full memory latency, so it covers a <em>span</em> of tiles.
 */
final class StreamScan implements Scan {
    private final Window window;
    private final Workspace workspace;
    private final int spanTiles;
    private final int unionCount;
    private final boolean isLastExcluded;

    /** Union by union: its bitsets, then its lists and runs. */
    private final Operand[] operands;

    /** Union {@code n} has its bitsets from index {@code bounds[2n]} on, and the rest from {@code bounds[2n + 1]} on. */
    private final int[] bounds;

    /** Has a bit for each union whose bitsets are united in its block, so that the operands fit the pass. */
    private final int unitedUnions;

    private int nextTile;

    StreamScan(Window window, Union[] unions, int spanTiles) {
        this.window = window;
        workspace = window.workspace;
        nextTile = window.fromTile;
        unionCount = unions.length;
        isLastExcluded = unions[unionCount - 1].isExcluded;
        int capacity = unionCount;
        for (Union union : unions) {
            capacity += union.operands.length;
        }
        operands = new Operand[capacity];
        bounds = new int[2 * unionCount + 1];
        boolean hasBitsets = false;
        for (int index = 0; index < unionCount; index++) {
            addUnion(index, unions[index]);
            hasBitsets |= hasBitset(index, nextTile);
        }
        // With nothing to stream, the blocks of a single tile stay in the L1 cache.
        this.spanTiles = hasBitsets ? spanTiles : 1;
        unitedUnions = chooseUnitedUnions();
    }

    @Override
    public int getNextTile() {
        return nextTile;
    }

    @Override
    public int advance(long target) {
        int fromTile = nextTile;
        nextTile = findSpanEnd(fromTile);
        int scatteredUnions = 0;
        for (int union = 0; union < unionCount; union++) {
            int size = 0;
            for (int index = bounds[2 * union + 1]; index < bounds[2 * union + 2]; index++) {
                size += operands[index].seek(fromTile, nextTile);
                workspace.prefetchSink += operands[index].prefetchValues();
            }
            if (size > 0) {
                scatteredUnions |= 1 << union;
            } else if (!isExcluded(union) && !hasBitset(union, fromTile)) {
                Bitsets.clear(target, target == 0 ? 0 : nextTile - fromTile);
                workspace.cost += Costs.SCRATCH_TILE;
                return 0;
            }
        }
        for (int union = 0; union < unionCount; union++) {
            addClause(union, fromTile, (scatteredUnions >>> union & 1) != 0);
        }
        return workspace.fusedPass.execute(target, nextTile - fromTile);
    }

    private void addClause(int union, int fromTile, boolean isScattered) {
        int tileCount = nextTile - fromTile;
        boolean isUnited = (unitedUnions >>> union & 1) != 0;
        int bitsetCount = 0;
        for (int index = bounds[2 * union]; index < bounds[2 * union + 1]; index++) {
            if (fromTile < operands[index].tileCount) {
                bitsetCount++;
                if (isUnited) {
                    workspace.bitsetUnion.add(operands[index].getBitset(fromTile));
                } else {
                    workspace.fusedPass.addOperand(operands[index].getBitset(fromTile));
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
        for (int index = bounds[2 * union + 1]; index < bounds[2 * union + 2]; index++) {
            workspace.cost += operands[index].scatterTo(block);
        }
        workspace.fusedPass.endClause(isExcluded(union));
    }

    /** A span ends where a bitset does. */
    private int findSpanEnd(int fromTile) {
        int end = Math.min(window.toTile, fromTile + spanTiles);
        for (int index = 0; index < bounds[2 * unionCount] && end > fromTile + 1; index++) {
            if (operands[index].tileCount < end
                    && operands[index].tileCount > fromTile
                    && operands[index].encoding == TagView.BITSET) {
                end = operands[index].tileCount;
            }
        }
        return end;
    }

    private boolean hasBitset(int union, int tile) {
        for (int index = bounds[2 * union]; index < bounds[2 * union + 1]; index++) {
            if (tile < operands[index].tileCount) {
                return true;
            }
        }
        return false;
    }

    private boolean isExcluded(int union) {
        return isLastExcluded && union == unionCount - 1;
    }

    private void addUnion(int index, Union union) {
        int count = bounds[2 * index];
        for (Operand operand : union.operands) {
            if (operand.encoding == TagView.BITSET) {
                operands[count++] = operand;
            }
        }
        bounds[2 * index + 1] = count;
        for (Operand operand : union.operands) {
            if (operand.encoding != TagView.BITSET && operand.getSize() > 0 && !ListMerger.isMerged(operand, window)) {
                operands[count++] = operand;
            }
        }
        Operand merged = ListMerger.mergeOperands(union.operands, window);
        if (merged != null) {
            operands[count++] = merged;
        }
        bounds[2 * index + 2] = count;
    }

    /** Chooses the widest unions until the rest fit one pass. */
    private int chooseUnitedUnions() {
        for (int united = 0; ; ) {
            int widest = 0;
            int maxWidth = 0;
            int totalWidth = 0;
            for (int union = 0; union < unionCount; union++) {
                int width = (united >>> union & 1) != 0
                        ? 1
                        : Math.min(bounds[2 * union + 1] + 1, bounds[2 * union + 2]) - bounds[2 * union];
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
