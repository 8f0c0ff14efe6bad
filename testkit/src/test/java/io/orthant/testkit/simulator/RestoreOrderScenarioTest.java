package io.orthant.testkit.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.read.breakdown.IdleTimes;
import io.orthant.server.node.NodeCore;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.simulated.Simulation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Restores and abandonments that are slow, or that are delayed past a request through another node. */
class RestoreOrderScenarioTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    private final SimulatedCluster cluster = createCluster();
    private final Simulation simulation = cluster.getSimulation();
    private final String entryNodeId = cluster.getNodes().stream()
            .filter(node -> node.findReplica(0) == null)
            .findFirst()
            .orElseThrow()
            .getNodeId();
    private final RestoreProtocol earlier = createProtocol(entryNodeId);
    private final RestoreProtocol later = createProtocol(cluster.findLeader(0).getNodeId());

    @Test
    void restoreOfADisconnectedCallerDoesNotStart() {
        PendingSource source = new PendingSource();
        source.loadResult.complete(null);

        assertThatThrownBy(
                        () -> awaitResult(earlier.restoreBackup(source, new CommandOptions(TIMEOUT, null, () -> true))))
                .hasMessageContaining("disconnected");
        assertThat(source.isLoadStarted).isFalse();
    }

    @Test
    void restoreWhoseCallerDisconnectsDuringItsFirstClaimDoesNotStart() {
        PendingSource source = new PendingSource();
        source.loadResult.complete(null);
        AtomicBoolean isDisconnected = new AtomicBoolean();
        CommandOptions options = new CommandOptions(TIMEOUT, null, () -> isDisconnected.getAndSet(true));

        assertThatThrownBy(() -> awaitResult(earlier.restoreBackup(source, options)))
                .hasMessageContaining("disconnected");
        assertThat(source.isLoadStarted).isFalse();
    }

    @Test
    void delayedAbandonmentLeavesALaterRestoreRunning() {
        CommandOptions options = new CommandOptions(TIMEOUT, awaitResult(earlier.issueFencingToken()), () -> false);
        PendingSource source = new PendingSource();
        CompletableFuture<?> restore = later.restoreBackup(source);
        simulation.runFor(Duration.ofSeconds(1));

        assertThatThrownBy(() -> awaitResult(earlier.abandonRestore(options))).hasMessageContaining("fencing_token");
        source.loadResult.complete(null);
        awaitResult(restore);
    }

    /** Each repetition draws new epochs, and the delayed one is higher in about half of them. */
    @Test
    void claimThatIsDelayedPastAnAbandonmentLoadsNothing() {
        for (int repetition = 0; repetition < 8; repetition++) {
            PendingSource source = new PendingSource();
            source.loadResult.complete(null);
            // The protocol asks between its read of the epochs and its claim.
            CommandOptions options = new CommandOptions(TIMEOUT, awaitResult(earlier.issueFencingToken()), () -> {
                simulation
                        .getNetwork()
                        .setInterceptor((sender, _, _) -> sender.equals(entryNodeId)
                                ? Duration.ofSeconds(2).toNanos()
                                : 0);
                return false;
            });
            CompletableFuture<?> restore = earlier.restoreBackup(source, options);
            simulation.runFor(Duration.ofMillis(300));
            awaitResult(later.abandonRestore());
            simulation.getNetwork().setInterceptor(null);

            assertThatThrownBy(() -> awaitResult(restore)).hasMessageContaining("another request to restore");
            assertThat(source.isLoadStarted).isFalse();
            simulation.runFor(Duration.ofSeconds(3));
        }
    }

    @Test
    void idleTimeOfRestoredTagsStartsWhenTheRangeOpens() {
        NodeCore core = cluster.getNode(entryNodeId).findCore();
        PendingSource source = new PendingSource();
        CompletableFuture<?> restore = later.restoreBackup(source);
        simulation.runFor(Duration.ofSeconds(1));
        UpdateBatch batch = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.ADD, "t:a", IdSet.of(1))
                .build();
        awaitResult(core.getWrites().applyRestoreStep(source.epoch, new RestoreStep.Load(batch.getBytes()), TIMEOUT));
        simulation.runFor(Duration.ofSeconds(75));
        source.loadResult.complete(null);
        awaitResult(restore);
        simulation.runFor(Duration.ofSeconds(25));

        IdleTimes times = awaitResult(core.getQueries().readIdleTimes("t:", "t:", TIMEOUT.toMillis()));
        assertThat(times.secondsByTag().get("t:a")).isBetween(10L, 25L);
    }

    /** Each repetition draws new epochs, and the delayed one is higher in about half of them. */
    @Test
    void delayedClaimLeavesALaterRestoreRunning() {
        for (int repetition = 0; repetition < 8; repetition++) {
            CommandOptions options = new CommandOptions(TIMEOUT, awaitResult(earlier.issueFencingToken()), () -> {
                simulation
                        .getNetwork()
                        .setInterceptor((sender, _, _) -> sender.equals(entryNodeId)
                                ? Duration.ofSeconds(2).toNanos()
                                : 0);
                return false;
            });
            CompletableFuture<?> delayed = earlier.restoreBackup(new PendingSource(), options);
            simulation.runFor(Duration.ofMillis(300));
            PendingSource source = new PendingSource();
            CompletableFuture<?> restore = later.restoreBackup(source);
            simulation.waitUntil(() -> source.isLoadStarted, TIMEOUT);
            simulation.getNetwork().setInterceptor(null);
            simulation.waitUntil(delayed::isDone, TIMEOUT);
            source.loadResult.complete(null);

            simulation.waitUntil(restore::isDone, TIMEOUT);
            assertThat(restore).isCompleted();
            simulation.runFor(Duration.ofSeconds(3));
        }
    }

    private static SimulatedCluster createCluster() {
        SimulatedCluster cluster = new SimulatedCluster(1, SimulatedCluster.Settings.ofManualPlacement(5, 16 << 20));
        cluster.initialize();
        return cluster;
    }

    private RestoreProtocol createProtocol(String nodeId) {
        SimulatedNode node = cluster.getNode(nodeId);
        return new RestoreProtocol(
                node.getMachine().findProcess().getEnvironment(),
                node.findCore().getQueries(),
                node.findCore().getWrites(),
                TIMEOUT);
    }

    private <T> T awaitResult(CompletableFuture<T> future) {
        return simulation.awaitResult(future);
    }

    private static final class PendingSource implements RestoreProtocol.Source {
        final CompletableFuture<Void> loadResult = new CompletableFuture<>();
        boolean isLoadStarted;
        long epoch;

        @Override
        public long getBackupHash() {
            return 1;
        }

        @Override
        public CompletableFuture<?> verifyBackup() {
            return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<?> loadBackup(long epoch) {
            isLoadStarted = true;
            this.epoch = epoch;
            return loadResult;
        }
    }
}
