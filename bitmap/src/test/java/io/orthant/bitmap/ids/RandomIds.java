package io.orthant.bitmap.ids;

import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Generates ID sets that mix every block encoding, chunk edges and IDs above 2^32. */
final class RandomIds {
    private static final long[] CHUNK_INDEXES = {0, 1, 2, 17, 65_535, 65_536, 1L << 30, IdSet.MAX_CHUNK_INDEX};
    private static final int[] SIZES = {1, 2, 100, 4096, 4097, 20_000, IdSet.CHUNK_SIZE};

    private RandomIds() {}

    static long[] generateIds(RandomGenerator random) {
        LongStream.Builder ids = LongStream.builder();
        for (long chunkIndex : CHUNK_INDEXES) {
            if (random.nextInt(3) == 0) {
                int size = SIZES[random.nextInt(SIZES.length)];
                int stride = random.nextBoolean() ? 1 : random.nextInt(1000) * 2 + 1;
                int start = random.nextBoolean() ? IdSet.CHUNK_SIZE - 1 : random.nextInt(IdSet.CHUNK_SIZE);
                for (int index = 0; index < size; index++) {
                    ids.add(chunkIndex << 16 | (char) (start + index * stride));
                }
            }
        }
        return ids.build().sorted().toArray();
    }
}
