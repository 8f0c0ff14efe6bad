package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import org.jspecify.annotations.Nullable;

/** A reusable cursor over a set of rows in one of the encodings of {@link TagView}: a tag, a register or a merged list. */
final class Operand {
    /** The heap keeps this many bytes after every block readable. */
    private static final int PREFETCHED_START_BYTES = 256;

    private final TagView view = new TagView();

    int encoding;
    int tileCount;
    int tailCount;

    /** The address of the first value of a list. */
    long values;

    private long address;

    /** The number of rows or runs, or -1 before the first seek, so that opening a tag does not wait for its block. */
    private int elementCount;

    // The tiles of the last seek, and the indexes of their values, rows or runs.
    private int fromTile;
    private int toTile;
    private int fromIndex;
    private int toIndex;

    /** Returns the cost. */
    long openTag(RangeVersion version, TagKey key, MemoryAccount account) {
        view.open(version, key, account);
        return wrapView();
    }

    /** Opens the tag of {@code owner}, which must stay open longer. Returns the cost. */
    long shareTag(Operand owner) {
        view.shareTag(owner.view);
        return wrapView();
    }

    /** Returns the tag if this operand holds its only copy in memory. */
    @Nullable
    TagKey findOwnedKey() {
        return view.findOwnedKey();
    }

    private long wrapView() {
        wrap(view.getEncoding(), view.getAddress(), view.getValuesAddress(), view.getTileCount());
        tailCount = view.getTailCount();
        return view.wasCold() ? Costs.COLD_LOAD : Costs.OPEN;
    }

    /** Reads a bitset or a list in scratch memory. */
    void wrap(int newEncoding, long newAddress, long newValues, int newTileCount) {
        encoding = newEncoding;
        address = newAddress;
        values = newValues;
        tileCount = newTileCount;
        tailCount = 0;
        fromIndex = 0;
        elementCount = -1;
    }

    void close() {
        view.close();
    }

    /**
     * Limits the other methods to the tiles {@code [from, to)}, and returns {@link #getSize}. No earlier call may have had a
     * higher {@code from}.
     */
    int seek(int from, int to) {
        fromTile = from;
        toTile = to;
        if (encoding == TagView.LIST) {
            fromIndex = getListStart(from);
            toIndex = getListStart(to);
        } else if (encoding == TagView.BITSET) {
            fromIndex = Math.min(from, tileCount);
            toIndex = Math.min(to, tileCount);
        } else {
            seekRows();
        }
        return getSize();
    }

    /** Returns the number of values, rows or runs, or of the tiles of a bitset. The tail is not included. */
    int getSize() {
        return toIndex - fromIndex;
    }

    /** Returns whether the members are stored one by one. */
    boolean isEnumerated() {
        return encoding != TagView.BITSET && encoding != TagView.RUNS;
    }

    /** Returns the address of the first of the {@link #getSize} elements. */
    long getElements() {
        return switch (encoding) {
            case TagView.BITSET -> getBitset(fromIndex);
            case TagView.LIST -> values + (long) fromIndex * Character.BYTES;
            default -> address + (long) fromIndex * getStride() * Integer.BYTES;
        };
    }

    long getBitset(int tile) {
        return address + (long) tile * Bitsets.BYTES;
    }

    /** Returns the index of a list's first value in {@code tile}. */
    int getListStart(int tile) {
        return Memory.getInt(address, Math.min(tile, tileCount));
    }

    /** Appends a list's values in {@code tile} to the {@code count} at {@code target}, and returns the new count. */
    int appendValues(long target, int count, int tile) {
        int start = getListStart(tile);
        int length = getListStart(tile + 1) - start;
        ValueLists.copy(target, count, values + (long) start * Character.BYTES, length);
        return count + length;
    }

    /** Appends the distinct members of an enumerated operand to the {@code count} at {@code rows}; returns the new count. */
    int appendRows(long rows, int count) {
        return appendBlockRows(rows, count + writeNewTailRows(rows + (long) count * Integer.BYTES));
    }

    /** Writes the rows of the tail that the block lacks, and returns their count. */
    int writeNewTailRows(long rows) {
        int count = appendTail(rows, 0);
        if (count == 0) {
            return 0;
        }
        markBlockMembers(rows, count);
        return RowLists.retainRows(rows, count, false);
    }

    int appendTail(long rows, int count) {
        int newCount = count;
        for (int index = 0; index < tailCount; index++) {
            int row = view.getTailRow(index);
            int tile = row >>> IdInterval.CHUNK_BITS;
            Memory.putInt(rows, newCount, row);
            newCount += (~(tile - fromTile) & (tile - toTile)) >>> 31;
        }
        return newCount;
    }

