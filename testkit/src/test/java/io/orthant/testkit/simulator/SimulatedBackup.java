package io.orthant.testkit.simulator;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.backup.RangeFile;
import io.orthant.server.backup.RestoreProtocol;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.node.NodeCore;
import io.orthant.server.replica.range.RestoreStep;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** A backup in memory. It replaces the files and the blocking threads of the nodes, which the simulator cannot run. */
final class SimulatedBackup {
    /** Long enough for another restore to begin and finish. */
    private static final long MAX_STALL_NANOS = 4_000_000_000L;

    private final SimulatedCluster cluster;
    private final RestoreClient client;
    private final RandomGenerator random;
    private final List<UpdateBatch> batches = new ArrayList<>();
    private int runningLoadCount;

    SimulatedBackup(SimulatedCluster cluster, RestoreClient client, RandomGenerator random) {
        this.cluster = cluster;
        this.client = client;
        this.random = random;
    }

    /** Replaces the content with one pinned version of each range. */
    CompletableFuture<Void> readCluster() {
        return client.sendRequest("backup", core -> core.getQueries().pinRanges(RestoreClient.READ_OPTIONS))
                .thenAccept(pins -> {
                    batches.clear();
                    pins.forEach(this::readRange);
                });
    }

    boolean hasRunningLoad() {
        return runningLoadCount > 0;
    }

    /** Returns a source that stalls at random, and sometimes fails its verification. */
    RestoreProtocol.Source createSource(Runnable onLoaded) {
        return new RestoreProtocol.Source() {
            @Override
            public long getBackupHash() {
                return 1;
            }

            @Override
            public CompletableFuture<?> verifyBackup() {
                return awaitStall().thenRun(() -> {
                    if (random.nextInt(8) == 0) {
                        throw new OrthantException(ErrorCode.TIMEOUT, "the verification was interrupted");
                    }
                });
            }

            @Override
            public CompletableFuture<?> loadBackup(long epoch) {
                return CompletableFuture.allOf(batches.stream()
                                .map(batch -> loadBatch(epoch, batch))
                                .toArray(CompletableFuture<?>[]::new))
                        .thenRun(onLoaded);
            }
        };
    }

    private void readRange(PinnedRange pin) {
        NodeCore core = cluster.getNode(pin.nodeId()).findCore();
        RangeVersion version = core == null ? null : core.getQueries().takePinnedVersion(pin);
        if (version == null) {
            throw new OrthantException(ErrorCode.TIMEOUT, pin + " is gone");
        }
        try {
            RangeFile.encodeBatches(version, pin.interval(), batches::add);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            version.release();
        }
    }

    /** Like a worker on another node, it continues when the coordinator has failed. */
    private CompletableFuture<Long> loadBatch(long epoch, UpdateBatch batch) {
        runningLoadCount++;
        RestoreStep step = new RestoreStep.Load(batch.getBytes());
        return awaitStall()
                .thenCompose(_ -> client.sendRequest(
                        "load of epoch " + epoch,
                        core -> core.getWrites().applyRestoreStep(epoch, step, RestoreClient.TIMEOUT)))
                .whenComplete((_, _) -> runningLoadCount--);
    }

    private CompletableFuture<Void> awaitStall() {
        CompletableFuture<Void> elapsed = new CompletableFuture<>();
        cluster.getSimulation()
                .schedule(random.nextLong(MAX_STALL_NANOS >> random.nextInt(8)), () -> elapsed.complete(null));
        return elapsed;
    }
}
