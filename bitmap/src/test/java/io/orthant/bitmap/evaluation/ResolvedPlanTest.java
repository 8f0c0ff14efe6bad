package io.orthant.bitmap.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.NamePublication;
import io.orthant.bitmap.storage.EditPosition;
import io.orthant.bitmap.storage.RangeStore;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResolvedPlanTest {
    private final NativeHeap heap = new NativeHeap(Long.MAX_VALUE);
    private final RangeStore store = RangeStore.create(heap, IdInterval.ALL);

    @AfterEach
    void closeStore() {
        store.close();
        heap.close();
    }

    /** No further name is added, so the number of names does not reveal that the resolved plan is outdated. */
    @ParameterizedTest
    @CsvSource({"a OR late, 1", "a AND NOT late, -1", "a AND late, 1", "ANY(late*), 2"})
    void repeatedCountSeesATagWhoseNameWasBeingAddedDuringItsResolution(String expression, long expectedChange)
            throws ReflectiveOperationException {
        Plan plan = Plan.compile(ExpressionParser.parse(expression));
        addUsers("a", 1, 2);
        EditPosition position = store.getVersion().getEditPosition();
        addUsers("b", 3);
        NamePublication.addNameAround(
                store.getVersion().getTagDictionary(),
                "late",
                () -> assertThat(computeChange(plan, position)).hasValue(0));

        addUsers("late", 2, 3);

        assertThat(computeChange(plan, position)).hasValue(expectedChange);
    }

    private OptionalLong computeChange(Plan plan, EditPosition position) {
        return Evaluator.computeCountChange(plan, store.getVersion(), position, null, MemoryAccount.UNLIMITED);
    }

    private void addUsers(String tag, long... userIds) {
        store.apply(new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, tag, IdSet.of(userIds))
                .build());
    }
}
