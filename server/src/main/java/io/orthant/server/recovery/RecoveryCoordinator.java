package io.orthant.server.recovery;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.directory.DirectoryRecovery;
import io.orthant.server.recovery.RecoveryMessages.NodeReport;
import io.orthant.server.recovery.RecoveryMessages.PrepareReply;
import io.orthant.server.recovery.RecoveryMessages.PrepareRequest;
import io.orthant.server.recovery.RecoveryMessages.Release;
import io.orthant.server.recovery.RecoveryMessages.ReportReply;
import io.orthant.server.recovery.RecoveryMessages.ReportRequest;
import io.orthant.server.replica.recovery.ReplicaRecovery;
import io.orthant.server.runtime.Environment;
import io.orthant.server.transport.Transport;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@code orthant recover} over direct connections, without the system range. An attempt has these phases:
 *
 * <ol>
 *   <li><b>Preview.</b> Every node that any report names must report or be excluded, and no excluded node may answer. An error, or a
 *       request without confirmation, ends the attempt before it has paused anything.
 *   <li><b>Freeze.</b> The nodes stop and report again. The {@link RecoveryPlanner plan} is a function of these reports.
 *   <li><b>Prepare.</b> Each node fsyncs the plan, if its freeze has not been interrupted.
 * </ol>
 *
 * <p>One write on this node then commits the plan, unless another attempt has frozen this node meanwhile. The others learn that from
 * its new cluster ID. So a later attempt that this node answers may replace the plan, and the operator can repeat the command after any
 * crash (journal/forced-recovery.md).
 */
public final class RecoveryCoordinator {
    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Covers a lost SYN and a TLS handshake, so that a running node answers before it is excluded. */
    private static final long EXCLUSION_CHECK_NANOS = TimeUnit.SECONDS.toNanos(3);

    /** A node that is still loading answers, and has the whole timeout of the request. */
    private static final long SILENCE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(8);

    /** A plan can take a megabyte, and its recipient repeats the reply. */
    private static final int POLLS_PER_PREPARE = 4;

    private enum Phase {
        PREVIEW,
        FREEZE,
        PREPARE
    }

    private final Environment environment;
    private final Transport transport;
    private final ClusterView view;
    private final RecoveryParticipant participant;
    private @Nullable Attempt attempt;

    /** The last attempt that has failed after its preview. A node that has missed the release asks again. */
    private long releasedAttemptId;

    public RecoveryCoordinator(
            Environment environment,
            Transport transport,
            ClusterView view,
            DirectoryRecovery directory,
            ReplicaRecovery replicas) {
        this.environment = environment;
        this.transport = transport;
        this.view = view;
        participant = new RecoveryParticipant(environment, transport, view, directory, replicas);
    }

    /**
     * Only the event loop may call it, before it starts the placement and the replicas.
     *
     * @throws SupersededException if a recovery has replaced the cluster of this data directory
     */
    public void start() {
        participant.start();
        transport.register(ReportReply.class, (nodeId, reply) -> {
            if (attempt != null && attempt.attemptId == reply.attemptId()) {
                attempt.handleReport(nodeId, reply.report());
            }
        });
        transport.register(PrepareReply.class, (nodeId, reply) -> {
            if (attempt != null && attempt.attemptId == reply.attemptId()) {
                attempt.handlePrepareReply(nodeId, reply.isStored());
            } else if (reply.attemptId() == releasedAttemptId) {
                transport.send(nodeId, Lane.INTERACTIVE, new Release(releasedAttemptId));
            }
        });
    }

    /** Completes once this node has committed a plan. Its owner must then stop it, and start it again on the same disk. */
    public CompletableFuture<Void> getRestartRequest() {
        return participant.getRestartRequest();
    }

    /** Completes with the plan, which is committed if the request is confirmed. After a failure it never commits. Any thread may call it. */
    public CompletableFuture<RecoveryPlan> recover(RecoveryOptions options) {
        CompletableFuture<RecoveryPlan> result = new CompletableFuture<>();
        environment.loop().execute(() -> {
            if (view.getClusterId() == 0) {
                result.completeExceptionally(createConflict("node " + environment.nodeId()
                        + " belongs to no cluster; send the request to a node that has its data"));
            } else if (attempt != null) {
                result.completeExceptionally(
                        createConflict("node " + environment.nodeId() + " is running another recovery or its preview"));
            } else {
                attempt = new Attempt(options, result);
                attempt.pollNodes(0);
            }
        });
        return result;
    }

    private static OrthantException createConflict(String detail) {
        return new OrthantException(ErrorCode.CONFLICT, detail);
    }

    private final class Attempt {
        private final long attemptId = environment.random().nextLong(1, Long.MAX_VALUE);
        private final long startNanos = environment.loop().getNanoTime();
        private final RecoveryOptions options;
        private final CompletableFuture<RecoveryPlan> result;
        private final Map<String, NodeReport> reports = new TreeMap<>();

        /** The nodes that the phase waits for, with the time of their last answer or of the first request. */
        private final Map<String, Long> pendingNodes = new TreeMap<>(Map.of(environment.nodeId(), startNanos));

        private final Set<String> contactedNodeIds = new TreeSet<>();
        private Phase phase = Phase.PREVIEW;
        private @Nullable RecoveryPlan plan;

        Attempt(RecoveryOptions options, CompletableFuture<RecoveryPlan> result) {
            this.options = options;
            this.result = result;
        }

