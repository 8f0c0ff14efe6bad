package io.orthant.server.node;

import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.retention.RetentionEnforcer;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.tags.TagCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.Placement;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementOptions;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.recovery.RecoveryCoordinator;
import io.orthant.server.replica.ReplicaHost;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.voters.VoterReporter;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.security.TokenRegistry;
import io.orthant.server.transport.Transport;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The deterministic part of a node: replicas, placement and coordinators. The simulator runs it unchanged. */
public final class NodeCore {
    /**
     * The settings of the components.
     *
     * @param usesRelays makes a small cluster pass requests through relays and aggregators, as a large one does; only
     *     the simulator and the warm-up set it, since the extra hop costs a small cluster latency
     * @param adminTokenHash null turns authentication off
     */
    public record Options(
            PlacementOptions placement,
            boolean usesRelays,
            @Nullable String adminTokenHash) {}

    private final Disk disk;
    private final ReplicaHost replicas;
    private final Placement placement;
    private final RecoveryCoordinator recovery;
    private final TokenRegistry tokens;
    private final FailureDetector detector;
    private final QueryCoordinator queries;
    private final WriteCoordinator writes;
    private final TagCoordinator tagOperations;
    private final DefinitionCoordinator definitions;
    private final RetentionEnforcer retention;

    public NodeCore(Environment environment, Transport transport, Options options) {
        disk = environment.disk();
        replicas = new ReplicaHost(environment, transport);
        placement = new Placement(environment, transport, replicas, options.placement());
        ClusterView view = placement.getView();
        recovery = new RecoveryCoordinator(
                environment, transport, view, placement.createRecovery(), replicas.getRecovery());
        tokens = new TokenRegistry(options.adminTokenHash(), environment.loop(), transport, view, placement.getAdmin());
        replicas.setKeepsFormatOf040(() -> view.getFeatureVersion() < Release.SECOND_FEATURE_VERSION);
        replicas.setRoutedRanges(placement::listRoutedRanges);
        replicas.setMayHandOverAnchor(() -> view.getFeatureVersion() >= Release.SECOND_FEATURE_VERSION);
        replicas.setClusterNodeIds(() -> view.getNodes().stream()
                .filter(node -> node.state() != NodeState.DEAD || node.nodeId().equals(environment.nodeId()))
                .map(NodeInfo::nodeId)
                .toList());
        detector = new FailureDetector(environment, transport);
        if (options.usesRelays()) {
            queries = new QueryCoordinator(environment, transport, detector, replicas, view, FanOut.FORWARD_TREE);
            writes = new WriteCoordinator(environment, transport, detector, replicas, view, 1);
        } else {
            queries = new QueryCoordinator(environment, transport, detector, replicas, view);
            writes = new WriteCoordinator(environment, transport, detector, replicas, view);
        }
        tagOperations = new TagCoordinator(environment, replicas, queries, writes);
        definitions = new DefinitionCoordinator(environment, replicas, queries, tagOperations);
        retention = new RetentionEnforcer(
                environment, replicas, new RetentionRules(view, placement.getAdmin()), queries, tagOperations);
    }

    /** Only the event loop may call it. */
    public void start() {
        start(null, Duration.ZERO);
    }

    /**
     * @param afterWarmUp runs its tasks on the loop once the warm-up has ended; null without a warm-up
     * @param catchUpTimeout as in {@link ReplicaHost#start(Executor, Duration)}
     */
    void start(@Nullable Executor afterWarmUp, Duration catchUpTimeout) {
        recovery.start();
        // The replicas need the cluster ID and the addresses that placement has stored.
        placement.start();
        tokens.start(disk);
        replicas.setClusterId(placement.getView().getClusterId());
        if (afterWarmUp != null) {
            replicas.setWarmingUp(true);
            afterWarmUp.execute(() -> replicas.setWarmingUp(false));
        }
        // A node joins only once its replicas have started, and a new one would be given replicas during its warm-up.
        Executor replicaActivator =
                afterWarmUp == null || placement.getView().getClusterId() != 0 ? Runnable::run : afterWarmUp;
        replicas.start(task -> placement.runAfterDuplicateCheck(() -> replicaActivator.execute(task)), catchUpTimeout);
        detector.start();
        queries.start();
        writes.start();
        tagOperations.start();
        retention.start();
    }

    /** The first step of an orderly stop. Runs {@code callback} once the absent voters are known, and demoted if need be. Only the event loop may call it. */
    public void demoteAbsentVoters(Runnable callback) {
        replicas.demoteAbsentVoters(callback);
    }

    /** The second step of an orderly stop. Runs {@code callback} once other nodes lead. Only the event loop may call it. */
    public void transferLeaderships(Runnable callback) {
        replicas.transferLeaderships(callback);
    }

    /** The last step of an orderly stop, after which the replicas may no longer count. Only the event loop may call it. */
    public void handOverAnchor(Runnable callback) {
        replicas.handOverAnchor(callback);
    }

    public LocalReplicas getReplicas() {
        return replicas;
    }

    public VoterReporter getVoterReporter() {
        return replicas.getVoterReporter();
    }

    public RecoveryCoordinator getRecovery() {
        return recovery;
    }

    public ClusterView getView() {
        return placement.getView();
    }

    public ClusterAdmin getAdmin() {
        return placement.getAdmin();
    }

    public TokenRegistry getTokens() {
        return tokens;
    }

    public QueryCoordinator getQueries() {
        return queries;
    }

    public WriteCoordinator getWrites() {
        return writes;
    }

    public TagCoordinator getTagOperations() {
        return tagOperations;
    }

    public DefinitionCoordinator getDefinitions() {
        return definitions;
    }
}
