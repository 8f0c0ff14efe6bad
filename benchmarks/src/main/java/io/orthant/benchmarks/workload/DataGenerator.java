package io.orthant.benchmarks.workload;

import static io.orthant.benchmarks.workload.Dataset.CHUNK_BITS;
import static io.orthant.benchmarks.workload.Dataset.CHUNK_SIZE;
import static io.orthant.benchmarks.workload.Dataset.CHUNK_WORDS;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;

/**
 * Generates the members of any tag in any chunk. Immutable, so threads may share it.
 *
 * <p>A chunk consists of independently seeded blocks of a few members each. That lets the update stream find a present
 * pair in about 100 ns, without keeping the data.
 */
public final class DataGenerator {
    /** Above this density, 64 users from 16 random words are cheaper than one random gap per member. */
    private static final double WORD_DENSITY = 1.0 / 8;

    private static final int PROBABILITY_BITS = 16;
    /** Each block wastes one random gap, and a lookup generates a whole block. */
    private static final int MEMBERS_PER_BLOCK = 16;
    /** The mean length of an interval in a clustered tag; the rarest of 60,000 tags then has about ten. */
    private static final int MEAN_RUN_LENGTH = 512;

    private static final int MAX_ROARING_ARRAY_SIZE = 4096;

    private final Dataset dataset;
    private final int chunkCount;
    private final int firstHotChunk;
    /** By {@link #getParameterIndex}: the factor from an exponential value to a geometric gap. */
    private final float[] gapScales;

    private final byte[] blockBits;

    public DataGenerator(Dataset dataset) {
        this.dataset = dataset;
        chunkCount = dataset.getChunkCount();
        firstHotChunk = dataset.getFirstHotChunk();
        gapScales = new float[2 * (dataset.tagCount() + 1)];
        blockBits = new byte[gapScales.length];
        for (int index = 2; index < gapScales.length; index++) {
            double density = dataset.getDensity(index / 2) * (1 + index % 2);
            gapScales[index] = (float) (-1 / StrictMath.log1p(-density));
            long blockSize = (long) Math.min(CHUNK_SIZE, MEMBERS_PER_BLOCK / density);
            blockBits[index] = (byte) (63 - Long.numberOfLeadingZeros(blockSize));
        }
    }

    public Dataset getDataset() {
        return dataset;
    }

