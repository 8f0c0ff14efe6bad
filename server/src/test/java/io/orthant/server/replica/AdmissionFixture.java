package io.orthant.server.replica;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.Write;
import io.orthant.server.simulated.SimulatedProcess;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Replicas with a heap of 16 MiB, so that a bulk entry fits in its budget of 2.7 MiB. */
abstract class AdmissionFixture extends ReplicaHostFixture {
    static final long LARGER_HEAP_BYTES = 16 << 20;

    long getHeapBytes(String nodeId) {
        return LARGER_HEAP_BYTES;
    }

    @Override
    void startNode(String nodeId) {
        SimulatedProcess process = machines.get(nodeId).startProcess(getHeapBytes(nodeId), new SimpleMeterRegistry());
        ReplicaHost host = new ReplicaHost(process.getEnvironment(), process.getTransport());
        hosts.put(nodeId, host);
        processes.put(nodeId, process);
        host.start(Runnable::run, Duration.ofSeconds(10));
    }

    /** Returns an update of about {@code byteCount} bytes that adds the first user of the range to tag {@code a}. */
    static Operation createLargeUpdate(long rangeId, int byteCount) {
        long[] absentIds = LongStream.range(0, 1000)
                .map(index -> rangeId * CHUNK_SIZE + 37 * index)
                .toArray();
        UpdateBatch.Builder batch = new UpdateBatch.Builder().append(UpdateBatch.Kind.ADD, "a", absentIds, 1);
        while (batch.getByteCount() < byteCount) {
            batch.append(UpdateBatch.Kind.REMOVE, "absent", absentIds, absentIds.length);
        }
        return new Operation.Update(batch.build().getBytes());
    }

    CompletableFuture<Outcome> startOperation(String nodeId, long rangeId, Operation operation) {
        Replica replica = hosts.get(nodeId).findReplica(rangeId);
        IdInterval interval = replica.getDescriptor().interval();
        CompletableFuture<Outcome> result = new CompletableFuture<>();
        replica.proposeWrite(
                new Write(interval, "producer", ++sequence, operation), (outcome, _) -> result.complete(outcome));
        return result;
    }

    /** Afterwards n1 leads range 0 and n2 leads range 1, and each needs the other to commit. */
    void splitLeadersAndStopThirdNode() {
        split(1);
        addUsers(1, 1);
        simulation.runFor(Duration.ofSeconds(1));
        hosts.get("n1").findReplica(1).transferLeadership("n2");
        simulation.waitUntil(() -> hosts.get("n2").findReplica(1).isLeader(), TIMEOUT);
        stopNode("n3");
        simulation.runFor(Duration.ofSeconds(1));
    }

    /** Proposes to range 0 on n1, once. */
    Outcome proposeOnce(Operation operation) {
        return awaitOutcome(startOperation("n1", 0, operation));
    }

    Outcome awaitOutcome(CompletableFuture<Outcome> result) {
        simulation.waitUntil(result::isDone, Duration.ofSeconds(20));
        return result.join();
    }
}
