package io.orthant.server.coordinator.read.fanout;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Request.DelegateRole;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.RoleEligibility;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.ClusterRoles;
import io.orthant.server.rpc.BypassBudget;
import io.orthant.server.rpc.ConnectionKeeper.Link;
import io.orthant.server.rpc.FailureDetector.Reachability;
import io.orthant.server.rpc.Ticker;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One level of delegation: either whole batches to a few roots, or their slices to one aggregator each. */
final class Delegator {
    /** Per usual delegate. It gives the substitutes about ten requests per second, for at most 1% more evaluations. */
    private static final int JOBS_PER_WARM_UP = 100;

    /** Bounds the frames that a substitute aggregator adds, whose rounds cost as many as the usual one's. */
    private static final long MIN_WARM_UP_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** In a large cluster. Each further one would start cold, and connect to all nodes below it. They span three zones. */
    private static final int MAX_SUBSTITUTE_COUNT = 5;

    /** The requests of a refused client say so for this long. A new root or a substitute would otherwise start with a full window. */
    private static final long REFUSAL_NOTICE_NANOS = TimeUnit.SECONDS.toNanos(1);

    final String nodeId;
    final EventLoop loop;
    final Ticker ticker;
    final HedgePolicy hedgePolicy;
    final DelegateRole role;

    /** The number of delegates per slice, as a delegate last suggested it. */
    int width = 1;

    private final ClusterView view;
    private final QuorumReader reader;
    private final Slicer slicer;
    private final RoleEligibility eligibility;
    private final RpcClient rpc;
    private final DelegateHedgeRule hedgeRule;
    private final BypassBudget<String> bypassBudget;
    private final RandomGenerator random;
    private final int senderHash;
    private long nextWarmUpNanos;
    private long refusedClientId;
    private long refusalNoticeEndNanos;

    /** A batch that involves few nodes goes to {@code reader} instead. */
    Delegator(
            Environment environment,
            ClusterView view,
            RpcClient rpc,
            QuorumReader reader,
            DelegateRole role,
            FanOut fanOut) {
        this.view = view;
        this.reader = reader;
        nodeId = environment.nodeId();
        loop = environment.loop();
        ticker = rpc.getTicker();
        this.rpc = rpc;
        eligibility = new RoleEligibility(loop, view);
        bypassBudget = new BypassBudget<>(loop);
        random = environment.random();
        senderHash = new SplittableRandom(nodeId.hashCode()).nextInt();
        nextWarmUpNanos = loop.getNanoTime();
        refusalNoticeEndNanos = loop.getNanoTime();
        hedgeRule = new DelegateHedgeRule(rpc.getDetector());
        hedgePolicy = new HedgePolicy(rpc, hedgeRule, environment.metrics());
        this.role = role;
        slicer = new Slicer(loop, view, fanOut, role);
    }

    /** Returns the number of messages sent. */
    int startBatch(Batch batch) {
        return startBatch(batch, () -> {});
    }

    /** {@code stallListener} runs repeatedly while this node seems cut off from the nodes that {@code batch} needs. */
    int startBatch(Batch batch, Runnable stallListener) {
        Scope scope = batch.getScope();
        List<Slicer.Slice> slices = scope.intervals().isEmpty() ? List.of() : slicer.getSlices(scope.getBounds());
        if (slices.isEmpty()) {
            return reader.startBatch(batch, stallListener);
        }
        int messageCount = new DelegatedRound(this, batch, slices, stallListener).start();
        if (role != DelegateRole.BULK_AGGREGATOR
                && loop.getNanoTime() - nextWarmUpNanos >= 0
                && random.nextInt(JOBS_PER_WARM_UP * width) < batch.getJobs().size()) {
            nextWarmUpNanos = loop.getNanoTime() + MIN_WARM_UP_GAP_NANOS;
            slices.forEach(slice -> warmUpSubstitute(slice, batch));
        }
        return messageCount;
    }

    /** In a large cluster, returns the connections to the usual delegate and the first substitute of each selected slice. */
    List<Link> listLinks(Predicate<Slicer.Slice> isSelected) {
        return listSlicesOfLargeCluster().stream()
                .filter(isSelected)
                .flatMap(slice -> {
                    String usualNodeId = getUsualDelegate(slice);
                    return Stream.concat(
                            Stream.of(usualNodeId),
                            Stream.ofNullable(findDelegate(slice, candidate -> !candidate.equals(usualNodeId))));
                })
                .map(delegateNodeId -> new Link(delegateNodeId, Lane.INTERACTIVE))
                .toList();
    }

    /** Returns whether this node is a usual delegate of a large cluster, or one of the next two. */
    boolean isLikelyDelegate() {
        return listSlicesOfLargeCluster().stream()
                .anyMatch(slice ->
                        slice.delegateNodeIds().stream().limit(width + 2L).anyMatch(nodeId::equals));
    }

    private List<Slicer.Slice> listSlicesOfLargeCluster() {
        return view.isReady() && isClusterLarge() ? slicer.getSlices(IdInterval.ALL) : List.of();
    }

    Request createRequest(List<Job> jobs, Slicer.Slice slice) {
        boolean followsRefusal =
                jobs.getFirst().clientId() == refusedClientId && loop.getNanoTime() - refusalNoticeEndNanos < 0;
        return new Request.Delegate(jobs, slice.scope(), role, width, followsRefusal);
    }

