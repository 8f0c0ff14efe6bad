package io.orthant.server.coordinator.read.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.SlicedEvaluation;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.range.RangeAttributes;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.streams.StreamTable;
import io.orthant.server.replica.tags.TagOperationRegistry;
import io.orthant.server.replica.tags.TagVersions;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.TaskMemory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A tag range also resolves the names that only other ranges of the node have. That work is sliced, so a timeout ends it. */
class TagRangeSlicingTest {
    private static final int FOREIGN_TAG_COUNT = 20_000;
    private static final int OPERAND_COUNT = 10;

    /** Only the first operand matches a tag of {@link #version}. */
    private static final String EXPRESSION = IntStream.range(0, OPERAND_COUNT)
            .mapToObj(index -> "sliced0 TO sliced" + (FOREIGN_TAG_COUNT - index))
            .collect(Collectors.joining(", ", "ANY(", ")"));

    private static final int MIN_SLICE_COUNT = 2 * OPERAND_COUNT;

    private final NativeHeap heap = new NativeHeap(0);
    private final RangeStore foreignStore = createStore(IntStream.range(0, FOREIGN_TAG_COUNT));
    private final RangeStore store = createStore(IntStream.of(FOREIGN_TAG_COUNT));
    private final RangeVersion version = store.getVersion();

    @AfterEach
    void closeStores() {
        store.close();
        foreignStore.close();
        heap.close();
    }

    @Test
    void theEvaluationIsSliced() {
        assertThat(countSlices(EXPRESSION)).isGreaterThan(MIN_SLICE_COUNT);
    }

    @Test
    void aSliceResolvesAtMostTwentyThousandNamesOfSmallOperands() {
        String expression = IntStream.range(0, 200)
                .mapToObj(index ->
                        "sliced" + (FOREIGN_TAG_COUNT - index - 999) + " TO sliced" + (FOREIGN_TAG_COUNT - index))
                .collect(Collectors.joining(", ", "ANY(", ")"));

        assertThat(countSlices(expression)).isGreaterThanOrEqualTo(200 * 1_000 / 20_000);
    }

    @Test
    void namesThatLackTheFormOfTheBoundsAreSlicedToo() {
        String expression = IntStream.range(0, OPERAND_COUNT)
                .mapToObj(index -> "sliced0x TO sliced" + (FOREIGN_TAG_COUNT - index) + "x")
                .collect(Collectors.joining(", ", "ANY(sliced" + FOREIGN_TAG_COUNT + ", ", ")"));

        assertThat(countSlices(expression)).isGreaterThanOrEqualTo(OPERAND_COUNT * FOREIGN_TAG_COUNT / 11_000);
    }

    private int countSlices(String expression) {
        SlicedEvaluation<long[]> evaluation = Evaluator.startCounts(
                List.of(Plan.compile(ExpressionParser.parse(expression))), version, IdInterval.ALL);
        int sliceCount = 1;
        while (!evaluation.runSlice()) {
            sliceCount++;
        }

        assertThat(evaluation.getResult()).containsExactly(1);
        return sliceCount;
    }

    @Test
    void theCheckForUnknownTagsIsSliced() {
        CompiledJobs jobs = new CompiledJobs(
                List.of(new Job(new Computation.CheckTags(List.of(EXPRESSION), null), OPERAND_COUNT)),
                IdInterval.ALL,
                new JobCosts(CostClass.NARROW, 1),
                new PlanCache(new MemoryPools(0)),
                _ -> {
                    throw new AssertionError("a check has no count");
                });
        ReadView view = new ReadView(
                null,
                1,
                1,
                version,
                Map.of(),
                RangeAttributes.INITIAL,
                TagVersions.EMPTY,
                TagOperationRegistry.EMPTY,
                StreamTable.EMPTY,
                Catalog.EMPTY,
                0);
        List<Evaluation> evaluations = new ArrayList<>();
        EvaluationTask task =
                new EvaluationTask(
                        new SimpleMeterRegistry(),
                        new TaskMemory(MemoryPool.ofFixedLimit(16 << 20)).createReservation(1)) {
                    @Override
                    void startTask() {}

                    @Override
                    void addFirstSteps() {
                        evaluations.add(jobs.startEvaluation(this, view, IdInterval.ALL, new long[0], 0, 0));
                    }

                    @Override
                    boolean isAbandoned() {
                        return false;
                    }

                    @Override
                    void finishTask(boolean isComplete) {
                        assertThat(isComplete).isTrue();
                    }
                };
        int sliceCount = 1;
        while (!task.runSlice()) {
            sliceCount++;
        }

        assertThat(BitSet.valueOf(evaluations.getLast().missingOperands()).stream())
                .isEqualTo(IntStream.range(1, OPERAND_COUNT).boxed().toList());
        assertThat(sliceCount).isGreaterThan(MIN_SLICE_COUNT);
    }

    private RangeStore createStore(IntStream tagNumbers) {
        UpdateBatch.Builder batch = new UpdateBatch.Builder();
        tagNumbers.forEach(number -> batch.append(UpdateBatch.Kind.ADD, "sliced" + number, IdSet.of(1)));
        RangeStore created = RangeStore.create(heap, IdInterval.ALL);
        created.apply(batch.build());
        return created;
    }
}
