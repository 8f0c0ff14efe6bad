package io.orthant.server.coordinator.read.fanout;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.simulated.*;
import io.orthant.server.simulated.Simulation;
import io.orthant.server.trace.Stage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatcherTest {
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void onlyAnEntryNodeHoldsQueriesBehindABacklog(boolean isEntry) {
        Simulation simulation = new Simulation(1, new RecordCodec(List.of()));
        List<Batch> batches = new ArrayList<>();
        Batcher batcher = new Batcher(
                simulation.addMachine("n1").startProcess().getEnvironment(),
                isEntry ? Stage.ENTRY_BATCH : Stage.CELL_BATCH,
                8,
                0,
                batch -> {
                    batches.add(batch);
                    return 0;
                });
        Query query = new Query(
                new Job(Job.Kind.COUNT, List.of("a"), 0, Job.NO_PIN),
                Scope.of(IdInterval.ALL),
                Query.Mode.SHARED,
                Long.MAX_VALUE / 2,
                () -> false,
                _ -> {});
        Collections.nCopies(100, query).forEach(batcher::submitQuery);
        simulation.runFor(Duration.ofNanos(BurstGate.ARRIVAL_NANOS).plusMillis(20));

        batcher.submitQuery(query);
        simulation.runFor(Duration.ofMillis(10));

        assertThat(batches).hasSize(isEntry ? 1 : 2);
        assertThat(batches.getFirst().isInBurst()).isEqualTo(isEntry);
    }
}
