package io.orthant.server.ingest;

import io.orthant.server.codec.Checksums;
import java.nio.ByteBuffer;
import java.util.BitSet;

/** Estimates the number of distinct names in 32 KiB, by linear counting. The error is about 1% up to a million, and it saturates at 3 million. */
final class DistinctTagCounter {
    private static final int INDEX_BITS = 18;
    private static final int BIT_COUNT = 1 << INDEX_BITS;

    private final BitSet hashes = new BitSet();

    void addName(byte[] bytes, int offset, int length) {
        // A CRC alone is linear, so similar names would collide less often than the estimate assumes.
        long hash = Checksums.computeCrc32c(ByteBuffer.wrap(bytes, offset, length)) * 0x9E3779B97F4A7C15L;
        hashes.set((int) (hash >>> (Long.SIZE - INDEX_BITS)));
    }

    int estimateCount() {
        return (int) Math.round(
                BIT_COUNT * StrictMath.log((double) BIT_COUNT / Math.max(1, BIT_COUNT - hashes.cardinality())));
    }
}
