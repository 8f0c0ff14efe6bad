package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Steady updates take about a third of the links' bandwidth, and all disks stall once. */
class RetryOverloadScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int UPDATES_PER_SECOND = 10;
    private static final long LINK_BYTES_PER_SECOND = 110_000;

    /** About 4 KB. */
    private static final UpdateBatch BATCH = new UpdateBatch.Builder()
            .append(
                    UpdateBatch.Kind.ADD,
                    "a",
                    IdSet.of(new SplittableRandom(1).longs(2000, 0, 1 << 20).toArray()))
            .build();

    private final SimulatedCluster cluster =
            new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(3, 512 << 20));
    private final Simulation simulation = cluster.getSimulation();
    private int sentCount;
    private int acknowledgedCount;

    @Test
    void updatesRecoverFromAShortStall() {
        checkRecovery(Duration.ofSeconds(5), 1);
    }

    /** The clients repeat an update for 30 s by default. */
    @Test
    void updatesRecoverFromALongStallAlthoughClientsRetry() {
        checkRecovery(Duration.ofSeconds(20), 6);
    }

    private void checkRecovery(Duration stallDuration, int attemptCount) {
        cluster.initialize();
        simulation.getNetwork().setMaxBandwidth(LINK_BYTES_PER_SECOND);
        sendUpdates(5, attemptCount);
        setSyncLatency(stallDuration);
        sendUpdates(1, attemptCount);
        setSyncLatency(Duration.ofMillis(1));
        sendUpdates(90, attemptCount);

        acknowledgedCount = 0;
        sendUpdates(10, attemptCount);

        assertThat(acknowledgedCount).isGreaterThanOrEqualTo(9 * UPDATES_PER_SECOND);
    }

    private void setSyncLatency(Duration latency) {
        cluster.getNodes().forEach(node -> node.getMachine().getDisk().setSyncLatencyNanos(latency.toNanos()));
    }

    private void sendUpdates(int durationSeconds, int attemptCount) {
        for (int index = 0; index < durationSeconds * UPDATES_PER_SECOND; index++) {
            SimulatedNode node =
                    cluster.getNodes().get(sentCount % cluster.getNodes().size());
            sendUpdate(node, new WriteOptions("producer-" + sentCount++, 1, TIMEOUT), attemptCount);
            simulation.runFor(Duration.ofSeconds(1).dividedBy(UPDATES_PER_SECOND));
        }
    }

    private void sendUpdate(SimulatedNode node, WriteOptions options, int attemptCount) {
        node.<Long>sendRequest(options, TIMEOUT, core -> core.getWrites().update(BATCH, options), (_, error) -> {
            if (error == null) {
                acknowledgedCount++;
            } else if (attemptCount > 1) {
                sendUpdate(node, options, attemptCount - 1);
            }
        });
    }
}