    void recordRefusal(long clientId) {
        refusedClientId = clientId;
        refusalNoticeEndNanos = loop.getNanoTime() + REFUSAL_NOTICE_NANOS;
    }

    /** If no candidate is left, returns {@link #findLastResort}. */
    @Nullable
    String chooseDelegate(Slicer.Slice slice, Predicate<String> isCandidate) {
        String usualNodeId = getUsualDelegate(slice);
        Predicate<String> isUsable = candidate -> isCandidate.test(candidate)
                && !hedgeRule.isUnresponsive(
                        candidate, !candidate.equals(usualNodeId), hedgePolicy.getTypicalNanos(), 0);
        String delegateNodeId = findDelegate(slice, isUsable);
        return delegateNodeId == null ? findLastResort(slice) : delegateNodeId;
    }

    /**
     * Returns this node if it may do the work of the slice's delegate, or else null. In a large cluster all entry nodes would do
     * so at once, and connect to all nodes. So none replaces a root, and few aggregators are replaced (journal/thousand-nodes.md).
     */
    @Nullable
    String findLastResort(Slicer.Slice slice) {
        boolean isAllowed = !isClusterLarge()
                || (role != DelegateRole.ROOT
                        && bypassBudget.tryBypassCell(slice.delegateNodeIds().getFirst()));
        return isAllowed ? nodeId : null;
    }

    private boolean isClusterLarge() {
        return view.getNodes().size() > ClusterRoles.MAX_SMALL_CLUSTER_SIZE;
    }

    String getUsualDelegate(Slicer.Slice slice) {
        return Objects.requireNonNullElse(findDelegate(slice, _ -> true), nodeId);
    }

    /** Returns the node's zone, or its ID if it has none or all nodes share it. */
    String getFailureDomain(String delegateNodeId) {
        NodeInfo node = view.findNode(delegateNodeId);
        return node == null
                        || node.zone().isEmpty()
                        || view.getNodes().stream()
                                .allMatch(other -> other.zone().equals(node.zone()))
                ? delegateNodeId
                : node.zone();
    }

    /** Returns whether this node reaches a majority of every range in {@code intervals}, and probes the voters if it is unknown. */
    Reachability probeMajorities(List<IdInterval> intervals) {
        Reachability overall = Reachability.REACHABLE;
        for (IdInterval interval : intervals) {
            for (Route route : view.getRoutes(interval)) {
                Configuration configuration = route.descriptor().configuration();
                while (!hasQuorumWithin(configuration, overall)) {
                    overall = Reachability.values()[overall.ordinal() + 1];
                }
            }
        }
        return overall;
    }

    private boolean hasQuorumWithin(Configuration configuration, Reachability worstReachability) {
        return configuration.hasQuorum(
                voter -> rpc.getDetector().probeReachability(voter.nodeId()).compareTo(worstReachability) <= 0);
    }

    boolean isDown(String delegateNodeId) {
        return rpc.getDetector().isDown(delegateNodeId);
    }

    boolean isStopped(String delegateNodeId) {
        return rpc.getDetector().isStopped(delegateNodeId);
    }

    /**
     * Sends the first substitute a copy of one job, and ignores the result. That keeps its code compiled, its connections open
     * and its estimates of the replicas current. See journal/zone-loss.md.
     */
    private void warmUpSubstitute(Slicer.Slice slice, Batch batch) {
        String usualNodeId = getUsualDelegate(slice);
        String substituteNodeId = findDelegate(slice, candidate -> !candidate.equals(usualNodeId));
        if (substituteNodeId != null) {
            Request request = createRequest(List.of(batch.getJobs().getFirst()), slice);
            rpc.sendRequest(substituteNodeId, request, nextWarmUpNanos, _ -> {});
        }
    }

    /**
     * Senders spread over the first {@link #width} delegates of the slice. Substitutes are the later ones, so that no delegate
     * gets the load of two, and if possible in another zone.
     */
    private @Nullable String findDelegate(Slicer.Slice slice, Predicate<String> isUsable) {
        List<String> nodeIds = slice.delegateNodeIds();
        NodeInfo assigned = view.findNode(nodeIds.get(Math.floorMod(senderHash, width) % nodeIds.size()));
        if (assigned != null && eligibility.isEligible(assigned.nodeId()) && isUsable.test(assigned.nodeId())) {
            return assigned.nodeId();
        }
        String sameZoneNodeId = null;
        int remainingCount = isClusterLarge() ? MAX_SUBSTITUTE_COUNT : nodeIds.size();
        for (int offset = 0; offset < nodeIds.size() && remainingCount > 0; offset++) {
            NodeInfo node = view.findNode(nodeIds.get((width + offset) % nodeIds.size()));
            if (node == null || !eligibility.isEligible(node.nodeId())) {
                continue;
            }
            remainingCount--;
            if (isUsable.test(node.nodeId())) {
                if (assigned == null || node.zone().isEmpty() || !node.zone().equals(assigned.zone())) {
                    return node.nodeId();
                }
                sameZoneNodeId = Objects.requireNonNullElse(sameZoneNodeId, node.nodeId());
            }
        }
        return sameZoneNodeId;
    }
}
