package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Scratch;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.RangeVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The consecutive tiles that a pass is evaluating, and the registers that hold intermediate results for them. */
final class Window {
    /** Holds the rows of the queried interval if {@link #hasMask}. */
    static final int MASK_REGISTER = 0;

    /** Bounds the merged lists of a shared pass, and the work between two chances to pause. */
    static final int MAX_TILES = 64;

    /** All registers together fit a typical L2 cache. */
    private static final int MAX_REGISTER_TILES = 192;

    final Workspace workspace;
    final RangeVersion version;
    final long registerStride;

    int fromTile;
    int toTile;

    private final int rangeTileCount;
    private final int maxTileCount;
    private final long registers;
    private final int registerCount;

    /** The addresses of the registers from {@link #registerCount} on, which are read-only and have all tiles of the range. */
    private final List<Long> rangeRegisters = new ArrayList<>(0);

    /** The unread parts of the interval's rows, or null if the interval contains the range. */
    private final @Nullable Iterator<IdSet> maskParts;

    /** At the first tile of the next window, if {@link #hasMaskTile}. */
    private IdSet.Cursor mask = IdSet.EMPTY.openCursor();

    private boolean hasMaskTile;

    /** @param registerCount includes {@link #MASK_REGISTER} */
    Window(Workspace workspace, RangeVersion version, IdInterval interval, int registerCount) {
        this.workspace = workspace;
        this.version = version;
        this.registerCount = registerCount;
        rangeTileCount = version.getTileCount();
        maxTileCount = Math.clamp(Math.min(MAX_REGISTER_TILES / registerCount, rangeTileCount), 1, MAX_TILES);
        workspace.beginPass(rangeTileCount > maxTileCount);
        registerStride = (long) maxTileCount * Bitsets.BYTES + Scratch.PADDING_BYTES;
        maskParts = interval.contains(version.getInterval())
                ? null
                : selectRows(interval).iterator();
        advanceMask();
        registers = maskParts == null && registerCount == 1
                ? 0
                : workspace.scratch.allocate(registerCount * registerStride);
    }

    boolean hasMask() {
        return maskParts != null;
    }

    int getTileCount() {
        return toTile - fromTile;
    }

    /** Returns the address that row 0 of a register would have. Only the tiles of this window exist. */
    long locateRegister(int register) {
        return register < registerCount ? locateTile(register, 0) : rangeRegisters.get(register - registerCount);
    }

    /** Makes {@code count} bitsets of the whole range readable as consecutive registers, and returns the first. */
    int addRangeRegisters(long address, long strideBytes, int count) {
        for (int index = 0; index < count; index++) {
            rangeRegisters.add(address + index * strideBytes);
        }
        return registerCount + rangeRegisters.size() - count;
    }

    long locateTile(int register, int tile) {
        return registers + register * registerStride + (long) (tile - fromTile) * Bitsets.BYTES;
    }

    /** Moves to the next tiles with rows of the interval, and returns whether there are any. */
    boolean advance() {
        if (maskParts == null) {
            fromTile = toTile;
            toTile = Math.min(rangeTileCount, fromTile + maxTileCount);
        } else {
            fromTile = hasMaskTile ? (int) mask.getChunkIndex() : toTile;
            long[] words = new long[Bitsets.WORDS];
            int limit = Math.min(rangeTileCount, fromTile + maxTileCount);
            for (toTile = fromTile; hasMaskTile && mask.getChunkIndex() == toTile && toTile < limit; toTile++) {
                mask.copyWords(words);
                Memory.write(locateTile(MASK_REGISTER, toTile), words);
                workspace.cost += Costs.BITSET_TILE;
                advanceMask();
            }
        }
        return fromTile < toTile;
    }

    private void advanceMask() {
        hasMaskTile = mask.next();
        while (!hasMaskTile && maskParts != null && maskParts.hasNext()) {
            mask = maskParts.next().openCursor();
            hasMaskTile = mask.next();
        }
    }

    private RowSet selectRows(IdInterval interval) {
        // One part, and two copies of one bit per listed ID.
        workspace.reserveBytes((long) Math.min(rangeTileCount, RowSet.PART_TILES) * Bitsets.BYTES
                + 2 * version.getDictionary().getPosition() / Byte.SIZE);
        IdInterval clipped = interval.intersect(version.getInterval());
        return clipped.isEmpty() ? RowSet.EMPTY : version.getDictionary().selectRowSet(clipped);
    }
}
