package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The consecutive tiles that some plans are evaluated on together, one <em>span</em> of a few tiles after another. */
final class Pass {
    /** Bounds the memory of an intermediate result to 8 MiB. A larger range takes several passes. */
    static final int MAX_TILES = 1024;

    /** With more plans, the bitsets of a full span would evict each other from the CPU caches. */
    private static final int MAX_PLANS_WITH_FULL_SPANS = 16;

    final Workspace workspace;
    final RangeVersion version;
    final int fromTile;
    final int toTile;
    final int spanTiles;
    final int planCount;

    /** Changes whenever the scratch memory that nodes have prepared for their scans is released. */
    int generation;

    /** The rows of the queried interval, or null if it contains the range. */
    @Nullable
    Node mask;

    /** The tiles with rows of {@link #mask}, relative to {@link #fromTile}. */
    @Nullable
    BitSet maskTiles;

    Pass(Workspace workspace, RangeVersion version, int fromTile, int toTile, int planCount) {
        this.workspace = workspace;
        this.version = version;
        this.fromTile = fromTile;
        this.toTile = toTile;
        this.planCount = planCount;
        spanTiles = planCount <= MAX_PLANS_WITH_FULL_SPANS ? Bitsets.MAX_SPAN_TILES : Bitsets.MAX_SPAN_TILES / 2;
    }

    int getTileCount() {
        return toTile - fromTile;
    }

    boolean coversRange() {
        return mask == null && getTileCount() == version.getTileCount();
    }

    int getSpanEnd(int spanTile) {
        return Math.min(toTile, spanTile + spanTiles);
    }

    /** Returns the first tile of the next span with rows of the interval, or at least {@link #toTile}. */
    int findNextSpan(int spanTile) {
        if (maskTiles == null) {
            return spanTile + spanTiles;
        }
        int offset = maskTiles.nextSetBit(spanTile + spanTiles - fromTile);
        return offset < 0 ? toTile : fromTile + offset - offset % spanTiles;
    }

    /**
     * Returns an operation that writes the {@link Node#writePartialResult partial result} of {@code node} to {@code register}. It clears
     * the spans without rows of the interval, since a driver probes the register in any tile of the pass.
     */
    Operation startWriting(Node node, Operand register) {
        node.prepareScans();
        int[] nextTile = {fromTile};
        return () -> {
            int tile = nextTile[0];
            node.requestSpan(tile, getSpanEnd(tile));
            workspace.prefetcher.loadExtents();
            node.writePartialResult(register, tile, getSpanEnd(tile));
            nextTile[0] = findNextSpan(tile);
            clearTiles(register, getSpanEnd(tile), Math.min(toTile, nextTile[0]));
            return nextTile[0] < toTile;
        };
    }

    private void clearTiles(Operand register, int firstTile, int endTile) {
        for (int digit = 0; digit < register.count && firstTile < endTile; digit++) {
            Bitsets.clear(register.getBitset(firstTile) + digit * register.getDigitStride(), endTile - firstTile);
            workspace.cost += (endTile - firstTile) * Costs.SCRATCH_TILE;
        }
    }
}
