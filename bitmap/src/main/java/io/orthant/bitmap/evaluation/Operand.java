package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.ListFilter;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Prefetcher;
import io.orthant.bitmap.kernel.RowLists;
import io.orthant.bitmap.kernel.ValueLists;
import io.orthant.bitmap.storage.TagView;

/**
 * The memory of a set of rows in one of the encodings of {@link TagView}: a tag, or the result of earlier work. Immutable. Methods
 * take tiles as {@code [fromTile, toTile)}.
 */
final class Operand {
    /** The words of a bitset, or the runs, from which {@link #estimateCardinality} extrapolates. */
    private static final int SAMPLED_WORDS = 16;

    private static final Operand EMPTY = new Operand(TagView.ROWS, 0, 0, 0, 0, 0);

    final int encoding;

    /** Later tiles are empty. */
    final int tileCount;

    /** The number of values, rows or runs. For bitsets, that of the binary digits of a count per row; a plain set has one. */
    final int count;

    /** That of tile 0 of a bitset, of the starts of a list, or of the rows or runs. */
    final long address;

    /** The address of a list's ends, or the distance between two digits. */
    private final long endsOrStride;

    private final long values;

    private Operand(int encoding, int tileCount, int count, long address, long endsOrStride, long values) {
        this.encoding = encoding;
        this.tileCount = tileCount;
        this.count = count;
        this.address = address;
        this.endsOrStride = endsOrStride;
        this.values = values;
    }

    /** Reads the block's header. The result is valid as long as the addresses of {@code view}. */
    static Operand of(TagView view) {
        return switch (view.getEncoding()) {
            case TagView.BITSET -> ofDigits(view.getAddress(), 0, 1, view.getTileCount());
            case TagView.EMPTY -> EMPTY;
            case TagView.LIST ->
                new Operand(
                        TagView.LIST,
                        view.getTileCount(),
                        view.getCount(),
                        view.getAddress(),
                        view.getEndsAddress(),
                        view.getValuesAddress());
            default -> new Operand(view.getEncoding(), view.getTileCount(), view.getCount(), view.getAddress(), 0, 0);
        };
    }

    static Operand ofDigits(long address, long digitStride, int digitCount, int tileCount) {
        return new Operand(TagView.BITSET, tileCount, digitCount, address, digitStride, 0);
    }

    /** Returns whether the members are stored one by one. */
    boolean isEnumerated() {
        return encoding != TagView.BITSET && encoding != TagView.RUNS;
    }

    boolean isEmpty(int fromTile) {
        return count == 0 || tileCount <= fromTile;
    }

    long getDigitStride() {
        return endsOrStride;
    }

    long getBitset(int tile) {
        return address + (long) tile * Bitsets.BYTES;
    }

    long getValues() {
        return values;
    }

    /** Returns the index of a list's first value in {@code tile}, which must be below {@link #tileCount}. */
    int getListStart(int tile) {
        return Memory.getInt(address, tile);
    }

    int getListEnd(int tile) {
        return Memory.getInt(endsOrStride, tile);
    }

    /** Returns the number of values, rows or runs in the tiles, or that of the tiles of a bitset. */
    int countElements(int fromTile, int toTile) {
        int endTile = Math.min(toTile, tileCount);
        if (encoding == TagView.BITSET) {
            return Math.max(0, endTile - fromTile);
        }
        if (fromTile == 0 && endTile == tileCount) {
            return count;
        }
        if (encoding != TagView.LIST) {
            return findEnd(toTile) - findStart(fromTile);
        }
        int sum = 0;
        for (int tile = fromTile; tile < endTile; tile++) {
            sum += getListEnd(tile) - getListStart(tile);
        }
        return sum;
    }

