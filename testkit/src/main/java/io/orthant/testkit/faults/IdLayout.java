package io.orthant.testkit.faults;

import java.util.stream.LongStream;

/**
 * Where the workloads put their users. Constant data and tokens share the first chunks. Sets lie apart, above 2^32,
 * because deleting their users must not touch the others.
 */
record IdLayout(int tokenChunkCount) {
    static final int CHUNK_SIZE = 1 << 16;
    static final long FIRST_SET_ID = 1L << 33;
    static final int SET_CHUNK_COUNT = 16;

    static long getUserId(long chunk, int offset) {
        return chunk * CHUNK_SIZE + offset;
    }

    /** Returns the first ID of each chunk with data. */
    LongStream listChunkStarts() {
        return LongStream.concat(
                LongStream.range(0, tokenChunkCount).map(chunk -> getUserId(chunk, 0)),
                LongStream.range(0, SET_CHUNK_COUNT).map(chunk -> FIRST_SET_ID + getUserId(chunk, 0)));
    }
}