    int appendBlockRows(long rows, int count) {
        long end = rows + (long) count * Integer.BYTES;
        if (encoding == TagView.LIST && getSize() > 0) {
            RowLists.expandList(end, address, values, fromTile, Math.min(toTile, tileCount));
        } else {
            for (int index = 0; index < getSize(); index++) {
                Memory.putInt(end, index, Memory.getInt(address, fromIndex + index));
            }
        }
        return count + getSize();
    }

    /** Marks the members among {@code rows}; see {@link RowLists}. */
    void markMembers(long rows, int count) {
        markBlockMembers(rows, count);
        if (tailCount > 0) {
            RowLists.markEqualRows(rows, count, view.getTailAddress(), tailCount);
        }
    }

    /** Sets the bits of a list without its tail, or of runs, in one contiguous bitset per tile. Returns the cost. */
    long scatterTo(long bitsets) {
        if (encoding == TagView.RUNS) {
            Bitsets.setRuns(bitsets, fromTile * Bitsets.BITS, toTile * Bitsets.BITS - 1, getElements(), getSize());
            return getSize() * Costs.RUN;
        }
        for (int tile = fromTile, start = fromIndex; tile < toTile; tile++) {
            int end = getListStart(tile + 1);
            ValueLists.scatter(
                    bitsets + (long) (tile - fromTile) * Bitsets.BYTES,
                    values + (long) start * Character.BYTES,
                    end - start);
            start = end;
        }
        return getSize() * Costs.VALUE;
    }

    /** Sets the bit of each member's offset in its tile, for all tiles in one bitset. The operand must be enumerated. */
    void scatterOffsets(long bitset) {
        if (encoding == TagView.LIST) {
            ValueLists.scatter(bitset, getElements(), getSize());
        } else {
            for (int index = fromIndex; index < toIndex; index++) {
                Bitsets.setBit(bitset, (char) Memory.getInt(address, index));
            }
        }
        for (int index = 0; index < tailCount; index++) {
            Bitsets.setBit(bitset, (char) view.getTailRow(index));
        }
    }

    /** Requests the header of a block together with its start, which saves a sparse tag a memory latency. */
    void requestStart(Prefetcher prefetcher) {
        if (encoding != TagView.BITSET && encoding != TagView.EMPTY) {
            prefetcher.addExtent(address - Integer.BYTES, PREFETCHED_START_BYTES);
        }
    }

    /** Requests the {@link #getSize} elements, unless they are bitsets. */
    void requestElements(Prefetcher prefetcher) {
        if (encoding != TagView.BITSET) {
            long elementBytes = encoding == TagView.LIST ? Character.BYTES : (long) getStride() * Integer.BYTES;
            prefetcher.addExtent(getElements(), getSize() * elementBytes);
        }
    }

    /** Requests the runs that would be in the tiles {@code [from, to)} if all tiles had equally many. */
    void requestRuns(Prefetcher prefetcher, int from, int to) {
        long start = (long) elementCount * Math.min(from, tileCount) / tileCount;
        long end = (long) elementCount * Math.min(to, tileCount) / tileCount;
        prefetcher.addExtent(address + start * Long.BYTES, (end - start) * Long.BYTES);
    }

    private void markBlockMembers(long rows, int count) {
        if (getSize() == 0) {
            return;
        }
        switch (encoding) {
            case TagView.BITSET -> RowLists.markInBitset(rows, count, address, tileCount);
            case TagView.LIST -> RowLists.markInList(rows, count, address, values, tileCount);
            default -> RowLists.markInRuns(rows, count, getElements(), getSize(), getStride());
        }
    }

    private void seekRows() {
        int stride = getStride();
        if (elementCount < 0) {
            elementCount = view.getCount();
        }
        while (fromIndex < elementCount && getTile(fromIndex * stride + stride - 1) < fromTile) {
            fromIndex++;
        }
        toIndex = toTile >= tileCount ? elementCount : fromIndex;
        while (toIndex < elementCount && getTile(toIndex * stride) < toTile) {
            toIndex++;
        }
    }

    private int getTile(int rowIndex) {
        return Memory.getInt(address, rowIndex) >>> IdInterval.CHUNK_BITS;
    }

    /** Returns the number of 32-bit rows per element. */
    private int getStride() {
        return encoding == TagView.RUNS ? 2 : 1;
    }
}
