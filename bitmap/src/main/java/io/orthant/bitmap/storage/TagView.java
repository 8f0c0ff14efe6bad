package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.values.ValueBlock;
import io.orthant.bitmap.values.ValueSequence;
import org.jspecify.annotations.Nullable;

/**
 * A reusable window on the memory of one tag. Its addresses are valid until {@link #close} or the next {@link #open}, while
 * the version is retained. A tile has 65,536 rows.
 */
public final class TagView implements AutoCloseable {
    /** No member. */
    public static final int EMPTY = Blocks.EMPTY;

    /** One bit per row of each tile, aligned to a cache line. */
    public static final int BITSET = Blocks.BITSET;

    /**
     * Sorted 16-bit values for each tile. Those of a tile below {@link #getTileCount} have the indexes from its 32-bit start, at {@link
     * #getAddress}, to its 32-bit end, at {@link #getEndsAddress}.
     */
    public static final int LIST = Blocks.LIST;

    /** Sorted 32-bit rows. */
    public static final int ROWS = Blocks.ROWS;

    /** Sorted pairs of 32-bit rows, the first and last of each run. */
    public static final int RUNS = Blocks.RUNS;

    /** The Java heap that decoding a cold tag takes for each tile of one part. */
    private static final long LOAD_BYTES_PER_TILE = 6 * Blocks.TILE_BYTES;

    private long handle = EMPTY;
    private long address;
    private int encoding = EMPTY;
    private boolean wasCold;

    /** Open if the handle has values. It is created for the first such tag. */
    private @Nullable ValueBlock valueBlock;

    /** Not null if this view holds the only reference to its block. */
    private @Nullable NativeHeap owningHeap;

    private int ownedId = TagDictionary.NO_TAG;

    /**
     * Returns whether the tag exists; if not, it reads as empty. A cold tag is loaded, and stays resident if the budget
     * allows.
     *
     * @throws UnreadableTagException if loading fails
     */
    public boolean open(RangeVersion version, TagKey key) {
        return open(version, key, MemoryAccount.UNLIMITED);
    }

    /** Like the other. The bytes of a cold tag that does not stay resident remain reserved in {@code account}, for the caller to release. */
    public boolean open(RangeVersion version, TagKey key, MemoryAccount account) {
        return open(version, version.findId(key), account);
    }

    public boolean open(RangeVersion version, int tagId, MemoryAccount account) {
        close();
        RangeContent content = version.getContent();
        long slot = content.directory.findSlot(tagId);
        wasCold = false;
        if (slot == 0) {
            return false;
        }
        long found = Slots.getHandle(slot);
        wasCold = Blocks.isCold(found);
        handle = wasCold ? loadTag(content, tagId, found, account) : found;
        encoding = Blocks.getEncoding(handle);
        if (encoding == Blocks.INLINE) {
            encoding = handle == EMPTY ? EMPTY : ROWS;
            address = Slots.getInlineAddress(slot, handle);
        } else if (encoding == Blocks.VALUES) {
            openValues();
            Slots.setAccessed(slot, true);
        } else {
            encoding = encoding == Blocks.GAPPED_LIST ? LIST : encoding;
            address = Blocks.getAddress(handle);
            Slots.setAccessed(slot, true);
        }
        return true;
    }

    /** Returns the tag if it is cold and this view holds its only copy, and otherwise {@link TagDictionary#NO_TAG}. */
    public int getOwnedId() {
        return ownedId;
    }

    @Override
    public void close() {
        if (owningHeap != null) {
            Blocks.release(owningHeap, handle);
            owningHeap = null;
            ownedId = TagDictionary.NO_TAG;
        }
        handle = EMPTY;
        address = 0;
        encoding = EMPTY;
    }

    /** Returns whether the last {@link #open} had to read the tag from a file. */
    public boolean wasCold() {
        return wasCold;
    }

    /** Returns null if all values are 1. */
    public @Nullable ValueBlock findValues() {
        return ValueTags.isValueBlock(handle) ? valueBlock : null;
    }

    /** Returns the millionths of {@code row}, or {@link Decimals#NO_VALUE}. */
    public long findValue(int row) {
        ValueBlock values = findValues();
        if (values != null) {
            return values.findValue(row);
        }
        boolean isMember = Blocks.getEncoding(handle) == Blocks.INLINE
                ? Blocks.searchRows(address, getCount(), 1, row) >= 0
                : Blocks.containsRow(handle, row);
        return isMember ? Decimals.ONE : Decimals.NO_VALUE;
    }

    public int getEncoding() {
        return encoding;
    }

    public long getAddress() {
        return address;
    }

    /** Returns the address of the ends of a {@link #LIST}. */
    public long getEndsAddress() {
        ValueBlock values = findValues();
        return values == null ? Blocks.getEndsAddress(handle) : values.getEndsAddress();
    }

    /** Returns whether each tile of a {@link #LIST} starts at the end of the previous one. Otherwise they have gaps and any order. */
    public boolean isPacked() {
        return Blocks.getEncoding(handle) != Blocks.GAPPED_LIST && !ValueTags.isValueBlock(handle);
    }

    /** Returns the address of the first value of a {@link #LIST}. */
    public long getValuesAddress() {
        ValueBlock values = findValues();
        return values != null
                ? values.getMembersAddress()
                : address + Blocks.computeBytes(isPacked() ? LIST : Blocks.GAPPED_LIST, getTileCount(), 0);
    }

    public long getByteCount() {
        return Blocks.getByteCount(handle) + (long) Slots.getInlineCount(handle) * Integer.BYTES;
    }

    /** Later tiles have no member. */
    public int getTileCount() {
        return Blocks.getTileCount(handle);
    }

    /** Returns the number of values, rows or runs, which may be 0. */
    public int getCount() {
        return encoding == BITSET ? getTileCount() : Blocks.getCount(handle) + Slots.getInlineCount(handle);
    }

    /** Returns the Java heap that reading a cold tag takes in a range of {@code tileCount} tiles. */
    private static long computeDecodingBytes(int tileCount) {
        return LOAD_BYTES_PER_TILE * Math.min(RowSet.PART_TILES, tileCount);
    }

    private void openValues() {
        valueBlock = (valueBlock == null ? new ValueBlock() : valueBlock).open(Blocks.getBlock(handle));
        address = valueBlock.getMembersAddress();
        encoding = switch (valueBlock.getLayout()) {
            case ROWS -> valueBlock.getMemberCount() == 0 ? EMPTY : ROWS;
            case BITSET -> BITSET;
            case LIST -> {
                address = valueBlock.getStartsAddress();
                yield LIST;
            }
        };
    }

    private long loadTag(RangeContent content, int tagId, long coldHandle, MemoryAccount account) {
        long decodingBytes = computeDecodingBytes(content.dictionary.getRowCount() / Blocks.TILE_ROWS);
        account.reserveBytes(decodingBytes);
        ValueSequence values = ValueTags.readValues(content, tagId);
        long loaded = values == null
                ? BlockCodec.encode(content.heap, content.readRows(tagId), account::reserveBytes)
                : ValueTags.encode(content.heap, values, account::reserveBytes);
        account.releaseBytes(decodingBytes);
        if (content.heap.hasRoom() && Slots.tryInstallHandle(content.directory.findSlot(tagId), coldHandle, loaded)) {
            account.releaseBytes(Blocks.getByteCount(loaded));
        } else {
            owningHeap = content.heap;
            ownedId = tagId;
        }
        return loaded;
    }
}
