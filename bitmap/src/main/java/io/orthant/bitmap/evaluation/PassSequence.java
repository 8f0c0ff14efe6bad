package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.BitSet;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Divides the tiles of a version that have rows of an interval into passes. */
final class PassSequence {
    private final Workspace workspace;
    private final RangeVersion version;
    private final int planCount;
    private final int endTile;
    private int nextTile;

    /** The unread parts of the interval's rows, or null if the interval contains the range. */
    private final @Nullable Iterator<IdSet> maskParts;

    /** At the first tile of the next pass, if {@link #hasMaskTile}. */
    private IdSet.Cursor mask = IdSet.EMPTY.openCursor();

    private boolean hasMaskTile;

    PassSequence(Workspace workspace, RangeVersion version, IdInterval interval, CountOptions options, int planCount) {
        this.workspace = workspace;
        this.version = version;
        this.planCount = planCount;
        nextTile = (int) ((long) version.getTileCount() * options.partIndex() / options.partCount());
        endTile = (int) (version.getTileCount() * (options.partIndex() + 1L) / options.partCount());
        maskParts = interval.contains(version.getInterval())
                ? null
                : selectRows(interval).iterator();
        do {
            advanceMask();
        } while (hasMaskTile && mask.getChunkIndex() < nextTile);
    }

    /** Returns null after the last. The mask of a pass takes scratch memory. */
    @Nullable
    Pass startNextPass() {
        if (maskParts != null) {
            return hasMaskTile && mask.getChunkIndex() < endTile ? startMaskedPass() : null;
        }
        int fromTile = nextTile;
        nextTile = Math.min(endTile, fromTile + Pass.MAX_TILES);
        return fromTile < nextTile ? new Pass(workspace, version, fromTile, nextTile, planCount) : null;
    }

    private Pass startMaskedPass() {
        int fromTile = (int) mask.getChunkIndex();
        IdSet.Builder builder = new IdSet.Builder();
        BitSet tiles = new BitSet();
        for (; hasMaskTile && mask.getChunkIndex() < Math.min(endTile, fromTile + Pass.MAX_TILES); advanceMask()) {
            builder.addChunk(mask);
            tiles.set((int) mask.getChunkIndex() - fromTile);
        }
        IdSet rows = builder.build();
        Pass pass = new Pass(workspace, version, fromTile, fromTile + tiles.length(), planCount);
        long bitsets = workspace.allocateBitsets(pass.getTileCount());
        Bitsets.clear(bitsets, pass.getTileCount());
        long[] words = new long[Bitsets.WORDS];
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            tile.copyWords(words);
            Memory.write(bitsets + (tile.getChunkIndex() - fromTile) * Bitsets.BYTES, words);
        }
        workspace.cost += pass.getTileCount() * Costs.BITSET_TILE;
        pass.maskTiles = tiles;
        pass.mask = UnionNode.of(pass, Operand.ofDigits(bitsets - (long) fromTile * Bitsets.BYTES, 0, 1, pass.toTile));
        pass.mask.cardinality = rows.getCardinality();
        return pass;
    }

    private void advanceMask() {
        hasMaskTile = mask.next();
        while (!hasMaskTile && maskParts != null && maskParts.hasNext()) {
            mask = maskParts.next().openCursor();
            hasMaskTile = mask.next();
        }
    }

    private RowSet selectRows(IdInterval interval) {
        // One part, and three copies of one bit per listed ID.
        workspace.reserveBytes((long) Math.min(version.getTileCount(), RowSet.PART_TILES) * Bitsets.BYTES
                + 3 * version.getDictionary().getPosition() / Byte.SIZE);
        IdInterval clipped = interval.intersect(version.getInterval());
        return clipped.isEmpty() ? RowSet.EMPTY : version.getDictionary().selectRowSet(clipped);
    }
}
