package io.orthant.server.replica.recovery;

import io.orthant.raft.HardState;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.maintenance.Checkpointer;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.OperationEvidence;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.replica.store.StoredNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The part of a node's replicas in a recovery: they freeze, report their logs, and install the plan at the next start. Runs on the loop. */
public final class ReplicaRecovery {
    /** @param storeId the node's, which all its replicas get in the new cluster */
    public record StoreReport(long storeId, List<ReplicaReport> replicas, OperationEvidence operations) {}

    private record Installation(List<RangePlan> ranges, Executor finisher) {}

    private record Conversion(StoredNode stored, ConversionBarrier barrier) {}

    private final ReplicaRegistry host;
    private final Checkpointer checkpointer;
    private final SegmentFiles segmentFiles;
    private @Nullable Installation installation;

    /** Set while the conversion of a log of release 0.1.0 waits for other nodes, which may be lost. */
    private @Nullable Conversion conversion;

    private boolean isFrozen;

    public ReplicaRecovery(ReplicaRegistry host, Checkpointer checkpointer, SegmentFiles segmentFiles) {
        this.host = host;
        this.checkpointer = checkpointer;
        this.segmentFiles = segmentFiles;
    }

    /**
     * Must precede the start of the replicas.
     *
     * @param finisher gets a task once the result is durable. The replicas contact no peer until it runs that task on the loop
     */
    public void installAtStart(List<RangePlan> ranges, Executor finisher) {
        installation = new Installation(ranges, finisher);
    }

    public boolean isInstalling() {
        return installation != null;
    }

    /** Frozen replicas neither lead nor campaign, and none is replaced or deleted. The caller must also drop their messages. */
    public void setFrozen(boolean isFrozen) {
        this.isFrozen = isFrozen;
        if (isFrozen) {
            for (Replica replica : host.getReplicas()) {
                replica.getRaft().observeTerm(replica.getRaft().getTerm() + 1);
                replica.scheduleFlush();
            }
        }
    }

    /** Returns null while the replicas are loading, or are frozen and still change. The caller repeats the call. */
    public @Nullable StoreReport findReport() {
        Conversion waiting = conversion;
        if (waiting != null && isFrozen) {
            waiting.barrier.releaseBarrier();
        } else if (waiting != null) {
            return createReport(waiting.stored);
        }
        if (!host.isStarted() || host.isLoading() || (isFrozen && !tryQuiesceReplicas())) {
            return null;
        }
        OperationEvidence.Builder operations = new OperationEvidence.Builder();
        List<ReplicaReport> reports = new ArrayList<>();
        for (Replica replica : host.getReplicas()) {
            RaftNode raft = replica.getRaft();
            reports.add(ReplicaReport.create(
                    raft.getReplicaId(),
                    HardState.createInitial(
                            raft.getTerm(),
                            raft.getCommitIndex(),
                            raft.getIdentity().storeId()),
                    replica.getView(),
                    replica.getPersistence().getImage(),
                    raft.getLog(),
                    operations));
        }
        return new StoreReport(host.getStore().getIdentity().storeId(), reports, operations.build());
    }

    /** Runs {@code callback} once all that {@link #findReport} has reported is durable. */
    public void syncLog(Runnable callback) {
        host.getReplicas().forEach(Replica::flushRaft);
        host.getStore().writeNodeImage(callback);
    }

    public boolean isFrozen() {
        return isFrozen;
    }

    /** Passes {@code stored}, or what a committed plan makes of it, to {@code opener}, with the activator of the replicas. */
    public void openStore(
            StoredNode stored, ConversionBarrier barrier, Executor activator, BiConsumer<StoredNode, Executor> opener) {
        if (installation != null) {
            Executor finisher = installation.finisher;
            new RecoveryInstaller(host.getEnvironment(), segmentFiles, stored, installation.ranges)
                    .installPlan(opener, task -> finisher.execute(() -> activator.execute(task)));
            installation = null;
        } else if (stored.log().version() == 1) {
            conversion = new Conversion(stored, barrier);
            barrier.awaitMembers(stored, () -> {
                conversion = null;
                opener.accept(stored, activator);
            });
        } else {
            opener.accept(stored, activator);
        }
    }

    /** The next start must find the reported bounds in the images, so that it replays no split whose right half has moved on. */
    private boolean tryQuiesceReplicas() {
        boolean areAllQuiescent = true;
        for (Replica replica : host.getReplicas()) {
            RangeImage image = replica.getPersistence().getImage();
            if (replica.getAppliedIndex() < replica.getRaft().getCommitIndex()) {
                areAllQuiescent = false;
            } else if (image == null
                    || !image.descriptor()
                            .interval()
                            .equals(replica.getDescriptor().interval())) {
                checkpointer.requestCheckpoint(replica);
                areAllQuiescent = false;
            }
        }
        return areAllQuiescent;
    }

    private static StoreReport createReport(StoredNode stored) {
        OperationEvidence.Builder operations = new OperationEvidence.Builder();
        List<ReplicaReport> reports = stored.replicas().stream()
                .filter(replica -> replica.state != null)
                .map(replica -> ReplicaReport.create(
                        replica.replicaId,
                        replica.hardState,
                        Objects.requireNonNull(replica.state).createView(),
                        replica.image,
                        replica.log,
                        operations))
                .toList();
        // Such a report serves only a preview, which shows no store ID.
        return new StoreReport(0, reports, operations.build());
    }
}
