package io.orthant.bitmap.storage;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.values.ValueBlock;

/**
 * The layout of a tag's block, which {@code TagView} documents. A <em>handle</em> packs the block's tile count (16 bits), its
 * address (48 bits) and, in the address's unused low bits, its encoding.
 */
final class Blocks {
    /** The handle of a tag that does not exist. */
    static final int ABSENT = 0;

    /** The encoding of a tag that is only in the files and the {@link ColdEditLog}, and its handle if it has no unsaved edit. */
    static final int COLD = 1;

    /** The encoding of rows in the tag's page; see {@link Slots}. */
    static final int INLINE = 2;

    /** The handle of an inline tag without rows. */
    static final int EMPTY = INLINE;

    static final int BITSET = 3;
    static final int LIST = 4;
    static final int ROWS = 5;
    static final int RUNS = 6;
    static final int GAPPED_LIST = 7;

    /** A {@link ValueBlock}; see {@link ValueTags}. */
    static final int VALUES = 8;

    static final int TILE_BITS = IdInterval.CHUNK_BITS;
    static final int TILE_ROWS = 1 << TILE_BITS;
    static final long TILE_BYTES = TILE_ROWS / Byte.SIZE;
    static final int CACHE_LINE_BYTES = 64;

    /** The bytes to add to an allocation so that it contains an extent that starts at a cache line. */
    static final int ALIGNMENT_BYTES = CACHE_LINE_BYTES - 16;

    private static final int ADDRESS_BITS = 48;
    private static final int ENCODING_BITS = 4;
    private static final int ENCODING_MASK = (1 << ENCODING_BITS) - 1;

    private Blocks() {}

    static long createHandle(long block, int encoding, int tileCount) {
        return (long) tileCount << ADDRESS_BITS | block | encoding;
    }

    static long createColdHandle(long position) {
        return position << ENCODING_BITS | COLD;
    }

    static long getColdPosition(long coldHandle) {
        return coldHandle >>> ENCODING_BITS;
    }

    static boolean isCold(long handle) {
        return getEncoding(handle) == COLD;
    }

    static boolean isList(long handle) {
        return getEncoding(handle) == LIST || getEncoding(handle) == GAPPED_LIST;
    }

    /** Allocates a block of undefined content with {@code count} elements, and capacity for {@code spareCount} more. */
    static long allocate(NativeHeap heap, int encoding, int tileCount, int count, int spareCount) {
        long block = heap.allocate(
                computeBytes(encoding, tileCount, count + spareCount) + (encoding == BITSET ? ALIGNMENT_BYTES : 0));
        NativeHeap.setLength(block, count);
        return createHandle(block, encoding, tileCount);
    }

    static void retain(NativeHeap heap, long handle) {
        if (getBlock(handle) != 0) {
            heap.retain(getBlock(handle));
        }
    }

    static void release(NativeHeap heap, long handle) {
        if (getBlock(handle) != 0) {
            heap.release(getBlock(handle));
        }
    }

    static int getEncoding(long handle) {
        return (int) handle & ENCODING_MASK;
    }

    static int getTileCount(long handle) {
        return (int) (handle >>> ADDRESS_BITS);
    }

    /** Returns 0 if the handle has no block. */
    static long getBlock(long handle) {
        return getEncoding(handle) <= INLINE ? 0 : toAddress(handle);
    }

    private static long toAddress(long handle) {
        return handle & ((1L << ADDRESS_BITS) - 1 - ENCODING_MASK);
    }

    /** The handle must have a block. */
    static long getAddress(long handle) {
        return getEncoding(handle) == BITSET ? alignToCacheLine(toAddress(handle)) : toAddress(handle);
    }