    /**
     * Writes the low 16 bits of the tag's members in the chunk to {@code values}, ascending, and returns their number.
     *
     * @param values has room for 65,536 values
     */
    public int generateValues(int rank, int chunk, char[] values) {
        if (chunk >= chunkCount) {
            return 0;
        }
        double density = getDensity(rank, chunk);
        int count = 0;
        if (Dataset.isClustered(rank)) {
            for (Runs runs = new Runs(rank, chunk); runs.advance(); ) {
                for (int value = runs.from; value < runs.to; value++) {
                    values[count++] = (char) value;
                }
            }
        } else if (density >= WORD_DENSITY) {
            for (int index = 0; index < CHUNK_WORDS; index++) {
                for (long word = generateWord(rank, chunk, index, density); word != 0; word &= word - 1) {
                    values[count++] = (char) (index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        } else {
            int blockSize = 1 << blockBits[getParameterIndex(rank, chunk)];
            for (int from = 0; from < CHUNK_SIZE; from += blockSize) {
                count = generateBlock(rank, chunk, from, from + blockSize, values, count);
            }
        }
        return count;
    }

    /**
     * Overwrites the 1,024 {@code words} with the tag's members in the chunk.
     *
     * @param scratch has room for 65,536 values
     */
    public void generateWords(int rank, int chunk, long[] words, char[] scratch) {
        double density = getDensity(rank, chunk);
        if (chunk < chunkCount && density >= WORD_DENSITY && !Dataset.isClustered(rank)) {
            for (int index = 0; index < CHUNK_WORDS; index++) {
                words[index] = generateWord(rank, chunk, index, density);
            }
            return;
        }
        Arrays.fill(words, 0);
        int count = generateValues(rank, chunk, scratch);
        for (int index = 0; index < count; index++) {
            words[scratch[index] >>> 6] |= 1L << scratch[index];
        }
    }

    /**
     * Returns the low 32 bits of the tag's members in {@code [fromChunk, toChunk)}, which must not cross a multiple of
     * 2^32 IDs.
     *
     * @param scratch has room for 65,536 values
     */
    public RoaringBitmap generateBitmap(int rank, int fromChunk, int toChunk, char[] scratch) {
        RoaringBitmap bitmap = new RoaringBitmap();
        for (int chunk = fromChunk; chunk < toChunk; chunk++) {
            Container container = generateContainer(rank, chunk, scratch);
            if (container != null) {
                bitmap.append((char) chunk, Dataset.isClustered(rank) ? container.runOptimize() : container);
            }
        }
        return bitmap;
    }

    /**
     * Returns a member of the tag in the chunk of {@code userId}, near that ID, or -1 if there is none nearby.
     *
     * @param scratch has room for 65,536 values
     */
    long findMemberNear(int rank, long userId, RandomGenerator random, char[] scratch) {
        int chunk = (int) (userId >> CHUNK_BITS);
        int value = (char) userId;
        long chunkStart = userId - value;
        if (chunk >= chunkCount) {
            return -1;
        }
        if (Dataset.isClustered(rank)) {
            for (Runs runs = new Runs(rank, chunk); runs.advance(); ) {
                if (runs.to > value) {
                    return chunkStart + random.nextInt(runs.from, runs.to);
                }
            }
            return -1;
        }
        double density = getDensity(rank, chunk);
        if (density >= WORD_DENSITY) {
            return (generateWord(rank, chunk, value >>> 6, density) >>> value & 1) != 0 ? userId : -1;
        }
        int blockSize = 1 << blockBits[getParameterIndex(rank, chunk)];
        int from = value & -blockSize;
        int count = generateBlock(rank, chunk, from, from + blockSize, scratch, 0);
        return count == 0 ? -1 : chunkStart + scratch[random.nextInt(count)];
    }

    private @Nullable Container generateContainer(int rank, int chunk, char[] scratch) {
        if (getDensity(rank, chunk) >= WORD_DENSITY && !Dataset.isClustered(rank)) {
            long[] words = new long[CHUNK_WORDS];
            generateWords(rank, chunk, words, scratch);
            Container container = new BitmapContainer(words, -1).repairAfterLazy();
            return container.isEmpty() ? null : container;
        }
        int count = generateValues(rank, chunk, scratch);
        if (count == 0) {
            return null;
        }
        ArrayContainer array = new ArrayContainer(count, Arrays.copyOf(scratch, count));
        return count > MAX_ROARING_ARRAY_SIZE ? array.toBitmapContainer() : array;
    }

    private int getParameterIndex(int rank, int chunk) {
        return 2 * rank + (chunk >= firstHotChunk ? 1 : 0);
    }

    private double getDensity(int rank, int chunk) {
        return dataset.getDensity(rank) * (chunk >= firstHotChunk ? 2 : 1);
    }

    private long getBlockSeed(int rank, int chunk, int from) {
        return Randomness.hash(dataset.seed(), rank, (long) chunk << CHUNK_BITS | from);
    }

    /** Each binary digit of the density, from the lowest, halves either the probability or its complement. */
    private long generateWord(int rank, int chunk, int wordIndex, double density) {
        if (density >= 1) {
            return -1L;
        }
        int digits = (int) (density * (1 << PROBABILITY_BITS));
        long state = getBlockSeed(rank, chunk, wordIndex * Long.SIZE);
        long word = 0;
        for (int digit = Integer.numberOfTrailingZeros(digits); digit < PROBABILITY_BITS; digit++) {
            state += Randomness.INCREMENT;
            long bits = Randomness.mix(state);
            word = (digits >>> digit & 1) != 0 ? word | bits : word & bits;
        }
        return word;
    }

    private int generateBlock(int rank, int chunk, int from, int to, char[] values, int count) {
        float gapScale = gapScales[getParameterIndex(rank, chunk)];
        long state = getBlockSeed(rank, chunk, from);
        long value = from - 1L;
        while (true) {
            state += Randomness.INCREMENT;
            value += 1 + (long) (Randomness.drawExponential(state) * gapScale);
            if (value >= to) {
                return count;
            }
            values[count++] = (char) value;
        }
    }

    /** The intervals of a clustered tag in one chunk. Run and gap lengths are memoryless, so chunks are independent. */
    private final class Runs {
        private final double meanGap;
        private long state;
        private double position;
        private int from;
        private int to;

        Runs(int rank, int chunk) {
            double density = getDensity(rank, chunk);
            meanGap = MEAN_RUN_LENGTH * (1 - density) / density;
            state = getBlockSeed(rank, chunk, 0);
            boolean startsInRun = (Randomness.mix(state) >>> 11) * 0x1p-53 < density;
            position = startsInRun ? 0 : drawLength(meanGap);
        }

        boolean advance() {
            while (position < CHUNK_SIZE) {
                from = (int) position;
                position += drawLength(MEAN_RUN_LENGTH);
                to = (int) Math.min(CHUNK_SIZE, position);
                position += drawLength(meanGap);
                if (from < to) {
                    return true;
                }
            }
            return false;
        }

        private double drawLength(double mean) {
            state += Randomness.INCREMENT;
            return Randomness.drawExponential(state) * mean;
        }
    }
}
