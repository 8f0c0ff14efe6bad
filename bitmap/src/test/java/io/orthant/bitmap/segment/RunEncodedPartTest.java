package io.orthant.bitmap.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RunEncodedPartTest {
    private static final int MAX_TILE = 32_766;

    @Test
    void decodesWhatItEncodesAndNeverGrows() {
        Random random = new Random(1);
        for (int trial = 0; trial < 200; trial++) {
            IdSet.Builder builder = new IdSet.Builder();
            int firstTile = random.nextBoolean() ? 0 : MAX_TILE - 7;
            for (int tile = firstTile; tile < firstTile + 8; tile++) {
                builder.addChunk(tile, createWords(random));
            }
            IdSet rows = builder.build();

            RunEncodedPart part = RunEncodedPart.encodeRows(rows);

            assertThat(part.decodeRows().equals(rows)).as("trial %d", trial).isTrue();
            assertThat(part.blocks().length + part.runs().length).isLessThanOrEqualTo(rows.getByteCount());
        }
    }

    @Test
    void encodingIsPinned() {
        RunEncodedPart part =
                RunEncodedPart.encodeRows(IdSet.of(7, 131_066, 131_067, 131_068, 131_069, 131_070, 131_071));

        assertThat(part.blocks()).containsExactly(0, 0, 7, 0);
        assertThat(part.runs()).containsExactly(1, 0, 1, 0, 0xFA, 0xFF, 0xFF, 0xFF);
    }

    /** Runs and gaps have lengths of any magnitude, so tiles may be empty, full, arrays or bitsets. */
    private static long[] createWords(Random random) {
        int maxRunLength = 1 << random.nextInt(19);
        int maxGapLength = 1 << random.nextInt(19);
        BitSet values = new BitSet();
        for (int value = random.nextInt(maxGapLength); value < IdSet.CHUNK_SIZE; ) {
            int end = Math.min(IdSet.CHUNK_SIZE, value + 1 + random.nextInt(maxRunLength));
            values.set(value, end);
            value = end + 1 + random.nextInt(maxGapLength);
        }
        return Arrays.copyOf(values.toLongArray(), IdSet.WORD_COUNT);
    }
}