    static long alignToCacheLine(long address) {
        return (address + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
    }

    /** Returns the number of elements: tiles of a bitset, runs, or members. */
    static int getCount(long handle) {
        if (getEncoding(handle) == VALUES) {
            return ValueBlock.getMemberCount(toAddress(handle));
        }
        return getBlock(handle) == 0 ? 0 : NativeHeap.getLength(getBlock(handle));
    }

    /** Returns the bytes of the block without gaps and spare capacity, except for {@link #VALUES}. */
    static long getByteCount(long handle) {
        return getEncoding(handle) == VALUES
                ? ValueBlock.getByteCount(toAddress(handle))
                : computeBytes(getEncoding(handle), getTileCount(handle), getCount(handle));
    }

    static long computeBytes(int encoding, int tileCount, int count) {
        return switch (encoding) {
            case BITSET -> count * TILE_BYTES;
            case LIST -> (tileCount + 1L) * Integer.BYTES + (long) count * Character.BYTES;
            case GAPPED_LIST -> GappedLists.computeHeaderBytes(tileCount) + (long) count * Character.BYTES;
            case ROWS -> (long) count * Integer.BYTES;
            default -> (long) count * Long.BYTES;
        };
    }

    static long getElementAddress(long handle, int index) {
        return getAddress(handle) + computeBytes(getEncoding(handle), getTileCount(handle), index);
    }

    /** Returns a 32-bit unit: a list's first value index of a tile, a row, or a bound of a run. */
    static int getInt(long handle, int index) {
        return Memory.getInt(toAddress(handle) + (long) index * Integer.BYTES);
    }

    static void putInt(long handle, int index, int value) {
        Native.putInt(toAddress(handle) + (long) index * Integer.BYTES, value);
    }

    /** Returns the address of a list's 32-bit indexes after the last value of each tile. */
    static long getEndsAddress(long handle) {
        return toAddress(handle) + (getEncoding(handle) == LIST ? 1L : getTileCount(handle)) * Integer.BYTES;
    }

    static int getListEnd(long handle, int tile) {
        return Memory.getInt(getEndsAddress(handle), tile);
    }

    /** Returns the address of a list's first 16-bit value. */
    static long getValuesAddress(long handle) {
        return getEndsAddress(handle) + (long) getTileCount(handle) * Integer.BYTES;
    }

    /** Returns an index among the values {@code [start, end)} of a tile that is about two standard deviations before that of {@code row}. */
    static int estimateLowerBound(int start, int end, int row) {
        int length = end - start;
        int margin = 1 << ((Integer.SIZE - Integer.numberOfLeadingZeros(length)) >>> 1);
        return start + Math.max(0, (int) (((long) length * (char) row) >>> TILE_BITS) - margin - 1);
    }

    /** Returns the index of the value, row or run that holds {@code row}, or the complement of its insertion point. */
    static int findRow(long handle, int row) {
        return isList(handle)
                ? findValue(handle, row)
                : searchRows(toAddress(handle), getCount(handle), getEncoding(handle) == RUNS ? 2 : 1, row);
    }

    /** Like {@link #findRow}, for {@code count} elements of {@code stride} 32-bit rows each. */
    static int searchRows(long address, int count, int stride, int row) {
        int low = 0;
        // Scattered rows would mispredict a branch per step.
        for (int length = count; length > 0; length >>>= 1) {
            int half = length >>> 1;
            low += (length - half) & ((Memory.getInt(address, (low + half) * stride + stride - 1) - row) >> 31);
        }
        return low < count && Memory.getInt(address, low * stride) <= row ? low : ~low;
    }

    static boolean containsRow(long handle, int row) {
        if (getEncoding(handle) == VALUES) {
            return ValueTags.openBlock(handle).findValue(row) != Decimals.NO_VALUE;
        }
        if (getEncoding(handle) != BITSET) {
            return findRow(handle, row) >= 0;
        }
        return row >>> TILE_BITS < getTileCount(handle)
                && (Memory.getByte(getAddress(handle) + (row >>> 3)) >>> (row & 7) & 1) != 0;
    }

    static long countRows(long handle) {
        long count = 0;
        if (getEncoding(handle) == BITSET) {
            for (long word = getAddress(handle), end = word + getByteCount(handle); word < end; word += Long.BYTES) {
                count += Long.bitCount(Memory.getLong(word));
            }
            return count;
        }
        for (int run = getEncoding(handle) == RUNS ? getCount(handle) - 1 : -1; run >= 0; run--) {
            count += getInt(handle, 2 * run + 1) - getInt(handle, 2 * run);
        }
        return count + getCount(handle);
    }

    private static int findValue(long handle, int row) {
        int tile = row >>> TILE_BITS;
        if (tile >= getTileCount(handle)) {
            return ~getCount(handle);
        }
        long values = getValuesAddress(handle);
        int base = getInt(handle, tile);
        int length = getListEnd(handle, tile) - base;
        if (length == 0) {
            return ~base;
        }
        int value = (char) row;
        // An edit moves the values after its own, so only those before it are worth skipping.
        int low = estimateLowerBound(base, base + length, row);
        if (Memory.getChar(values + (long) low * Character.BYTES) <= value) {
            length -= low - base;
            base = low;
        } else {
            length = Math.max(1, low - base);
        }
        // Scattered rows would mispredict a branch per step.
        for (; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            base += half & ~((value - Memory.getChar(values + (long) (base + half) * Character.BYTES)) >> 31);
        }
        int found = Memory.getChar(values + (long) base * Character.BYTES);
        return found == value ? base : ~(base + ((found - value) >>> 31));
    }
}
