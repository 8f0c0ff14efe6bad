package io.orthant.bitmap.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.memory.Scratch;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KernelTest {
    private final Scratch scratch = new Scratch();
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void unitesAnyNumberOfBitsetsIntoTheFirst() {
        BitsetUnion union = new BitsetUnion();
        for (int sourceCount = 1; sourceCount <= 70; sourceCount++) {
            BitSet expected = new BitSet();
            long target = allocateBitset();
            for (int index = 0; index < sourceCount; index++) {
                long source = index == 0 ? target : allocateBitset();
                random.ints(50, 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(source, value));
                expected.or(readBitset(source));
                union.add(source);
            }

            union.writeTo(target, 1);

            assertThat(readBitset(target)).as("%d sources", sourceCount).isEqualTo(expected);
            scratch.releaseTo(0);
        }
    }

    /** The sources soon cover all but a few candidates, and the target starts with other rows. */
    @Test
    void unitesAnyNumberOfBitsetsAtTheCandidates() {
        BitsetUnion union = new BitsetUnion();
        for (int sourceCount = 1; sourceCount <= 40; sourceCount++) {
            long candidates = allocateRandomBitset(1 << random.nextInt(14));
            long target = allocateRandomBitset(Bitsets.BITS);
            BitSet expected = new BitSet();
            for (int index = 0; index < sourceCount; index++) {
                long source = index == 0 && sourceCount % 2 == 0 ? target : allocateRandomBitset(Bitsets.BITS / 10);
                expected.or(readBitset(source));
                union.add(source);
            }

            union.writeCandidates(target, 1, candidates);

            expected.xor(readBitset(target));
            assertThat(expected.intersects(readBitset(candidates)))
                    .as("%d sources differ", sourceCount)
                    .isFalse();
            scratch.releaseTo(0);
        }
    }

    @Test
    void addsNumbersOfAnyWidthToCountersOfAnyWidth() {
        for (int digitCount = 2; digitCount <= 6; digitCount++) {
            for (int addendDigitCount = 1; addendDigitCount <= 6; addendDigitCount++) {
                long digits = allocateRandomDigits(digitCount);
                long addend = allocateRandomDigits(addendDigitCount);
                long overflow = allocateRandomBitset(1_000);
                BitSet expectedOverflow = readBitset(overflow);
                int[] expected = readNumbers(digits, digitCount);
                int[] addends = readNumbers(addend, addendDigitCount);
                for (int row = 0; row < Bitsets.BITS; row++) {
                    int sum = expected[row] + addends[row];
                    expected[row] = sum % (1 << digitCount);
                    expectedOverflow.set(row, expectedOverflow.get(row) || sum != expected[row]);
                }

                new BitCounters(digits, Bitsets.BYTES, digitCount, overflow)
                        .addNumbers(addend, Bitsets.BYTES, addendDigitCount, 1);

                assertThat(readNumbers(digits, digitCount))
                        .as("%d digits plus %d", digitCount, addendDigitCount)
                        .isEqualTo(expected);
                assertThat(readBitset(overflow))
                        .as("%d digits plus %d", digitCount, addendDigitCount)
                        .isEqualTo(expectedOverflow);
                scratch.releaseTo(0);
            }
        }
    }

    @Test
    void scattersExactlyTheGivenValues() {
        long values = allocateBitset();
        for (int index = 0; index < 100; index++) {
            ValueLists.putValue(values, index, Character.MAX_VALUE - 13 * index);
        }
        BitSet expected = new BitSet();
        for (int count = 0; count <= 40; count++) {
            long bitset = allocateBitset();

            ValueLists.scatter(bitset, values, count);

            assertThat(readBitset(bitset)).as("%d values", count).isEqualTo(expected);
            expected.set(ValueLists.getValue(values, count));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void combinesEveryPartitionOfOperandsIntoClauses(boolean padsTriples) {
        long[] operands = new long[FusedPass.MAX_OPERANDS];
        for (int index = 0; index < operands.length; index++) {
            operands[index] = allocateBitset();
            Memory.write(operands[index], random.longs(Bitsets.WORDS).toArray());
        }
        FusedPass pass = new FusedPass(padsTriples);
        long target = allocateBitset();
        // Bit 0 of a shape negates its last clause, and each further bit ends a clause after that many operands.
        for (int shape = 2; shape < 2 << operands.length; shape++) {
            BitSet expected = new BitSet();
            expected.set(0, Bitsets.BITS);
            BitSet union = new BitSet();
            for (int count = 1; shape >>> count != 0; count++) {
                pass.addOperand(operands[count - 1]);
                union.or(readBitset(operands[count - 1]));
                if ((shape >>> count & 1) != 0) {
                    boolean isNegated = shape >>> count == 1 && (shape & 1) != 0;
                    pass.endClause(isNegated);
                    union.flip(0, isNegated ? Bitsets.BITS : 0);
                    expected.and(union);
                    union.clear();
                }
            }

            assertThat(pass.execute(target, 1)).as("shape %d", shape).isEqualTo(expected.cardinality());
            assertThat(readBitset(target)).as("shape %d", shape).isEqualTo(expected);
            assertThat(Bitsets.count(target)).isEqualTo(expected.cardinality());
        }
    }

    @Test
    void fillsRunsAcrossWordAndVectorBoundaries() {
        int[] edges = {
            0, 1, 62, 63, 64, 127, 128, 255, 256, 511, 512, 513, 1023, 1024, 2047, 2048, 2560, 65_023, 65_024, 65_535
        };
        long bounds = allocateBitset();
        for (int from = 0; from < edges.length; from++) {
            for (int to = from; to < edges.length; to++) {
                long bitset = allocateBitset();
                random.ints(500, 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(bitset, value));
                BitSet expected = readBitset(bitset);
                expected.set(edges[from], edges[to] + 1);
                expected.set(30_000, 31_001);
                Memory.write(bounds, new int[] {edges[from], edges[to], 30_000, 31_000}, 0, 4);

                Bitsets.setRuns(bitset, 0, Bitsets.BITS - 1, bounds, 2);

                assertThat(readBitset(bitset))
                        .as("%d to %d", edges[from], edges[to])
                        .isEqualTo(expected);
            }
        }
    }

    /** Interpolation finds the evenly spread values, and misses the clustered ones. */
    @Test
    void findsEveryValueOfAListHoweverItIsSpread() {
        long rows = scratch.allocate((long) Bitsets.BITS * Integer.BYTES);
        long marks = scratch.allocate((long) Bitsets.BITS * Integer.BYTES);
        long values = scratch.allocate((long) Bitsets.BITS * Character.BYTES);
        long bounds = allocateBitset();
        Memory.write(rows, IntStream.range(0, Bitsets.BITS).toArray(), 0, Bitsets.BITS);
        for (int drawCount : new int[] {0, 1, 16, 32, 33, 34, 100, 1_000, 200_000}) {
            for (double exponent : new double[] {0.05, 1, 20}) {
                BitSet expected = new BitSet();
                random.doubles(drawCount)
                        .forEach(quantile -> expected.set((int) (Math.pow(quantile, exponent) * Bitsets.BITS)));
                int[] members = expected.stream().toArray();
                for (int index = 0; index < members.length; index++) {
                    ValueLists.putValue(values, index, members[index]);
                }
                Memory.write(bounds, new int[] {0, members.length}, 0, 2);
                RowLists.clearMarks(marks, Bitsets.BITS);

                RowLists.markInList(rows, marks, Bitsets.BITS, bounds, bounds + Integer.BYTES, values, 1);

                assertThat(IntStream.range(0, Bitsets.BITS)
                                .filter(row -> Memory.getInt(marks, row) != 0)
                                .toArray())
                        .as("%d draws with exponent %f", drawCount, exponent)
                        .isEqualTo(members);
            }
        }
    }

    @Test
    void retainsTheMarkedOrUnmarkedRowsOfAnyCount() {
        long rows = allocateBitset();
        long marks = allocateBitset();
        for (int count = 0; count <= 70; count++) {
            for (int keptMark = 0; keptMark <= 1; keptMark++) {
                int[] drawnMarks = random.ints(count, 0, 2).toArray();
                Memory.write(rows, IntStream.rangeClosed(0, count).toArray(), 0, count + 1);
                Memory.write(marks, drawnMarks, 0, count);
                int mark = keptMark;

                int keptCount = RowLists.retainRows(rows, marks, count, mark == 1);

                assertThat(IntStream.range(0, keptCount).map(index -> Memory.getInt(rows, index)))
                        .containsExactlyElementsOf(IntStream.range(0, count)
                                .filter(index -> drawnMarks[index] == mark)
                                .boxed()
                                .toList());
                assertThat(Memory.getInt(rows, count)).isEqualTo(count);
                assertThat(Bitsets.count(marks)).isZero();
            }
        }
    }

    /** Vectors need AVX-512, and this tests the scalar loop without it. */
    @Test
    void filtersListsOfAnyLengthAndSpread() {
        long values = scratch.allocate((long) Bitsets.BITS * Character.BYTES);
        long target = scratch.allocate((Bitsets.BITS + 1L) * Character.BYTES);
        long summary = allocateBitset();
        for (int round = 0; round < 300; round++) {
            double exponent = Math.pow(4, random.nextInt(-2, 3));
            int[] list = random.doubles(random.nextInt(1 << random.nextInt(1, 19)))
                    .mapToInt(quantile -> (int) (Math.pow(quantile, exponent) * Bitsets.BITS))
                    .sorted()
                    .distinct()
                    .toArray();
            IntStream.range(0, list.length).forEach(index -> ValueLists.putValue(values, index, list[index]));
            long position = scratch.getPosition();
            long bitset = allocateBitset();
            random.ints(1 << random.nextInt(18), 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(bitset, value));
            int[] members = IntStream.of(list).filter(readBitset(bitset)::get).toArray();

            assertThat(readAppendedValues(
                            target, ListFilter.appendSortedMembers(target, 1, values, list.length, bitset)))
                    .isEqualTo(members);
            assertThat(readAppendedValues(target, ListFilter.appendMembers(target, 1, values, list.length, bitset)))
                    .isEqualTo(members);
            if (ListFilter.IS_VECTORIZED) {
                ListFilter.writeSummary(summary, bitset);
                assertThat(readAppendedValues(
                                target, ListFilter.appendBySummary(target, 1, values, list.length, summary)))
                        .isEqualTo(IntStream.of(list)
                                .filter(value -> Memory.getByte(bitset + value / Byte.SIZE) != 0)
                                .toArray());
            }
            scratch.releaseTo(position);
        }
    }

    @Test
    void expandsBitsetsOfAnyDensity() {
        long rows = scratch.allocate((long) Bitsets.BITS * Integer.BYTES);
        for (int drawCount = 1; drawCount < 1 << 21; drawCount *= 3) {
            long bitset = allocateBitset();
            random.ints(drawCount, 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(bitset, value));

            int count = RowLists.expandBitsets(rows, bitset, 1, 3 * Bitsets.BITS);

            assertThat(IntStream.range(0, count)
                            .map(index -> Memory.getInt(rows, index) - 3 * Bitsets.BITS)
                            .toArray())
                    .isEqualTo(readBitset(bitset).stream().toArray());
        }
    }

    /** Skips the one value that the target had before. */
    private static int[] readAppendedValues(long values, int count) {
        return IntStream.range(1, count)
                .map(index -> ValueLists.getValue(values, index))
                .toArray();
    }

    private long allocateBitset() {
        long bitset = scratch.allocate(Bitsets.BYTES);
        Bitsets.clear(bitset, 1);
        return bitset;
    }

    private long allocateRandomBitset(int maxCardinality) {
        long bitset = allocateBitset();
        random.ints(maxCardinality, 0, Bitsets.BITS).forEach(value -> Bitsets.setBit(bitset, value));
        return bitset;
    }

    private long allocateRandomDigits(int digitCount) {
        long digits = scratch.allocate((long) digitCount * Bitsets.BYTES);
        Memory.write(digits, random.longs((long) digitCount * Bitsets.WORDS).toArray());
        return digits;
    }

    private static int[] readNumbers(long digits, int digitCount) {
        return IntStream.range(0, Bitsets.BITS)
                .map(new BitCodes(digits, Bitsets.BYTES, digitCount)::getCode)
                .toArray();
    }

    private static BitSet readBitset(long bitset) {
        long[] words = new long[Bitsets.WORDS];
        Memory.read(bitset, words);
        return BitSet.valueOf(words);
    }
}
