package io.orthant.server.coordinator.read.quorum;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.rpc.Ticker;
import io.orthant.server.runtime.DecayingSum;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Runs batches directly against the replicas. Only the event loop may call it. */
public final class QuorumReader {
    /** Every count of a cell waits for its aggregator's event loop, so the workers of that node get a range only for this gain. */
    private static final long OWN_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(15);

    /** A suspected node is avoided but not excluded. After the loss of a zone it may be the only alternative to a much slower one. */
    private static final long SUSPECT_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** Below this utilization of the mean node the leaders evaluate, which takes fewer frames and no wait for rule F. */
    private static final double MIN_HOME_LOAD = 0.08;

    /** Nor do homes pay for less CPU time than this per frame: each further evaluating node spends 0.5 ms on the frame itself. */
    private static final double MIN_HOME_FRAME_SECONDS = 0.0025;

    /** Elsewhere than at its home a range shares no pass and finds no stored set, so it leaves only to save this share of the time. */
    private static final double MIN_GAIN_SHARE_FROM_HOME = 0.4;

    final EventLoop loop;
    final ClusterView view;
    final RpcClient rpc;
    final Ticker ticker;
    final FailureDetector detector;
    final HedgePolicy hedgePolicy;
    final Counter roundCounter;
    final Counter retryCounter;
    final Counter followerCounter;
    final NodeScores scores;
    final LostVoters lostVoters;

    /**
     * By range ID, the node whose evaluation was last accepted after a retry. While a leader is paused, only the follower
     * with the highest commit index satisfies rule F, and finding it again would cost every query a round trip.
     */
    final Map<Long, String> fallbackEvaluators = new HashMap<>();

    /** The jobs of the unfinished rounds. */
    int openJobCount;

    private final HomeReplicas homes;
    private final DecayingSum sharedRoundsPerSecond;
    private final int workerCount;
    private final String ownNodeId;
    private final BooleanSupplier isDirect;

    /** @param isDirect whether every node coordinates its own queries */
    public QuorumReader(Environment environment, ClusterView view, RpcClient rpc, BooleanSupplier isDirect) {
        this.isDirect = isDirect;
        this.view = view;
        this.rpc = rpc;
        hedgePolicy = new HedgePolicy(rpc, new ReplicaHedgeRule(rpc.getDetector()), environment.metrics());
        loop = environment.loop();
        homes = new HomeReplicas(loop, view);
        sharedRoundsPerSecond = new DecayingSum(TimeUnit.SECONDS.toNanos(1), loop.getNanoTime());
        workerCount = environment.workers().getParallelism();
        ownNodeId = environment.nodeId();
        scores = new NodeScores(loop, this::getPenaltyNanos);
        followerCounter = environment.metrics().counter("orthant.read.follower.evaluations");
        ticker = rpc.getTicker();
        detector = rpc.getDetector();
        lostVoters = new LostVoters(loop, detector);
        roundCounter = environment.metrics().counter("orthant.read.rounds");
        retryCounter = environment.metrics().counter("orthant.read.range.retries");
    }

    /**
     * Returns whether this node's own requests show the backlog of the nodes that it asks. One of many coordinators sees a fraction of it.
     */
    private boolean seesBacklogs() {
        return !isDirect.getAsBoolean();
    }

    /** Replaces elements of {@code evaluatorNodeIds}, as {@link NodeScores#spreadRanges} does. Under load it starts from the homes. */
    void assignEvaluators(List<Route> routes, @Nullable String[] evaluatorNodeIds, int jobCount) {
        boolean usesHomes = !seesBacklogs() && isWorthSpreading();
        if (usesHomes) {
            homes.refreshIfExpired();
            for (int index = 0; index < evaluatorNodeIds.length; index++) {
                String nodeId = homes.findNodeId(routes.get(index));
                if (evaluatorNodeIds[index] != null
                        && nodeId != null
                        && !detector.isSuspected(nodeId)
                        && !scores.hasDeclined(nodeId)) {
                    evaluatorNodeIds[index] = nodeId;
                }
            }
        }
        scores.spreadRanges(routes, evaluatorNodeIds, jobCount, usesHomes ? MIN_GAIN_SHARE_FROM_HOME : 0);
    }

    private boolean isWorthSpreading() {
        double load = scores.getOwnLoad();
        double framesPerSecond = sharedRoundsPerSecond.getSum(loop.getNanoTime())
                * view.getNodes().size();
        return load > MIN_HOME_LOAD && load * workerCount > framesPerSecond * MIN_HOME_FRAME_SECONDS;
    }

    private long getPenaltyNanos(String nodeId) {
        if (detector.isSuspected(nodeId)) {
            return detector.isProbeOverdue(nodeId, SUSPECT_PENALTY_NANOS) ? Long.MAX_VALUE / 2 : SUSPECT_PENALTY_NANOS;
        }
        return seesBacklogs() && nodeId.equals(ownNodeId) ? OWN_PENALTY_NANOS : 0;
    }

    boolean hasLongBacklog(String nodeId) {
        return seesBacklogs() && scores.hasLongBacklog(nodeId);
    }

    boolean hasComparableBacklog(String nodeId, String lateNodeId) {
        return seesBacklogs() && scores.hasComparableBacklog(nodeId, lateNodeId);
    }

    /** Starts a round for {@code batch}, and returns its cost to the event loop, in messages. */
    public int startBatch(Batch batch) {
        return startBatch(batch, () -> {});
    }

    /** {@code stallListener} runs repeatedly while a majority of the voters of some range is silent. */
    public int startBatch(Batch batch, Runnable stallListener) {
        if (batch.getMode() == Query.Mode.SHARED) {
            sharedRoundsPerSecond.addValue(1, loop.getNanoTime());
        }
        return new Round(this, batch, stallListener).start();
    }
}
