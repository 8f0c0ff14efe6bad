package io.orthant.server.replica.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.ReplicaHostFixture;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeImage.Producer;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.store.ReplicaPersistence;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The heap of these nodes is the smallest, whose producer tables may take 8 MiB. */
class ProducerTableSplitTest extends ReplicaHostFixture {
    @Test
    void halvesShareTheirProducersAfterARestartAndAdmitNewOnes() {
        int producerCount = 12_000;
        recordProducers(producerCount);
        for (int chunkIndex = 6; chunkIndex > 0; chunkIndex--) {
            split(chunkIndex);
        }
        simulation.runFor(Duration.ofSeconds(2));
        assertThat(proposeAs("before-restart", 1)).isEqualTo(Outcome.DONE);

        Set.of("n1", "n2", "n3").stream().sorted().forEach(this::restartNode);
        simulation.runFor(Duration.ofSeconds(3));

        assertThat(proposeAs("after-restart", 1)).isEqualTo(Outcome.DONE);
        assertThat(proposeAs(toProducerId(7), 4)).isEqualTo(Outcome.STALE_SEQUENCE);
        Set<Producer> instances = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Replica replica : hosts.get("n1").getReplicas()) {
            instances.addAll(replica.getPersistence().getImage().producers());
        }
        assertThat(instances.size()).isBetween(producerCount, producerCount + 10);
    }

    @Test
    void refusesSplitsBeforeTheReservesAreUsedUp() {
        recordProducers(44_000);
        Outcome outcome = Outcome.DONE;
        int chunkIndex = 12;
        for (; chunkIndex > 0 && outcome == Outcome.DONE; chunkIndex--) {
            simulation.runFor(Duration.ofSeconds(1));
            CompletableFuture<Outcome> result = new CompletableFuture<>();
            hosts.get("n1").findReplica(0).proposeSplit(chunkIndex * CHUNK_SIZE, result::complete);
            outcome = simulation.awaitResult(result);
        }

        assertThat(outcome).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(chunkIndex).isLessThan(10);
        assertThat(proposeAs("new", 1)).isEqualTo(Outcome.PRODUCER_LIMIT);
        assertThat(proposeAs(toProducerId(7), 6)).isEqualTo(Outcome.DONE);
        assertThat(proposeAs(Write.NODE_PRODUCER_PREFIX + "new", 1)).isEqualTo(Outcome.DONE);
    }

    @Test
    void idleLogStopsRotatingAlthoughItsImagesAreLarge() {
        recordProducers(2_000);
        for (int chunkIndex = 8; chunkIndex > 0; chunkIndex--) {
            split(chunkIndex);
            simulation.runFor(Duration.ofMillis(500));
        }
        // Each image is larger than a log file, so each now starts its own.
        for (Replica replica : hosts.get("n1").getReplicas()) {
            ReplicaPersistence persistence = replica.getPersistence();
            persistence.writeImage(persistence.getImage(), persistence.getFiles());
            simulation.runFor(Duration.ofMillis(10));
        }
        simulation.runFor(Duration.ofSeconds(5));
        long fileNumber = hosts.get("n1").getStore().getLogFileNumber();

        simulation.runFor(Duration.ofSeconds(30));

        // The entries that advance the ranges' clocks may fill the current file.
        assertThat(hosts.get("n1").getStore().getLogFileNumber()).isBetween(fileNumber, fileNumber + 1);
    }

    /** Records the producers with sequence 5 in range 0, and in the right halves of its later splits. */
    private void recordProducers(int producerCount) {
        addUsers(0, 1);
        awaitCount(0, 1, "n1", "n2", "n3");
        for (String nodeId : Set.of("n1", "n2", "n3")) {
            hosts.get(nodeId).findReplica(0).getApplier().runExclusively(state -> {
                for (int index = 0; index < producerCount; index++) {
                    state.getProducers().recordSequence(toProducerId(index), 5, Write.MAX_PRODUCER_COUNT);
                }
            });
        }
    }

    private static String toProducerId(int index) {
        return "%036d".formatted(index);
    }

    /** Adds a user to the last range. */
    private Outcome proposeAs(String producerId, long producerSequence) {
        Replica last = hosts.get("n1").findReplicaContaining(Long.MAX_VALUE);
        IdInterval interval = last.getDescriptor().interval();
        Operation update = createWrite(interval, 0, UpdateBatch.Kind.ADD, interval.firstId())
                .operation();
        return propose(last.getRangeId(), new Write(interval, producerId, producerSequence, update));
    }
}
