package io.orthant.bitmap.storage;

import static io.orthant.bitmap.storage.Blocks.BITSET;
import static io.orthant.bitmap.storage.Blocks.LIST;
import static io.orthant.bitmap.storage.Blocks.ROWS;
import static io.orthant.bitmap.storage.Blocks.RUNS;
import static io.orthant.bitmap.storage.Blocks.TILE_BITS;
import static io.orthant.bitmap.storage.Blocks.TILE_ROWS;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.Native;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;

/** Converts between a set of rows and a block, and chooses the encoding. */
final class BlockCodec {
    /** A density of 1/64. A list is then a quarter of the bitset's size, but takes longer to expand than that to load. */
    static final int MIN_BITSET_ROWS_PER_TILE = TILE_ROWS / 64;

    /** Filling a run takes about as long as setting this many single bits. */
    private static final int MIN_MEAN_RUN_LENGTH = 12;

    /** More runs take longer to fill than a bitset takes to load. */
    static final int MAX_RUNS_PER_TILE = 32;

    private BlockCodec() {}

    /** Returns the best encoding of {@code count} rows that do not form runs. */
    static int chooseEncoding(long count, int tileCount) {
        return count >= (long) tileCount * MIN_BITSET_ROWS_PER_TILE ? BITSET : count > 2L * tileCount ? LIST : ROWS;
    }

    /** Returns the most runs for which they are the best encoding of {@code count} rows. */
    static int computeMaxRunCount(long count, int tileCount) {
        return (int) Math.min(count / MIN_MEAN_RUN_LENGTH, (long) tileCount * MAX_RUNS_PER_TILE);
    }

    /** Returns the handle of a new block. */
    static long encode(NativeHeap heap, RowSet source) {
        return encode(heap, source, _ -> {});
    }

    /** @param reserveBytes gets the size of the block before its allocation, and may throw */
    static long encode(NativeHeap heap, RowSet source, LongConsumer reserveBytes) {
        RowSet rows = source.cacheSinglePart();
        int count = 0;
        int tileCount = 0;
        for (IdSet part : rows) {
            count += (int) part.getCardinality();
            tileCount = Math.max(tileCount, countTiles(part.openCursor()));
        }
        if (count == 0) {
            return Blocks.EMPTY;
        }
        int[] bounds = RunFinder.findRuns(rows, computeMaxRunCount(count, tileCount));
        if (bounds != null) {
            int runCount = bounds.length / 2;
            reserveBytes.accept(Blocks.computeBytes(RUNS, tileCount, runCount));
            long handle = Blocks.allocate(heap, RUNS, tileCount, runCount, runCount / 8 + 8);
            Memory.write(Blocks.getAddress(handle), bounds, 0, bounds.length);
            return handle;
        }
        int encoding = chooseEncoding(count, tileCount);
        reserveBytes.accept(Blocks.computeBytes(encoding, tileCount, encoding == BITSET ? tileCount : count));
        long handle = encoding == BITSET
                ? allocateBitset(heap, tileCount)
                : Blocks.allocate(heap, encoding, tileCount, count, 0);
        try {
            switch (encoding) {
                case BITSET -> rows.forEach(part -> writeBits(handle, part.openCursor(), true));
                case LIST -> writeList(handle, rows);
                default -> {
                    int[] index = {0};
                    rows.forEach(part -> part.forEach(row -> Blocks.putInt(handle, index[0]++, (int) row)));
                }
            }
        } catch (RuntimeException e) {
            // A part may come from a damaged file.
            Blocks.release(heap, handle);
            throw e;
        }
        return handle;
    }

    /** Returns the handle of a new bitset without rows. */
    static long allocateBitset(NativeHeap heap, int tileCount) {
        long handle = Blocks.allocate(heap, BITSET, tileCount, tileCount, 0);
        Native.fill(Blocks.getAddress(handle), Blocks.getByteCount(handle), 0);
        return handle;
    }

    /** The result is valid until the block is edited or freed. */
    static RowSet decode(long handle) {
        return RowSet.ofTiles(Blocks.getTileCount(handle), (fromTile, toTile) -> readTiles(handle, fromTile, toTile));
    }

    static IdSet readTiles(long handle, int fromTile, int toTile) {
        if (ValueTags.isValueBlock(handle)) {
            return ValueTags.readTiles(handle, fromTile, toTile);
        }
        IdSet.Builder rows = IdSet.Builder.borrow();
        switch (Blocks.getEncoding(handle)) {
            case BITSET -> {
                long[] words = new long[IdSet.WORD_COUNT];
                for (int tile = fromTile; tile < toTile; tile++) {
                    Memory.read(Blocks.getElementAddress(handle, tile), words);
                    rows.addChunk(tile, words);
                }
            }
            case LIST, Blocks.GAPPED_LIST -> readList(handle, fromTile, toTile, rows);
            case RUNS -> readRuns(handle, fromTile, toTile, rows);
            default -> {
                for (int index = findElement(handle, fromTile), end = findElement(handle, toTile);
                        index < end;
                        index++) {
                    rows.add(Blocks.getInt(handle, index));
                }
            }
        }
        return rows.build();
    }

