package io.orthant.bitmap.values;

import static io.orthant.bitmap.Decimals.NO_VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.expression.Operator;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import java.lang.foreign.Arena;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ValueBlockTest {
    private static final int TILE_COUNT = 3;
    private static final int ROW_COUNT = TILE_COUNT * Bitsets.BITS;

    private final NativeHeap heap = new NativeHeap(1 << 30);
    private final Arena arena = Arena.ofConfined();
    private final long bitset = allocateBytes(Bitsets.BYTES);

    /** A block and its model. */
    private final class Tag {
        final TreeMap<Integer, Long> values = new TreeMap<>();
        long address = ValueBlockBuilder.createBlock(heap, ValueSequence.EMPTY, _ -> {});

        void editRandomly(SplittableRandom random) {
            int editCount = 1 << Math.min(14, random.nextInt(18));
            int rowCount = Math.min(ROW_COUNT, 1 << random.nextInt(8, 20));
            int firstRow = random.nextInt(ROW_COUNT - rowCount + 1);
            boolean isAscending = random.nextInt(4) == 0;
            boolean onlyRemoves = random.nextInt(6) == 0;
            long unit = Decimals.getUnit(new int[] {0, 0, 2, 6}[random.nextInt(4)]);
            long limit = Math.min(
                    new long[] {9, 127, 32_767, 1L << 26, Long.MAX_VALUE}[random.nextInt(5)],
                    Decimals.MAX_VALUE / unit);
            ValueEditor editor = new ValueEditor(heap);
            editor.openBlock(address);
            for (int index = 0; index < editCount; index++) {
                int row = firstRow + (isAscending ? index % rowCount : random.nextInt(rowCount));
                row = onlyRemoves && !values.isEmpty() ? values.lastKey() : row;
                long value = random.nextLong(-limit, limit + 1) * unit;
                long expected = values.getOrDefault(row, NO_VALUE);
                long previous = applyEdit(editor, onlyRemoves ? 0 : random.nextInt(limit > 127 ? 8 : 7), row, value);
                if (previous != expected) {
                    assertThat(previous).as("row %d", row).isEqualTo(expected);
                }
            }
            address = editor.finishBlock();
        }

        private long applyEdit(ValueEditor editor, int choice, int row, long value) {
            return switch (choice) {
                case 0 -> {
                    values.remove(row);
                    yield editor.removeRow(row);
                }
                case 1 -> {
                    values.putIfAbsent(row, Decimals.ONE);
                    yield editor.addRow(row);
                }
                case 7 -> {
                    values.merge(row, value, (old, added) -> Decimals.isValid(old + added) ? old + added : old);
                    yield editor.incrementValue(row, value);
                }
                default -> {
                    values.put(row, value);
                    yield editor.putValue(row, value);
                }
            };
        }

        ValueBlock openBlock() {
            return new ValueBlock().open(address);
        }
    }

    @AfterEach
    void closeMemory() {
        heap.close();
        arena.close();
    }

    @Test
    void editsEqualTheModelAndLeaveSharedBlocksAlone() {
        Set<ValueBlock.Layout> layouts = EnumSet.noneOf(ValueBlock.Layout.class);
        for (int seed = 0; seed < 60; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Tag tag = new Tag();
            for (int round = 0; round < 6; round++) {
                long oldAddress = tag.address;
                Map<Integer, Long> oldValues = random.nextBoolean() ? new TreeMap<>(tag.values) : null;
                if (oldValues != null) {
                    heap.retain(oldAddress);
                }
                tag.editRandomly(random);
                checkContent(tag.address, tag.values, random);
                if (oldValues != null) {
                    checkContent(oldAddress, oldValues, random);
                    heap.release(oldAddress);
                }
                layouts.add(tag.openBlock().getLayout());
            }
            ValueBlock block = tag.openBlock();
            long copy = ValueBlockBuilder.copyBlock(heap, block, block.getTileCount(), block.getFormat(), false);
            heap.release(tag.address);
            checkContent(copy, tag.values, random);
            heap.release(copy);
            assertThat(heap.getUsedBytes()).isZero();
        }
        assertThat(layouts).containsExactly(ValueBlock.Layout.values());
    }

    /** The limits of each width, which also give the largest sums of a lane. */
    @ParameterizedTest
    @CsvSource({"127, 1", "128, 2", "32767, 2", "32768, 4", "2147483647, 4", "2147483648, 8"})
    void fullTilesTakeTheNarrowestWidthAndKeepTheirSums(long magnitude, int expectedWidth) {
        Bitsets.fill(bitset, -1L);
        for (long units : new long[] {magnitude, -magnitude}) {
            ValueEditor editor = new ValueEditor(heap);
            editor.openBlock(new Tag().address);
            for (int row = 0; row < ROW_COUNT; row++) {
                editor.putValue(row, units * Decimals.ONE);
            }
            ValueBlock block = new ValueBlock().open(editor.finishBlock());

            assertThat(block.getWidth()).isEqualTo(expectedWidth);
            assertThat(heap.getUsedBytes()).isLessThan(ROW_COUNT * 3L * expectedWidth / 2);
            assertThat(createScanner(block).computeTotals(bitset).sum())
                    .isEqualByComparingTo(BigDecimal.valueOf(units * Bitsets.BITS));
            heap.release(block.getAddress());
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 100})
    void ascendingRowsLeaveNoGaps(int rowStride) {
        ValueEditor editor = new ValueEditor(heap);
        editor.openBlock(new Tag().address);
        for (int row = 0; row < ROW_COUNT; row += rowStride) {
            editor.putValue(row, row * Decimals.ONE);
        }
        ValueBlock block = new ValueBlock().open(editor.finishBlock());

        assertThat(block.getUsedSlotCount()).isEqualTo(Math.ceilDiv(ROW_COUNT, rowStride));
    }

    @Test
    void scansOfOneTagEqualTheModel() {
        Set<String> forms = new HashSet<>();
        for (int seed = 0; seed < 150; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Tag tag = createTag(random);
            ValueBlock block = tag.openBlock();
            forms.add(block.getLayout() + " " + block.getWidth());
            BlockScanner scanner = createScanner(block);
            for (int tile = 0; tile < TILE_COUNT; tile++) {
                BigDecimal[] expected = new BigDecimal[Bitsets.BITS];
                addValues(expected, tag, tile);
                scanner.selectTile(tile);
                checkScans(scanner, expected, random);
            }
        }
        assertThat(forms).hasSize(3 * 4);
    }

    @Test
    void sumsEqualTheModel() {
        Set<Integer> longCounts = new HashSet<>();
        for (int seed = 0; seed < 60; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            List<Tag> tags = new ArrayList<>();
            List<Integer> weights = new ArrayList<>();
            TileSums.Bound bound = new TileSums.Bound();
            bound.addFormat(ValueFormat.ONES, 5);
            for (int count = random.nextInt(1, 3); count > 0; count--) {
                tags.add(createTag(random));
                weights.add(random.nextInt(6) == 0 ? 12 : 1);
                bound.addFormat(tags.getLast().openBlock().getFormat(), weights.getLast());
            }
            TileSums sums = new TileSums(bound, this::allocateBytes);
            longCounts.add(Math.min(2, sums.getMagnitude().bitLength() / Integer.SIZE));
            for (int tile = 0; tile < TILE_COUNT; tile++) {
                BigDecimal[] expected = new BigDecimal[Bitsets.BITS];
                Arrays.fill(expected, BigDecimal.ZERO);
                sums.clearSums();
                writeRandomBitset(random).stream().forEach(row -> expected[row] = BigDecimal.TWO);
                sums.addOnes(bitset, 2);
                expected[7] = expected[7].add(BigDecimal.valueOf(3));
                sums.addOne(7, 3);
                for (int index = 0; index < tags.size(); index++) {
                    for (int repeats = weights.get(index); repeats > 0; repeats--) {
                        addValues(expected, tags.get(index), tile);
                    }
                    sums.addBlock(tags.get(index).openBlock(), tile, weights.get(index));
                }
                checkScans(sums, expected, random);
            }
        }
        assertThat(longCounts).containsExactlyInAnyOrder(0, 1, 2);
    }

    private Tag createTag(SplittableRandom random) {
        Tag tag = new Tag();
        long seed = random.nextLong();
        tag.editRandomly(new SplittableRandom(seed));
        if (random.nextBoolean()) {
            tag.editRandomly(random);
        }
        return tag;
    }

    private BlockScanner createScanner(ValueBlock block) {
        return new BlockScanner(block, allocateBytes(BlockScanner.SCRATCH_BYTES));
    }

    private static void addValues(BigDecimal[] sums, Tag tag, int tile) {
        tag.values.subMap(tile * Bitsets.BITS, (tile + 1) * Bitsets.BITS).forEach((row, millionths) -> {
            BigDecimal value = BigDecimal.valueOf(millionths, Decimals.MAX_SCALE);
            int index = row % Bitsets.BITS;
            sums[index] = sums[index] == null ? value : sums[index].add(value);
        });
    }

    /** {@code expected} has null for a row without a number. */
    private void checkScans(TileValues values, BigDecimal[] expected, SplittableRandom random) {
        BitSet mask = writeRandomBitset(random);
        List<BigDecimal> selected = mask.stream()
                .filter(row -> expected[row] != null)
                .mapToObj(row -> expected[row])
                .toList();
        assertThat(values.computeTotals(bitset))
                .usingRecursiveComparison()
                .withComparatorForType(BigDecimal::compareTo, BigDecimal.class)
                .isEqualTo(new Totals(
                        selected.size(),
                        selected.stream().reduce(BigDecimal.ZERO, BigDecimal::add),
                        selected.stream().min(BigDecimal::compareTo).orElse(null),
                        selected.stream().max(BigDecimal::compareTo).orElse(null)));

        for (Operator operator : Operator.values()) {
            BigDecimal constant = (selected.isEmpty() ? BigDecimal.ZERO : selected.get(random.nextInt(selected.size())))
                    .add(new BigDecimal(List.of("0", "0", "0", "1e-7", "-0.5", "1e30", "-1e30")
                            .get(random.nextInt(7))));
            BitSet passing = new BitSet();
            mask.stream()
                    .filter(row -> expected[row] != null && operator.acceptsOrder(expected[row].compareTo(constant)))
                    .forEach(passing::set);
            long[] words = Arrays.copyOf(mask.toLongArray(), Bitsets.WORDS);
            Memory.write(bitset, words);
            values.filterRows(
                    bitset, ValuePredicate.create(operator, constant, values.getScale(), values.getMagnitude()));
            Memory.read(bitset, words);
            assertThat(BitSet.valueOf(words)).as("%s %s", operator, constant).isEqualTo(passing);
        }
    }

    private BitSet writeRandomBitset(SplittableRandom random) {
        long[] words = random.longs(Bitsets.WORDS)
                .map(word -> word & random.nextLong())
                .toArray();
        Memory.write(bitset, words);
        return BitSet.valueOf(words);
    }

    private static void checkContent(long address, Map<Integer, Long> expected, SplittableRandom random) {
        ValueBlock block = new ValueBlock().open(address);
        List<Map.Entry<Integer, Long>> members = new ArrayList<>();
        block.visitMembers(0, TILE_COUNT, (row, value) -> members.add(Map.entry(row, value)));
        assertThat(members).isEqualTo(List.copyOf(expected.entrySet()));
        assertThat(block.getMemberCount()).isEqualTo(expected.size());
        random.ints(100, 0, 2 * ROW_COUNT)
                .forEach(row -> assertThat(block.findValue(row)).isEqualTo(expected.getOrDefault(row, NO_VALUE)));
    }

    private long allocateBytes(long byteCount) {
        return arena.allocate(byteCount, Bitsets.ALIGNMENT).address();
    }
}