        void pollNodes(int pollCount) {
            if (!equals(attempt)) {
                return;
            }
            environment.loop().schedule(POLL_PERIOD_NANOS, () -> pollNodes(pollCount + 1));
            try {
                advancePhase();
                if (equals(attempt)) {
                    checkTimeouts();
                    sendRequests(pollCount);
                }
            } catch (OrthantException e) {
                failAttempt(e);
            }
        }

        void handleReport(String nodeId, @Nullable NodeReport report) {
            if (options.excludedNodeIds().contains(nodeId)) {
                failAttempt(
                        createConflict("node " + nodeId + " is excluded, but answers. Stop it, or let it take part"));
            } else if (phase != Phase.PREPARE && pendingNodes.containsKey(nodeId)) {
                pendingNodes.put(nodeId, environment.loop().getNanoTime());
                // A late reply to the preview has no freeze ID.
                if (report != null && (phase == Phase.PREVIEW || report.freezeId() != 0)) {
                    pendingNodes.remove(nodeId);
                    reports.put(nodeId, report);
                    report.directory().nodes().forEach(this::learnAddress);
                }
            }
        }

        void handlePrepareReply(String nodeId, boolean isStored) {
            if (isStored) {
                pendingNodes.remove(nodeId);
            } else {
                failAttempt(createInterruption(nodeId));
            }
        }

        /** This node's own directory may be as old as its disk. */
        private void learnAddress(NodeInfo node) {
            if (view.findNode(node.nodeId()) == null && !contactedNodeIds.contains(node.nodeId())) {
                transport.setAddress(node.nodeId(), node.address());
            }
        }

        private void advancePhase() {
            long nowNanos = environment.loop().getNanoTime();
            if (phase != Phase.PREPARE && !reports.isEmpty()) {
                Set<String> nodeIds = RecoveryPlanner.listNodeIds(reports.values());
                if (!nodeIds.contains(environment.nodeId())) {
                    throw createConflict("node " + environment.nodeId() + " was removed; send the request to a member");
                }
                nodeIds.removeAll(options.excludedNodeIds());
                // Newer metadata may have removed a node.
                pendingNodes.keySet().retainAll(nodeIds);
                nodeIds.removeAll(reports.keySet());
                nodeIds.forEach(nodeId -> pendingNodes.putIfAbsent(nodeId, nowNanos));
            }
            if (!pendingNodes.isEmpty()
                    || (!options.excludedNodeIds().isEmpty() && nowNanos - startNanos < EXCLUSION_CHECK_NANOS)) {
                return;
            }
            if (phase == Phase.PREPARE) {
                if (!participant.tryCommit(attemptId, () -> result.complete(plan))) {
                    throw createInterruption(environment.nodeId());
                }
                attempt = null;
                return;
            }
            plan = new RecoveryPlanner(reports, options).createPlan(view.getClusterId(), attemptId);
            if (!options.isConfirmed()) {
                attempt = null;
                result.complete(plan);
                return;
            }
            plan.participants().forEach(node -> pendingNodes.put(node.nodeId(), nowNanos));
            if (phase == Phase.PREVIEW) {
                phase = Phase.FREEZE;
                reports.clear();
            } else {
                phase = Phase.PREPARE;
            }
        }

        private void checkTimeouts() {
            long nowNanos = environment.loop().getNanoTime();
            List<String> silentNodeIds = pendingNodes.entrySet().stream()
                    .filter(pending -> phase != Phase.PREPARE && nowNanos - pending.getValue() > SILENCE_TIMEOUT_NANOS)
                    .map(Map.Entry::getKey)
                    .toList();
            if (!silentNodeIds.isEmpty()) {
                throw createConflict("nodes " + silentNodeIds
                        + " do not answer. Start them, or exclude them for good with --exclude "
                        + String.join(",", listExcludedNodeIds(silentNodeIds)));
            }
            if (nowNanos - startNanos > options.timeout().toNanos()) {
                throw new OrthantException(
                        ErrorCode.TIMEOUT,
                        "the recovery has changed nothing, because it did not finish within "
                                + options.timeout().toMillis() + " ms; it was waiting for nodes "
                                + pendingNodes.keySet());
            }
        }

        private Set<String> listExcludedNodeIds(List<String> furtherNodeIds) {
            Set<String> nodeIds = new TreeSet<>(options.excludedNodeIds());
            nodeIds.addAll(furtherNodeIds);
            return nodeIds;
        }

        private void sendRequests(int pollCount) {
            for (String nodeId : pendingNodes.keySet()) {
                contactedNodeIds.add(nodeId);
                if (phase != Phase.PREPARE) {
                    transport.send(nodeId, Lane.INTERACTIVE, new ReportRequest(attemptId, phase == Phase.FREEZE));
                } else if (pollCount % POLLS_PER_PREPARE == 0) {
                    long freezeId = Objects.requireNonNull(reports.get(nodeId)).freezeId();
                    transport.send(nodeId, Lane.BULK, new PrepareRequest(freezeId, Objects.requireNonNull(plan)));
                }
            }
            for (String nodeId : new TreeSet<>(options.excludedNodeIds())) {
                transport.send(nodeId, Lane.INTERACTIVE, new ReportRequest(attemptId, false));
            }
        }

        private OrthantException createInterruption(String nodeId) {
            return createConflict(
                    "the recovery has changed nothing, because a restart, a timeout or another recovery has"
                            + " interrupted it on node " + nodeId + "; repeat it");
        }

        private void failAttempt(OrthantException error) {
            attempt = null;
            if (phase != Phase.PREVIEW) {
                releasedAttemptId = attemptId;
                contactedNodeIds.forEach(nodeId -> transport.send(nodeId, Lane.INTERACTIVE, new Release(attemptId)));
            }
            result.completeExceptionally(error);
        }
    }
}
