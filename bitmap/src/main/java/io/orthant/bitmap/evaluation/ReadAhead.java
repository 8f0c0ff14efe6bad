package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;

/** Reads the bitsets that later turns will miss the cache on, slowly, while lists are scattered. */
final class ReadAhead {
    static final int MODE = Integer.getInteger("ra", 1);

    private final long[] table = new long[2048];
    long[] bitsets = new long[2048];
    int count;
    private int tile;
    private int index;
    private int spanTiles;
    private long address;
    private long end;
    int sink;

    void reset() {
        for (int position = 0; position < count; position++) {
            table[hashBitset(bitsets[position])] = 0;
        }
        count = 0;
        tile = -1;
    }

    private static int hashBitset(long bitset) {
        return (int) (bitset * 0x9E3779B97F4A7C15L >>> 53);
    }

    void addBitset(long bitset) {
        if (table[hashBitset(bitset)] != bitset) {
            table[hashBitset(bitset)] = bitset;
            if (count == bitsets.length) {
                bitsets = Arrays.copyOf(bitsets, 2 * count);
            }
            bitsets[count++] = bitset;
        }
    }

    void skipTo(int newTile, int newIndex, int newSpanTiles) {
        if (tile < newTile || (tile == newTile && index <= newIndex)) {
            tile = newTile;
            index = newIndex;
            spanTiles = newSpanTiles;
            address = end;
        }
    }

    void scatter(long bitset, long values, int valueCount) {
        while (valueCount >= 16 && (address < end || startBitset())) {
            int stepCount = (int) Math.min(valueCount / ValueLists.STEP, (end - address) / 64);
            sink += ValueLists.scatterAndRead(bitset, values, stepCount, address);
            address += stepCount * 64L;
            values += stepCount * 2L * ValueLists.STEP;
            valueCount -= stepCount * ValueLists.STEP;
            if (valueCount < 8 && stepCount > 1) {
                values -= 2L * (8 - valueCount);
                valueCount = 8;
            }
        }
        ValueLists.scatter(bitset, values, valueCount);
    }

    private boolean startBitset() {
        if (count == 0 || tile < 0) {
            return false;
        }
        if (index == count) {
            index = 0;
            tile += spanTiles;
        }
        long bitset = bitsets[index++];
        address = (bitset << 8 >>> 8) + (long) tile * Bitsets.BYTES;
        end = address + Math.min(spanTiles, (bitset >>> 56) - tile) * Bitsets.BYTES;
        return address < end;
    }
}
