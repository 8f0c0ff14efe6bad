package io.orthant.bitmap.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.orthant.bitmap.Decimals;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UpdateBatchTest {
    private static final long[] BOUNDS = {1L << 16, 2L << 16, 10L << 16, 1L << 32, 1L << 40, 1L << 62};

    private record Update(Kind kind, String tag, IdSet ids, List<Long> values, String prefix) {
        /** Derives the values from the IDs, and the prefix from the tag. */
        Update(Kind kind, String tag, IdSet ids) {
            this(
                    kind,
                    tag,
                    ids,
                    kind.hasValues()
                            ? Arrays.stream(computeValues(tag, ids.toArray()))
                                    .boxed()
                                    .toList()
                            : List.of(),
                    kind == Kind.ASSIGN ? tag.substring(tag.length() / 2) : kind == Kind.UNASSIGN ? tag : "");
        }
    }

    /** The length of {@code tag} selects the width and the decimal places. */
    private static long[] computeValues(String tag, long[] ids) {
        long unit = Decimals.getUnit(tag.length() % 7);
        long limit = Math.min(1L << (tag.length() % 4 * 16 + 7), Decimals.MAX_VALUE / unit);
        return Arrays.stream(ids)
                .map(id -> id * 0x9E3779B97F4A7C15L % limit * unit)
                .toArray();
    }

    @Property(tries = 60)
    void partitionGivesEachPartItsShareInOrder(@ForAll long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        List<Update> updates = new ArrayList<>();
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        for (int index = 0; index < 8; index++) {
            Kind kind = Kind.values()[random.nextInt(Kind.values().length)];
            long[] ids = kind == Kind.CLEAR || kind == Kind.DROP || random.nextInt(4) == 0
                    ? new long[0]
                    : RandomIds.generateIds(random);
            String tag = "é".repeat(random.nextInt(1, 128));
            updates.add(new Update(kind, tag, IdSet.of(ids)));
            if (kind.hasValues()) {
                builder.appendValues(kind, tag, IdValues.ofIntegers(ids, computeValues(tag, ids), false));
            } else if (kind == Kind.ASSIGN) {
                builder.appendAssignment(updates.getLast().prefix(), tag, IdSet.of(ids));
            } else {
                builder.append(kind, tag, ids, ids.length);
            }
        }
        UpdateBatch batch = UpdateBatch.wrap(builder.build().getBytes());
        long[] firstIds = LongStream.concat(
                        LongStream.of(0), Arrays.stream(BOUNDS).filter(_ -> random.nextBoolean()))
                .toArray();

        UpdateBatch[] parts = batch.partition(firstIds);

        assertThat(decodeUpdates(batch)).isEqualTo(updates);
        for (int index = 0; index < parts.length && parts.length > 1; index++) {
            IdInterval interval =
                    IdInterval.ofHalfOpen(firstIds[index], index + 1 < parts.length ? firstIds[index + 1] : null);
            List<Update> expected = new ArrayList<>();
            for (Update update : updates) {
                IdSet share = IdSet.of(Arrays.stream(update.ids().toArray())
                        .filter(interval::contains)
                        .toArray());
                boolean createsTag = update.kind().addsMembers() && update.ids().isEmpty() && index == 0;
                if (!share.isEmpty() || createsTag || update.kind() == Kind.CLEAR || update.kind() == Kind.DROP) {
                    expected.add(new Update(update.kind(), update.tag(), share));
                }
            }
            if (expected.isEmpty()) {
                assertThat(parts[index]).isNull();
            } else {
                parts[index].checkStructure(interval);
                assertThat(batch.measureParts(firstIds)[index])
                        .isGreaterThanOrEqualTo(
                                parts[index].getBytes().length - new UpdateBatch.Builder().getByteCount());
                assertThat(decodeUpdates(parts[index])).isEqualTo(expected);
                assertThat(parts[index].getPairCount())
                        .isEqualTo(expected.stream()
                                .mapToLong(update -> update.ids().getCardinality())
                                .sum());
            }
        }
    }

    @Test
    void sortsAndDeduplicatesIds() {
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(Kind.ADD, "a", new long[] {70_000, 3, 3, 1, 99}, 4)
                .build();

        assertThat(decodeUpdates(batch)).containsExactly(new Update(Kind.ADD, "a", IdSet.of(1, 3, 70_000)));
        assertThat(batch.getPairCount()).isEqualTo(3);
    }

    @Test
    void repeatedIdKeepsItsLastValueOrTheSum() {
        long[] ids = {70_000, 3, 70_000};
        long[] values = {5, 7, -11};
        List<StringId> strings = Arrays.stream(ids)
                .mapToObj(id -> new StringId(9, new byte[] {(byte) id}))
                .toList();

        assertThat(IdValues.ofIntegers(ids, values, false).getValues()).containsExactly(7, -11);
        assertThat(IdValues.ofIntegers(ids, values, true).getValues()).containsExactly(7, -6);
        assertThat(IdValues.ofStrings(strings, values, true).getValues()).containsExactly(7, -6);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> IdValues.ofIntegers(ids, new long[] {Decimals.MAX_VALUE, 0, 1}, true))
                .withMessageContaining("user 70000 add up to 1000000000000,");
    }

    @ParameterizedTest
    @EnumSource(names = {"ADD", "PUT", "ASSIGN"})
    void structureCheckFindsForeignIdsAndTruncation(Kind kind) {
        IdSet ids = IdSet.of(1, 70_000);
        UpdateBatch.Builder builder = new UpdateBatch.Builder();
        switch (kind) {
            case PUT -> builder.appendValues(kind, "tag", new IdValues(ids, new long[] {1, 300}));
            case ASSIGN -> builder.appendAssignment("t", "tag", ids);
            default -> builder.append(kind, "tag", ids);
        }
        byte[] bytes = builder.build().getBytes();

        assertThatIllegalArgumentException()
                .isThrownBy(() -> UpdateBatch.wrap(bytes).checkStructure(new IdInterval(0, 65_535)));
        for (int length = 10; length < bytes.length; length++) {
            byte[] truncated = Arrays.copyOf(bytes, length);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> UpdateBatch.wrap(truncated).checkStructure(IdInterval.ALL));
        }
    }

    private static List<Update> decodeUpdates(UpdateBatch batch) {
        List<Update> updates = new ArrayList<>();
        for (UpdateBatch.Cursor cursor = batch.openCursor(); cursor.next(); ) {
            IdSet.Builder ids = new IdSet.Builder();
            for (IdSet.Cursor chunks = cursor.getIds(); chunks.next(); ) {
                ids.addChunk(chunks);
            }
            List<Long> values = new ArrayList<>();
            while (cursor.getKind().hasValues() && values.size() < ids.getCardinality()) {
                values.add(cursor.getValue(values.size()));
            }
            String prefix = cursor.getKind().hasPrefix() ? cursor.getPrefix() : "";
            updates.add(new Update(cursor.getKind(), cursor.getTag(), ids.build(), values, prefix));
        }
        return updates;
    }
}
