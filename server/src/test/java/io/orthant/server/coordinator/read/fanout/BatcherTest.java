package io.orthant.server.coordinator.read.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.runtime.Environment;
import io.orthant.server.simulated.CostModel;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.trace.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatcherTest {
    private static final int PIPELINE_DEPTH = 2;
    private static final Query QUERY = new Query(
            new Job(new Computation.Count("a")),
            Scope.of(IdInterval.ALL),
            Query.Mode.SHARED,
            Long.MAX_VALUE / 2,
            () -> false,
            _ -> {});

    private final Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
    private final List<Batch> batches = new ArrayList<>();
    private Batcher batcher = createBatcher("n1", Stage.ENTRY_BATCH);

    @Test
    void queriesStartAtOnceOnAnIdleNodeAndLingerWithoutABacklog() {
        submitQueries(1);
        submitQueries(1);
        assertThat(batches).hasSize(2);

        simulation.runFor(Duration.ofSeconds(1));
        submitQueries(1);
        assertThat(batches).hasSize(2);
        simulation.runFor(Duration.ofNanos(Batcher.LINGER_NANOS));
        assertThat(batches).hasSize(3);
    }

    @Test
    void gradualBacklogIsNoBurst() {
        for (int index = 0; index < 100; index++) {
            submitQueries(1);
            simulation.runFor(Duration.ofMillis(3));
            assertThat(batches).noneMatch(Batch::isInBurst);
        }
    }

    @Test
    void lastQueriesOfABurstWaitBriefly() {
        submitQueries(100);
        submitQueries(1);
        submitQueries(1);
        simulation.runFor(Duration.ofNanos(Batcher.LINGER_NANOS));
        assertThat(listBatchSizes()).containsExactly(100, 2);
    }

    @Test
    void laterQueriesWaitUntilTheBurstEndsOrIsHedged() {
        submitQueries(100);
        simulation.runFor(Duration.ofNanos(Batcher.BURST_ARRIVAL_NANOS));
        submitQueries(1);
        simulation.runFor(Duration.ofMillis(100));
        assertThat(listBatchSizes()).containsExactly(100);

        batches.getFirst().releaseSlot();
        simulation.runFor(Duration.ofMillis(1));
        assertThat(listBatchSizes()).containsExactly(100, 1);
        assertThat(batches).noneMatch(Batch::isInBurst);
    }

    @Test
    void batchesGrowWithTheBacklogUpToALimit() {
        submitQueries(20);
        simulation.runFor(Duration.ofNanos(Batcher.BURST_ARRIVAL_NANOS));
        for (int index = 0; index < 2_000; index++) {
            submitQueries(1);
        }
        assertThat(listBatchSizes()).containsExactly(20, 11, 16, 24, 36, 54, 81, 122, 128, 128, 128, 128, 128, 128);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyANewBacklogOfAnEntryNodeIsABurst(boolean isEntry) {
        batcher = createBatcher("n2", isEntry ? Stage.ENTRY_BATCH : Stage.CELL_BATCH);
        submitQueries(100);
        assertThat(batches.getFirst().isInBurst()).isEqualTo(isEntry);

        simulation.runFor(Duration.ofNanos(Batcher.MAX_BURST_NANOS));
        submitQueries(100);
        assertThat(batches).hasSize(2).noneMatch(Batch::isInBurst);
    }

    @Test
    void busyEventLoopStretchesThePauses() {
        Environment environment = startPacedBatcher();
        assertThat(countBatchesOfOneSecond(environment, 0)).isGreaterThan(70);
        assertThat(countBatchesOfOneSecond(environment, 9)).isLessThan(45);
        assertThat(countBatchesOfOneSecond(environment, 0)).isGreaterThan(65);
    }

    @Test
    void fullBatchesKeepTheShortestPause() {
        var _ = countBatchesOfOneSecond(startPacedBatcher(), 9);
        batches.clear();

        submitQueries(6 * 128);
        simulation.runFor(Duration.ofMillis(110));

        assertThat(listBatchSizes()).filteredOn(size -> size == 128).hasSize(6);
    }

    /** Its batches end at once, and are followed by a pause of 12 ms. A task takes 0.1 ms. */
    private Environment startPacedBatcher() {
        Environment environment = simulation.addMachine("n2").startProcess().getEnvironment();
        simulation.setCostModel(new CostModel(0, 0, 100_000, 0, 0, 1, 0, 0));
        batcher = new Batcher(environment, Stage.ROOT_BATCH, () -> PIPELINE_DEPTH, 0, batch -> {
            batches.add(batch);
            batch.complete(Collections.nCopies(
                    batch.getJobs().size(), JobResult.ofNoRange(QUERY.job(), JobResult.Status.COMPLETE)));
            return 20;
        });
        return environment;
    }

    private int countBatchesOfOneSecond(Environment environment, int tasksPerMillisecond) {
        batches.clear();
        for (int millis = 0; millis < 1_000; millis++) {
            Collections.<Runnable>nCopies(tasksPerMillisecond, () -> {}).forEach(environment.loop()::execute);
            submitQueries(1);
        }
        return batches.size();
    }

    private Batcher createBatcher(String nodeId, Stage stage) {
        return new Batcher(
                simulation.addMachine(nodeId).startProcess().getEnvironment(),
                stage,
                () -> PIPELINE_DEPTH,
                0,
                batch -> {
                    batches.add(batch);
                    return 0;
                });
    }

    private void submitQueries(int count) {
        Collections.nCopies(count, QUERY).forEach(batcher::submitQuery);
        simulation.runFor(Duration.ofMillis(1));
    }

    private List<Integer> listBatchSizes() {
        return batches.stream().map(batch -> batch.getJobs().size()).toList();
    }
}