    /** Returns a guess for a bitset or runs, which only orders factors and chooses strategies. */
    long estimateCardinality(int fromTile, int elementCount) {
        if (encoding == TagView.RUNS) {
            int runCount = Math.min(count, SAMPLED_WORDS);
            long rowCount = 0;
            for (int run = 0; run < runCount; run++) {
                rowCount += Memory.getInt(address, 2 * run + 1) - Memory.getInt(address, 2 * run) + 1L;
            }
            return elementCount * rowCount / runCount;
        }
        long bitCount = 1;
        for (int word = 0; word < SAMPLED_WORDS; word++) {
            bitCount += Long.bitCount(Memory.getLong(getBitset(fromTile) + (long) word * Long.BYTES));
        }
        return bitCount * elementCount * (Bitsets.WORDS / SAMPLED_WORDS);
    }

    /** Appends the members of an enumerated operand to the {@code rowCount} at {@code rows}, and returns the new count. */
    int appendRows(long rows, int rowCount, int fromTile, int toTile) {
        long end = rows + (long) rowCount * Integer.BYTES;
        if (encoding == TagView.LIST) {
            return rowCount
                    + RowLists.expandList(end, address, endsOrStride, values, fromTile, Math.min(toTile, tileCount));
        }
        int start = findStart(fromTile);
        int length = findEnd(toTile) - start;
        RowLists.copyRows(end, address + (long) start * Integer.BYTES, length);
        return rowCount + length;
    }

    /**
     * Returns how many members of an enumerated operand are in {@code bitset}.
     *
     * @param buffer scratch memory for the rows of the tiles
     */
    int countMembers(long bitset, long buffer, int fromTile, int toTile) {
        if (encoding != TagView.LIST || !ListFilter.isVectorized(count / tileCount)) {
            return RowLists.countMembers(buffer, appendRows(buffer, 0, fromTile, toTile), bitset);
        }
        int memberCount = 0;
        for (int tile = fromTile; tile < Math.min(toTile, tileCount); tile++) {
            memberCount += filterValues(buffer, tile, bitset + (long) tile * Bitsets.BYTES);
        }
        return memberCount;
    }

    /** Writes those values of a list in {@code tile} that {@code tileBitset} has to {@code target}, and returns their count. */
    int filterValues(long target, int tile, long tileBitset) {
        int start = getListStart(tile);
        return ListFilter.appendSortedMembers(
                target, 0, values + (long) start * Character.BYTES, getListEnd(tile) - start, tileBitset);
    }

    /** Marks the members among {@code rows}; see {@link RowLists}. Of a count, it reads the lowest digit. */
    void markMembers(long rows, long marks, int rowCount) {
        switch (encoding) {
            case TagView.BITSET -> RowLists.markInBitset(rows, marks, rowCount, address, tileCount);
            case TagView.LIST -> RowLists.markInList(rows, marks, rowCount, address, endsOrStride, values, tileCount);
            default -> RowLists.markInRuns(rows, marks, rowCount, address, count, getStride());
        }
    }

    /** See {@link RowLists#prefetchSearches}. */
    int prefetchSearches(long rows, int rowCount) {
        return encoding == TagView.LIST
                ? RowLists.prefetchSearches(rows, rowCount, address, endsOrStride, values, tileCount)
                : 0;
    }

    /** Adds the count of each row to its sum. The marks must be clear, and stay so. */
    void addCounts(long[] sums, long rows, long marks) {
        markMembers(rows, marks, sums.length);
        RowLists.addMarks(sums, marks, 1);
        for (int digit = 1; encoding == TagView.BITSET && digit < count; digit++) {
            RowLists.markInBitset(rows, marks, sums.length, address + digit * endsOrStride, tileCount);
            RowLists.addMarks(sums, marks, 1L << digit);
        }
    }

