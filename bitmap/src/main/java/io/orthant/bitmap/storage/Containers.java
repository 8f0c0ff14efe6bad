package io.orthant.bitmap.storage;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.kernel.ValueLists;
import java.util.Arrays;

/**
 * Encodes the members of one tag in one chunk. On the heap a container is an immutable {@code char[]}: its encoding,
 * then the same payload as in a file. The encoding depends only on the members, which the digest relies on.
 */
final class Containers {
    // The encodings, as stored in files.
    static final int ARRAY = 1;
    static final int BITSET = 2;
    static final int RUNS = 3;
    static final int FULL = 4;

    /** The measured balance between evaluation time and size (journal/storage-format.md). */
    static final int MAX_ARRAY_CARDINALITY = 1024;

    /** With more runs, filling them takes longer than reading a bitset from memory. */
    private static final int MAX_RUN_COUNT = 48;

    /** Filling a run costs as much as setting about this many single bits. */
    private static final int MIN_MEAN_RUN_LENGTH = 16;

    static final int BITSET_LENGTH = Bitsets.BYTES / Character.BYTES;
    static final char[] EMPTY = {ARRAY};

    private Containers() {}

    static boolean isEmpty(char[] container) {
        return container.length == 1 && container[0] == ARRAY;
    }

    /** Encodes the sorted {@code values} from index 1 on. May return the same array, and overwrites element 0. */
    static char[] encodeValues(char[] values, Scratch scratch) {
        int cardinality = values.length - 1;
        int runCount = Math.min(cardinality, 1);
        for (int index = 2; index < values.length; index++) {
            runCount += (values[index - 1] + 1 - values[index]) >>> 31;
        }
        if (chooseEncoding(cardinality, runCount) == ARRAY) {
            values[0] = ARRAY;
            return values;
        }
        long bitset = scratch.pushCleared();
        ValueLists.scatter(bitset, values, 1);
        char[] container = encodeBitset(bitset);
        scratch.pop();
        return container;
    }

    static char[] encodeBitset(long bitset) {
        int cardinality = Bitsets.count(bitset);
        char[] runs = new char[1 + 2 * MAX_RUN_COUNT];
        int runCount = findRuns(bitset, runs);
        int encoding = chooseEncoding(cardinality, runCount);
        char[] container = switch (encoding) {
            case ARRAY -> new char[1 + cardinality];
            case BITSET -> new char[1 + BITSET_LENGTH];
            case RUNS -> Arrays.copyOf(runs, 1 + 2 * runCount);
            default -> new char[1];
        };
        container[0] = (char) encoding;
        if (encoding == ARRAY) {
            Bitsets.copyValues(bitset, container, 1);
        } else if (encoding == BITSET) {
            Memory.read(bitset, container, 1, BITSET_LENGTH);
        }
        return container;
    }

    /** Adds the members of a heap container to {@code bitset}. */
    static void addTo(long bitset, char[] container, Scratch scratch) {
        long payload = scratch.push();
        Memory.write(payload, container, 1, container.length - 1);
        addTo(bitset, container[0], payload, container.length - 1);
        scratch.pop();
    }

    /** Adds the members of a payload of {@code length} 16-bit units in native memory to {@code bitset}. */
    static void addTo(long bitset, int encoding, long payload, int length) {
        switch (encoding) {
            case ARRAY -> ValueLists.scatter(bitset, payload, length);
            case BITSET -> Bitsets.addAll(bitset, payload);
            case RUNS -> ValueLists.scatterRuns(bitset, payload, length);
            default -> Bitsets.addAll(bitset, Bitsets.FULL);
        }
    }

    private static int chooseEncoding(int cardinality, int runCount) {
        if (cardinality == Bitsets.BITS) {
            return FULL;
        }
        if (runCount > 0 && runCount <= MAX_RUN_COUNT && runCount * MIN_MEAN_RUN_LENGTH <= cardinality) {
            return RUNS;
        }
        return cardinality <= MAX_ARRAY_CARDINALITY ? ARRAY : BITSET;
    }

    /** Writes each run's first and last value from index 1 on; returns the run count, or one more than fit. */
    private static int findRuns(long bitset, char[] runs) {
        int position = 1;
        long previousBit = 0;
        for (int index = 0; index < Bitsets.WORDS; index++) {
            long word = Memory.getLong(bitset + (long) index * Long.BYTES);
            for (long changes = word ^ (word << 1 | previousBit); changes != 0; changes &= changes - 1) {
                if (position == runs.length) {
                    return MAX_RUN_COUNT + 1;
                }
                int value = index * Long.SIZE + Long.numberOfTrailingZeros(changes);
                runs[position] = (char) (position % 2 == 0 ? value - 1 : value);
                position++;
            }
            previousBit = word >>> 63;
        }
        if (previousBit != 0) {
            runs[position] = Character.MAX_VALUE;
        }
        return position / 2;
    }
}
