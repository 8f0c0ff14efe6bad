package io.orthant.bitmap.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class KernelTest {
    private final Scratch scratch = new Scratch();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void unitesAnyNumberOfBitsetsIntoTheFirst() {
        BitsetUnion union = new BitsetUnion();
        for (int sourceCount = 1; sourceCount <= 70; sourceCount++) {
            BitSet expected = new BitSet();
            long target = scratch.pushCleared();
            for (int index = 0; index < sourceCount; index++) {
                long source = index == 0 ? target : scratch.pushCleared();
                random.ints(50, 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(source, value));
                expected.or(readBitset(source));
                union.add(source);
            }

            union.writeTo(target);

            assertThat(readBitset(target)).as("%d sources", sourceCount).isEqualTo(expected);
            scratch.popTo(0);
        }
    }

    @Test
    void scattersExactlyTheGivenValues() {
        long values = scratch.push();
        for (int index = 0; index < ValueLists.MAX_COUNT; index++) {
            ValueLists.putValue(values, index, Character.MAX_VALUE - 13 * index);
        }
        BitSet expected = new BitSet();
        for (int count = 0; count <= 40; count++) {
            long bitset = scratch.pushCleared();

            ValueLists.scatter(bitset, values, count);

            assertThat(readBitset(bitset)).as("%d values", count).isEqualTo(expected);
            expected.set(ValueLists.getValue(values, count));
            scratch.pop();
        }
    }

    private static BitSet readBitset(long bitset) {
        long[] words = new long[Bitsets.WORDS];
        Memory.read(bitset, words);
        return BitSet.valueOf(words);
    }
}
