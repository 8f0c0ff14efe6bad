package io.orthant.bitmap.storage;

import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import org.jspecify.annotations.Nullable;

/**
 * A reusable window on the memory of one tag. Its addresses are valid until {@link #close} or the next {@link #open}, while
 * the version is retained. The members are those of the block and those of the tail. A tile has 65,536 rows.
 */
public final class TagView implements AutoCloseable {
    /** No block. */
    public static final int EMPTY = Blocks.EMPTY;

    /** One bit per row of each tile, aligned to a cache line. Never has a tail. */
    public static final int BITSET = Blocks.BITSET;

    /** For each tile and for the end, the 32-bit index of its first value; then each tile's sorted 16-bit values. */
    public static final int LIST = Blocks.LIST;

    /** Sorted 32-bit rows. */
    public static final int ROWS = Blocks.ROWS;

    /** Sorted pairs of 32-bit rows, the first and last of each run. Never has a tail. */
    public static final int RUNS = Blocks.RUNS;

    /** The Java heap that decoding a cold tag takes for each tile of one part. */
    private static final long LOAD_BYTES_PER_TILE = 6 * Blocks.TILE_BYTES;

    private long entry;
    private long handle = EMPTY;
    private int tailCount;
    private boolean wasCold;

    /** Not null if this view holds the only reference to its block. */
    private @Nullable NativeHeap owningHeap;

    private @Nullable TagKey ownedKey;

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
        close();
        RangeContent content = version.getContent();
        entry = content.directory.findEntry(key);
        long found = entry == 0 ? Blocks.ABSENT : Entries.getHandle(entry);
        wasCold = found == Blocks.COLD;
        if (found == Blocks.ABSENT) {
            return false;
        }
        handle = wasCold ? loadTag(content, key, account) : found;
        tailCount = Entries.getTailCount(entry);
        Entries.setAccessed(entry, true);
        return true;
    }

    /** Opens the tag of {@code owner}, which must stay open longer. */
    public void shareTag(TagView owner) {
        close();
        entry = owner.entry;
        handle = owner.handle;
        tailCount = owner.tailCount;
        wasCold = false;
    }

    /** Returns the tag if it is cold and this view holds its only copy. */
    public @Nullable TagKey findOwnedKey() {
        return ownedKey;
    }

    @Override
    public void close() {
        if (owningHeap != null) {
            Blocks.release(owningHeap, handle);
            owningHeap = null;
            ownedKey = null;
        }
        handle = EMPTY;
        tailCount = 0;
    }

    /** Returns whether the last {@link #open} had to read the tag from a file. */
    public boolean wasCold() {
        return wasCold;
    }

    public int getEncoding() {
        return Blocks.getEncoding(handle);
    }

    public long getAddress() {
        return Blocks.getAddress(handle);
    }

    /** Returns the address of the first value of a {@link #LIST}. */
    public long getValuesAddress() {
        return Blocks.getBlock(handle) + Blocks.computeBytes(LIST, getTileCount(), 0);
    }

    public long getByteCount() {
        return Blocks.getByteCount(handle);
    }

    /** Later tiles have no member in the block. */
    public int getTileCount() {
        return Blocks.getTileCount(handle);
    }

    /** Returns the number of values, rows or runs in the block, which may be 0. */
    public int getCount() {
        return Blocks.getCount(handle);
    }

    /** The tail has distinct 32-bit rows in any order. They may repeat members of the block, or lie past its tiles. */
    public int getTailCount() {
        return tailCount;
    }

    public long getTailAddress() {
        return Entries.getTailAddress(entry);
    }

    public int getTailRow(int index) {
        return Entries.getTailRow(entry, index);
    }

    /** Returns the Java heap that reading a cold tag takes in a range of {@code tileCount} tiles. */
    public static long computeDecodingBytes(int tileCount) {
        return LOAD_BYTES_PER_TILE * Math.min(RowSet.PART_TILES, tileCount);
    }

    private long loadTag(RangeContent content, TagKey key, MemoryAccount account) {
        long decodingBytes = computeDecodingBytes(content.dictionary.getRowCount() / Blocks.TILE_ROWS);
        account.reserveBytes(decodingBytes);
        long loaded = BlockCodec.encode(content.heap, content.readRows(key), account::reserveBytes);
        account.releaseBytes(decodingBytes);
        if (content.heap.hasRoom() && Entries.tryInstallHandle(entry, loaded)) {
            account.releaseBytes(Blocks.getByteCount(loaded));
        } else {
            owningHeap = content.heap;
            ownedKey = key;
        }
        return loaded;
    }
}
