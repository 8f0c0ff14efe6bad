package io.orthant.server.recovery;

import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.directory.DirectoryRecovery;
import io.orthant.server.recovery.RecoveryFile.Committed;
import io.orthant.server.recovery.RecoveryFile.Prepared;
import io.orthant.server.recovery.RecoveryFile.Superseded;
import io.orthant.server.recovery.RecoveryMessages.NodeReport;
import io.orthant.server.recovery.RecoveryMessages.PrepareReply;
import io.orthant.server.recovery.RecoveryMessages.PrepareRequest;
import io.orthant.server.recovery.RecoveryMessages.RecoveryMessage;
import io.orthant.server.recovery.RecoveryMessages.Release;
import io.orthant.server.recovery.RecoveryMessages.ReportReply;
import io.orthant.server.recovery.RecoveryMessages.ReportRequest;
import io.orthant.server.replica.recovery.RangePlan;
import io.orthant.server.replica.recovery.ReplicaRecovery;
import io.orthant.server.replica.recovery.ReplicaRecovery.StoreReport;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's side of a recovery. Runs on the event loop.
 *
 * <pre>
 * running  -> frozen      an attempt asks for a frozen report
 * frozen   -> running     the attempt is released, or stores no plan within 60 s
 * frozen   -> prepared    the plan is fsynced; the node is then frozen across restarts, and a later attempt may replace the plan
 * prepared -> running     the plan's attempt is released, and that plan has replaced no other
 * prepared -> committed   this node coordinates and all have prepared, or a peer has the plan's cluster ID
 * committed -> running    the node restarts, and installs the plan while it loads
 * any      -> superseded  a peer's cluster has replaced this node's by another plan; the node exits, also at each later start
 * </pre>
 *
 * <p>A frozen node drops all other messages, also its own, so it neither changes a log nor completes a request of a client.
 */
