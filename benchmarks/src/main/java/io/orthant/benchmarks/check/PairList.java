package io.orthant.benchmarks.check;

import io.orthant.benchmarks.workload.Dataset;
import java.util.Arrays;

/** A growable list of updates in one chunk, each packed as user (16 bits), request position (26), rank (20) and kind (1). */
final class PairList {
    static final int MAX_REQUEST_COUNT = 1 << 26;

    private long[] pairs = new long[0];
    private int size;

    static long packPair(char user, int requestPosition, int rank, boolean isRemove) {
        return (long) user << 47 | (long) requestPosition << 21 | (long) rank << 1 | (isRemove ? 1 : 0);
    }

    static char getUser(long pair) {
        return (char) (pair >>> 47);
    }

    static int getRequestPosition(long pair) {
        return (int) (pair >>> 21) & MAX_REQUEST_COUNT - 1;
    }

    static int getRank(long pair) {
        return (int) (pair >>> 1) & Dataset.MAX_TAG_COUNT;
    }

    static boolean isRemove(long pair) {
        return (pair & 1) != 0;
    }

    void addPair(long pair) {
        if (size == pairs.length) {
            pairs = Arrays.copyOf(pairs, size + size / 2 + 8);
        }
        pairs[size++] = pair;
    }

    void addAll(PairList other) {
        for (int index = 0; index < other.size; index++) {
            addPair(other.pairs[index]);
        }
    }

    long getPair(int index) {
        return pairs[index];
    }

    int getSize() {
        return size;
    }

    void sortByUser() {
        Arrays.sort(pairs, 0, size);
    }

    void clear() {
        size = 0;
    }
}