    /** Returns how many rows of runs are in {@code bitset}, whose tiles outside the given ones are undefined. */
    long countRuns(long bitset, int fromTile, int toTile) {
        long sum = 0;
        for (int run = findStart(fromTile), end = findEnd(toTile); run < end; run++) {
            int first = Math.max(fromTile * Bitsets.BITS, Memory.getInt(address, 2 * run));
            int last = Math.min(toTile * Bitsets.BITS - 1, Memory.getInt(address, 2 * run + 1));
            for (int index = first >>> 6; index <= last >>> 6; index++) {
                sum += Long.bitCount(readWord(bitset, index));
            }
            sum -= Long.bitCount(readWord(bitset, first >>> 6) & ~(-1L << first))
                    + Long.bitCount(readWord(bitset, last >>> 6) & -2L << last);
        }
        return sum;
    }

    /** Sets the bits of runs in one contiguous bitset per tile, and returns the cost. */
    long setRuns(long bitsets, int fromTile, int toTile) {
        int start = findStart(fromTile);
        int runCount = findEnd(toTile) - start;
        Bitsets.setRuns(
                bitsets,
                fromTile * Bitsets.BITS,
                toTile * Bitsets.BITS - 1,
                address + (long) start * Long.BYTES,
                runCount);
        return runCount * Costs.RUN;
    }

    /** Sets the bit {@code row & rowMask} for each member in the tiles. The operand must be enumerated, and the mask cover whole tiles. */
    void scatterRows(long filter, int rowMask, int fromTile, int toTile) {
        if (encoding == TagView.ROWS) {
            for (int index = findStart(fromTile), end = findEnd(toTile); index < end; index++) {
                Bitsets.setBit(filter, Memory.getInt(address, index) & rowMask);
            }
            return;
        }
        // Adjacent tiles need only one loop if they share their bits.
        boolean isContiguous = isPacked() && rowMask < Bitsets.BITS;
        for (int tile = fromTile, endTile = Math.min(toTile, tileCount); tile < endTile; ) {
            int start = getListStart(tile);
            long bitset = filter + (tile * Bitsets.BITS & rowMask) / Byte.SIZE;
            tile = isContiguous ? endTile : tile + 1;
            ValueLists.scatter(bitset, values + (long) start * Character.BYTES, getListEnd(tile - 1) - start);
        }
    }

    /** Requests the values of a list. */
    void requestValues(Prefetcher prefetcher, int fromTile, int toTile) {
        for (int tile = fromTile, endTile = encoding == TagView.LIST ? Math.min(toTile, tileCount) : 0;
                tile < endTile; ) {
            long start = getListStart(tile);
            tile = isPacked() ? endTile : tile + 1;
            while (tile < endTile && isAdjacent(getListEnd(tile - 1), getListStart(tile))) {
                tile++;
            }
            prefetcher.addExtent(values + start * Character.BYTES, (getListEnd(tile - 1) - start) * Character.BYTES);
        }
    }

    /** Returns whether a tile of a list starts less than a cache line after the end of the previous one. */
    static boolean isAdjacent(int previousEnd, int start) {
        return Integer.compareUnsigned(start - previousEnd, Bitsets.ALIGNMENT / Character.BYTES) < 0;
    }

    private static long readWord(long words, int index) {
        return Memory.getLong(words + (long) index * Long.BYTES);
    }

    private boolean isPacked() {
        return endsOrStride == address + Integer.BYTES;
    }

    /** Returns the index of the first row or run that ends in {@code tile} or later. */
    int findStart(int tile) {
        return searchTile(tile, getStride() - 1);
    }

    /** Returns the index of the first row or run that starts in {@code tile} or later. */
    private int findEnd(int tile) {
        return searchTile(tile, 0);
    }

    private int searchTile(int tile, int boundIndex) {
        int low = tile >= tileCount ? count : 0;
        for (int high = tile == 0 ? 0 : count; low < high; ) {
            int middle = (low + high) >>> 1;
            if (Memory.getInt(address, middle * getStride() + boundIndex) >>> IdInterval.CHUNK_BITS < tile) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Returns the number of 32-bit rows per element. */
    private int getStride() {
        return encoding == TagView.RUNS ? 2 : 1;
    }
}