final class RecoveryParticipant implements Transport.Succession {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryParticipant.class);

    private static final long FREEZE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** One warning a minute. */
    private static final int POLLS_PER_WARNING = 240;

    private record Freeze(long attemptId, long freezeId) {}

    private final Environment environment;
    private final Transport transport;
    private final ClusterView view;
    private final DirectoryRecovery directory;
    private final ReplicaRecovery replicas;
    private final RecoveryFile file;
    private final CompletableFuture<Void> restartRequest = new CompletableFuture<>();
    private @Nullable Freeze freeze;

    /** Set when its write begins. */
    private @Nullable Prepared prepared;

    private boolean isFrozen;

    /** The node has committed or is superseded, so this process handles nothing more. */
    private boolean isEnding;

    RecoveryParticipant(
            Environment environment,
            Transport transport,
            ClusterView view,
            DirectoryRecovery directory,
            ReplicaRecovery replicas) {
        this.environment = environment;
        this.transport = transport;
        this.view = view;
        this.directory = directory;
        this.replicas = replicas;
        file = new RecoveryFile(environment);
    }

    /** Blocks, and must precede the start of the placement and the replicas. */
    void start() {
        switch (file.readState()) {
            case null -> {}
            case Superseded(long newClusterId) -> throw new SupersededException(environment.nodeId(), newClusterId);
            case Prepared stored -> {
                prepared = stored;
                updateFrozenState();
                pollOutcome(stored, 0);
            }
            case Committed(RecoveryPlan plan) -> {
                LOGGER.info("Installing the recovered cluster {}", Long.toHexString(plan.clusterId()));
                directory.installCluster(
                        plan.clusterId(),
                        plan.participants(),
                        plan.ranges().stream().map(RangePlan::descriptor).toList(),
                        plan.getMetadata());
                replicas.installAtStart(plan.ranges(), task -> file.writeState(null, task));
            }
        }
        transport.setSuccession(this);
        transport.register(ReportRequest.class, this::handleReportRequest);
        transport.register(PrepareRequest.class, this::handlePrepareRequest);
        transport.register(Release.class, (_, release) -> handleRelease(release.attemptId()));
    }

    CompletableFuture<Void> getRestartRequest() {
        return restartRequest;
    }

    /** Returns false if another attempt has frozen this node since it prepared the plan of {@code attemptId}. */
    boolean tryCommit(long attemptId, Runnable onDurable) {
        Prepared current = prepared;
        if (isEnding || freeze == null || freeze.attemptId != attemptId || current == null || !isPrepared(attemptId)) {
            return false;
        }
        commitPlan(current.plan(), onDurable);
        return true;
    }

    @Override
    public boolean isPreviousCluster(long clusterId) {
        return view.getPreviousClusterIds().contains(clusterId);
    }

    @Override
    public void onSuperseded(String nodeId, long newClusterId) {
        Prepared current = prepared;
        // A node that the stored plan excludes may have run a recovery of its own.
        if (isEnding || (current != null && !current.plan().hasParticipant(nodeId) && !isPrepared(newClusterId))) {
            return;
        }
        if (current != null && isPrepared(newClusterId)) {
            commitPlan(current.plan(), () -> {});
        } else {
            endProcess(
                    new Superseded(newClusterId),
                    () -> environment
                            .fatalErrorHandler()
                            .accept(new SupersededException(environment.nodeId(), newClusterId)));
        }
    }

    private void handleReportRequest(String senderNodeId, ReportRequest request) {
        if (request.freezes() && (freeze == null || freeze.attemptId != request.attemptId())) {
            LOGGER.warn("Pausing all requests for a recovery that node {} coordinates", senderNodeId);
            Freeze started =
                    new Freeze(request.attemptId(), environment.random().nextLong(1, Long.MAX_VALUE));
            freeze = started;
            updateFrozenState();
            environment.loop().schedule(FREEZE_TIMEOUT_NANOS, () -> {
                if (started.equals(freeze) && !isPrepared(started.attemptId)) {
                    freeze = null;
                    updateFrozenState();
                }
            });
        }
        StoreReport store = replicas.findReport();
        List<Long> preparedClusterIds = new ArrayList<>();
        if (prepared != null) {
            preparedClusterIds.addAll(
                    DirectoryRecovery.listPreviousClusterIds(prepared.plan().getMetadata()));
            preparedClusterIds.add(prepared.plan().clusterId());
        }
        long freezeId = request.freezes() && freeze != null ? freeze.freezeId : 0;
        NodeReport report =
                store == null ? null : new NodeReport(freezeId, preparedClusterIds, directory.createReport(), store);
        transport.send(senderNodeId, Lane.BULK, new ReportReply(request.attemptId(), report));
    }

    private void handlePrepareRequest(String senderNodeId, PrepareRequest request) {
        long attemptId = request.plan().clusterId();
        if (isPrepared(attemptId)) {
            return;
        }
        if (!new Freeze(attemptId, request.freezeId()).equals(freeze)) {
            transport.send(senderNodeId, Lane.INTERACTIVE, new PrepareReply(attemptId, false));
            return;
        }
        Prepared stored = new Prepared(senderNodeId, request.plan(), prepared != null);
        prepared = stored;
        replicas.syncLog(() -> {
            if (isCurrent(stored)) {
                file.writeState(stored, () -> pollOutcome(stored, 0));
            }
        });
    }

    /** A node of the new cluster refuses the connection, and so calls {@link #onSuperseded}. */
    private void pollOutcome(Prepared stored, int pollCount) {
        if (!isCurrent(stored)) {
            return;
        }
        RecoveryPlan plan = stored.plan();
        PrepareReply reply = new PrepareReply(plan.clusterId(), true);
        transport.send(stored.coordinatorNodeId(), Lane.INTERACTIVE, reply);
        transport.send(
                plan.participants().get(pollCount % plan.participants().size()).nodeId(), Lane.INTERACTIVE, reply);
        if (pollCount % POLLS_PER_WARNING == 20) {
            LOGGER.warn(
                    "This node serves nothing until the recovery that node {} coordinates has ended. If that was interrupted,"
                            + " repeat orthant recover",
                    stored.coordinatorNodeId());
        }
        environment.loop().schedule(POLL_PERIOD_NANOS, () -> pollOutcome(stored, pollCount + 1));
    }

    private void handleRelease(long attemptId) {
        if (freeze != null && freeze.attemptId == attemptId) {
            freeze = null;
        }
        if (prepared != null && isPrepared(attemptId) && !prepared.replacesPlan()) {
            prepared = null;
            file.writeState(null, () -> {});
        }
        updateFrozenState();
    }

    private void commitPlan(RecoveryPlan plan, Runnable onDurable) {
        LOGGER.info("Restarting as a node of the recovered cluster {}", Long.toHexString(plan.clusterId()));
        endProcess(new Committed(plan), () -> {
            onDurable.run();
            restartRequest.complete(null);
        });
    }

    private void endProcess(RecoveryFile.State state, Runnable onDurable) {
        isEnding = true;
        updateFrozenState();
        file.writeState(state, onDurable);
    }

    private boolean isPrepared(long attemptId) {
        return prepared != null && prepared.plan().clusterId() == attemptId;
    }

    private boolean isCurrent(Prepared stored) {
        return !isEnding && isPrepared(stored.plan().clusterId());
    }

    private void updateFrozenState() {
        boolean mustFreeze = isEnding || freeze != null || prepared != null;
        if (mustFreeze != isFrozen) {
            isFrozen = mustFreeze;
            replicas.setFrozen(mustFreeze);
            transport.setMessageFilter(mustFreeze ? this::isHandledWhileFrozen : null);
        }
    }

    /** A node whose disk was replaced must join before it can answer a repeated recovery. */
    private boolean isHandledWhileFrozen(Record message) {
        return !isEnding && (message instanceof RecoveryMessage || message instanceof Transport.JoinMessage);
    }
}
