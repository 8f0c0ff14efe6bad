package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;

/**
 * The layout of a tag's block, which {@code TagView} documents. A <em>handle</em> packs the block's tile count (16 bits), its
 * address (48 bits) and, in the address's unused low bits, its encoding.
 */
final class Blocks {
    /** The handle of a tag that does not exist. */
    static final int ABSENT = 0;

    /** The handle of a tag that is only in the files and the edit log. */
    static final int COLD = 1;

    static final int EMPTY = 2;
    static final int BITSET = 3;
    static final int LIST = 4;
    static final int ROWS = 5;
    static final int RUNS = 6;

    static final int TILE_BITS = IdInterval.CHUNK_BITS;
    static final int TILE_ROWS = 1 << TILE_BITS;
    static final long TILE_BYTES = TILE_ROWS / Byte.SIZE;
    static final int CACHE_LINE_BYTES = 64;

    /** The bytes to add to an allocation so that it contains an extent that starts at a cache line. */
    static final int ALIGNMENT_BYTES = CACHE_LINE_BYTES - 16;

    private static final int ADDRESS_BITS = 48;
    private static final int ENCODING_MASK = 7;

    private Blocks() {}

    static long createHandle(long block, int encoding, int tileCount) {
        return (long) tileCount << ADDRESS_BITS | block | encoding;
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
        return handle & ((1L << ADDRESS_BITS) - 1 - ENCODING_MASK);
    }

    static long getAddress(long handle) {
        return getEncoding(handle) == BITSET ? alignToCacheLine(getBlock(handle)) : getBlock(handle);
    }

    static long alignToCacheLine(long address) {
        return (address + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
    }

    /** Returns the number of elements: tiles of a bitset, values, rows or runs. */
    static int getCount(long handle) {
        return getBlock(handle) == 0 ? 0 : NativeHeap.getLength(getBlock(handle));
    }

    static long getByteCount(long handle) {
        return computeBytes(getEncoding(handle), getTileCount(handle), getCount(handle));
    }

    static long computeBytes(int encoding, int tileCount, int count) {
        return switch (encoding) {
            case BITSET -> count * TILE_BYTES;
            case LIST -> (tileCount + 1L) * Integer.BYTES + (long) count * Character.BYTES;
            case ROWS -> (long) count * Integer.BYTES;
            default -> (long) count * Long.BYTES;
        };
    }

    static long getElementAddress(long handle, int index) {
        return getAddress(handle) + computeBytes(getEncoding(handle), getTileCount(handle), index);
    }

    /** Returns a 32-bit unit: a list's first value index of a tile, a row, or a bound of a run. */
    static int getInt(long handle, int index) {
        return Memory.getInt(getBlock(handle) + (long) index * Integer.BYTES);
    }

    static void putInt(long handle, int index, int value) {
        Native.putInt(getBlock(handle) + (long) index * Integer.BYTES, value);
    }

    /** Returns the index of the value, row or run that holds {@code row}, or the complement of its insertion point. */
    static int findRow(long handle, int row) {
        int encoding = getEncoding(handle);
        if (encoding == LIST) {
            return findValue(handle, row);
        }
        int stride = encoding == RUNS ? 2 : 1;
        int count = getCount(handle);
        int low = 0;
        for (int high = count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getInt(handle, middle * stride + stride - 1) < row) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < count && getInt(handle, low * stride) <= row ? low : ~low;
    }

    static boolean containsRow(long handle, int row) {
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
        long values = getElementAddress(handle, 0);
        int base = getInt(handle, tile);
        int length = getInt(handle, tile + 1) - base;
        if (length == 0) {
            return ~base;
        }
        int value = (char) row;
        // Scattered rows would mispredict a branch per step.
        for (; length > 1; length -= length >>> 1) {
            int half = length >>> 1;
            base += half & ~((value - Memory.getChar(values + (long) (base + half) * Character.BYTES)) >> 31);
        }
        int found = Memory.getChar(values + (long) base * Character.BYTES);
        return found == value ? base : ~(base + ((found - value) >>> 31));
    }
}
