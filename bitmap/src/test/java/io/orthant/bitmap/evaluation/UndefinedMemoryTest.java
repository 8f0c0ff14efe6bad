package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.memory.Scratch;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.Stores;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndefinedMemoryTest {
    private static final int USER_COUNT = 12 * Bitsets.BITS;
    private static final long ID_STEP = 1_000;

    /** Two such patterns exceed {@link Binder#MAX_OPERANDS}, so their intersection is folded. */
    private static final int TAGS_PER_PATTERN = 450;

    private final SplittableRandom random = new SplittableRandom(1 + Long.getLong("seed", 0));
    private final UpdateBatch.Builder batch = new UpdateBatch.Builder();

    @Test
    void testsRunWithAPatternInReleasedMemory() {
        Scratch scratch = new Scratch();
        long address = scratch.allocate(Bitsets.BYTES);
        Bitsets.clear(address, 1);
        scratch.releaseTo(0);

        assertThat(Memory.getLong(scratch.allocate(Bitsets.BYTES))).isEqualTo(0xA5A5_A5A5_A5A5_A5A5L);
        scratch.releaseAll(false);
    }

    /** The interval has rows in the first tiles, and the row of an appended user in the last one. */
    @ParameterizedTest
    @ValueSource(ints = {1, 48})
    void aFoldedCountOmitsTheTilesBetweenTheRowsOfItsInterval(int plansPerPass) {
        IdInterval interval = new IdInterval(0, 50_000 * ID_STEP);
        Set<Long> cities = new HashSet<>();
        Set<Long> brands = new HashSet<>();
        for (int index = 0; index < TAGS_PER_PATTERN; index++) {
            cities.addAll(addTag("city:" + index, 1_500));
            brands.addAll(addTag("brand:" + index, 1_500));
        }
        List<Plan> plans = new ArrayList<>();
        List<Long> expected = new ArrayList<>();
        for (int index = 0; index < 12; index++) {
            Set<Long> campaign = addTag("campaign-" + index, 100);
            List<String> forms = List.of(
                    "ANY(city:*) AND ANY(brand:*) AND %s",
                    "ANY(city:*, brand:*) AND %s",
                    "AT_LEAST(2, ANY(city:*), ANY(brand:*), missing) AND %s",
                    "%s AND NOT ANY(city:*, brand:*)");
            List<LongPredicate> models = List.of(
                    id -> cities.contains(id) && brands.contains(id),
                    id -> cities.contains(id) || brands.contains(id),
                    id -> cities.contains(id) && brands.contains(id),
                    id -> !cities.contains(id) && !brands.contains(id));
            for (int form = 0; form < forms.size(); form++) {
                plans.add(Plan.compile(ExpressionParser.parse(forms.get(form).formatted("campaign-" + index))));
                expected.add(campaign.stream()
                        .mapToLong(Long::longValue)
                        .filter(models.get(form).and(id -> id <= interval.lastId()))
                        .count());
            }
        }
        try (NativeHeap heap = new NativeHeap(Long.MAX_VALUE)) {
            RangeStore store = RangeStore.create(heap, IdInterval.ALL);
            Stores.apply(
                    store,
                    UpdateBatch.Kind.ADD,
                    "all",
                    LongStream.range(0, USER_COUNT).map(row -> row * ID_STEP).toArray());
            store.apply(batch.build());
            Stores.apply(store, UpdateBatch.Kind.ADD, "all", 1);

            List<Long> counts = new ArrayList<>();
            for (int index = 0; index < plans.size(); index += plansPerPass) {
                LongStream.of(Evaluator.getForCurrentThread()
                                .countAll(plans.subList(index, index + plansPerPass), store.getVersion(), interval))
                        .forEach(counts::add);
            }
            assertThat(counts).isEqualTo(expected);
        }
    }

    private Set<Long> addTag(String tag, int maxMemberCount) {
        IdSet ids = IdSet.of(random.longs(maxMemberCount, 0, USER_COUNT)
                .map(row -> row * ID_STEP)
                .toArray());
        batch.append(UpdateBatch.Kind.ADD, tag, ids);
        Set<Long> members = new HashSet<>();
        ids.forEach(members::add);
        return members;
    }
}