    /** Returns the index of the first row or run that does not end before {@code tile}. */
    private static int findElement(long handle, int tile) {
        int position = Blocks.findRow(handle, tile << TILE_BITS);
        return Math.max(position, ~position);
    }

    /** Returns the number of tiles up to the last row. */
    static int countTiles(IdSet.Cursor rows) {
        int tileCount = 0;
        while (rows.next()) {
            tileCount = (int) rows.getChunkIndex() + 1;
        }
        return tileCount;
    }

    /** Sets or clears those of {@code rows} that lie inside a bitset. */
    static void writeBits(long handle, IdSet.Cursor rows, boolean isSet) {
        while (rows.next() && rows.getChunkIndex() < Blocks.getTileCount(handle)) {
            long tile = Blocks.getAddress(handle) + rows.getChunkIndex() * Blocks.TILE_BYTES;
            if (rows.isArray()) {
                for (int index = 0; index < rows.getCardinality(); index++) {
                    char value = rows.getValue(index);
                    writeWord(tile + (long) (value >>> 6) * Long.BYTES, 1L << value, isSet);
                }
            } else {
                for (int index = 0; index < IdSet.WORD_COUNT; index++) {
                    writeWord(tile + (long) index * Long.BYTES, rows.getWord(index), isSet);
                }
            }
        }
    }

    private static void writeWord(long address, long bits, boolean isSet) {
        Memory.putLong(address, isSet ? Memory.getLong(address) | bits : Memory.getLong(address) & ~bits);
    }

    private static void writeList(long handle, RowSet parts) {
        int count = 0;
        int tile = 0;
        for (IdSet part : parts) {
            for (IdSet.Cursor rows = part.openCursor(); rows.next(); ) {
                while (tile <= rows.getChunkIndex()) {
                    Blocks.putInt(handle, tile++, count);
                }
                long target = Blocks.getElementAddress(handle, count);
                if (rows.isArray()) {
                    Native.write(
                            target, rows.getBytes(), rows.getPayloadOffset(), rows.getCardinality() * Character.BYTES);
                } else {
                    char[] values = new char[rows.getCardinality()];
                    Memory.write(target, values, 0, rows.copyValues(values));
                }
                count += rows.getCardinality();
            }
        }
        Blocks.putInt(handle, tile, count);
    }

    private static void readList(long handle, int fromTile, int toTile, IdSet.Builder rows) {
        byte[] payload = new byte[0];
        for (int tile = fromTile; tile < toTile; tile++) {
            int start = Blocks.getInt(handle, tile);
            int count = Blocks.getListEnd(handle, tile) - start;
            if (count > IdSet.MAX_ARRAY_CARDINALITY) {
                char[] values = new char[count];
                Memory.read(Blocks.getElementAddress(handle, start), values, 0, count);
                rows.addChunk(tile, values, count);
            } else if (count > 0) {
                int byteCount = count * Character.BYTES;
                payload = payload.length < byteCount ? new byte[2 * byteCount] : payload;
                Memory.read(Blocks.getElementAddress(handle, start), payload, 0, byteCount);
                rows.addEncodedChunk(tile, count, payload);
            }
        }
    }

    private static void readRuns(long handle, int fromTile, int toTile, IdSet.Builder rows) {
        for (int tile = fromTile; tile < toTile; tile++) {
            int firstRun = findElement(handle, tile);
            int endRun = firstRun;
            int rowCount = 0;
            for (; endRun < Blocks.getCount(handle) && getRunStart(handle, endRun, tile) < TILE_ROWS; endRun++) {
                rowCount += getRunEnd(handle, endRun, tile) - getRunStart(handle, endRun, tile);
            }
            if (rowCount > IdSet.MAX_ARRAY_CARDINALITY) {
                BitSet values = new BitSet(TILE_ROWS);
                for (int run = firstRun; run < endRun; run++) {
                    values.set(getRunStart(handle, run, tile), getRunEnd(handle, run, tile));
                }
                rows.addChunk(tile, Arrays.copyOf(values.toLongArray(), IdSet.WORD_COUNT));
            } else {
                char[] values = new char[rowCount];
                for (int run = firstRun, index = 0; run < endRun; run++) {
                    for (int value = getRunStart(handle, run, tile), end = getRunEnd(handle, run, tile);
                            value < end;
                            value++) {
                        values[index++] = (char) value;
                    }
                }
                rows.addChunk(tile, values, rowCount);
            }
        }
    }

    /** Returns the first row of a run relative to {@code tile}, or 0 if it starts earlier. */
    private static int getRunStart(long handle, int run, int tile) {
        return Math.max(0, Blocks.getInt(handle, 2 * run) - (tile << TILE_BITS));
    }

    /** Returns the exclusive end of a run relative to {@code tile}, or the tile's size if it ends later. */
    private static int getRunEnd(long handle, int run, int tile) {
        return Math.min(TILE_ROWS, Blocks.getInt(handle, 2 * run + 1) + 1 - (tile << TILE_BITS));
    }
}
