package io.orthant.bitmap.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.util.Arrays;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class IdSetTest {
    @Property(tries = 100)
    void everyWayToBuildGivesTheSameSet(@ForAll long seed) {
        long[] expected = RandomIds.generateIds(new SplittableRandom(seed));
        IdSet set = IdSet.of(expected);
        IdSet.Builder fromWords = new IdSet.Builder();
        IdSet.Builder fromValues = new IdSet.Builder();
        long[] words = new long[IdSet.WORD_COUNT];
        char[] values = new char[IdSet.CHUNK_SIZE];
        for (IdSet.Cursor cursor = set.openCursor(); cursor.next(); ) {
            cursor.copyWords(words);
            fromWords.addChunk(cursor.getChunkIndex(), words);
            fromValues.addChunk(cursor.getChunkIndex(), values, cursor.copyValues(values));
        }

        assertArrayEquals(expected, set.toArray());
        assertThat(fromWords.build()).isEqualTo(set);
        assertThat(fromValues.build()).isEqualTo(set);
        assertThat(IdSet.fromBytes(set.toBytes()).getCardinality()).isEqualTo(expected.length);
    }

    @Test
    void rejectsNegativeDescendingAndTruncatedInput() {
        assertThatIllegalArgumentException().isThrownBy(() -> IdSet.of(-1));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new IdSet.Builder().add(5).add(4));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> new IdSet.Builder().add(70_000).add(4));
        assertThatIllegalArgumentException()
                .isThrownBy(() -> IdSet.fromBytes(Arrays.copyOf(IdSet.of(1, 2).toBytes(), 5)));
    }
}
