package io.orthant.server.coordinator.read.quorum;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.coordinator.read.rpc.FailureDetector;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.Ticker;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Runs batches directly against the replicas. Only the event loop may call it. */
public final class QuorumReader {
    final EventLoop loop;
    final ClusterView view;
    final Ticker ticker;
    final FailureDetector detector;
    final HedgePolicy hedgePolicy;
    final Counter retryCounter;
    final EvaluatorBalancer balancer;
    final NodeBacklogs backlogs;

    /**
     * By range ID, the node whose evaluation was last accepted after a retry. While a leader is paused, only the follower
     * with the highest commit index satisfies rule F, and finding it again would cost every query a round trip.
     */
    final Map<Long, String> fallbackEvaluators = new HashMap<>();

    private final BooleanSupplier isDirect;
    private long capacityCheckNanos = -1;
    private boolean hadSpareCapacity;

    /** @param isDirect whether every node coordinates its own queries */
    public QuorumReader(Environment environment, ClusterView view, RpcClient rpc, BooleanSupplier isDirect) {
        this.isDirect = isDirect;
        this.view = view;
        hedgePolicy = new HedgePolicy(
                rpc, new ReplicaHedgeRule(rpc.getDetector(), this::hasSpareCapacity), environment.metrics());
        loop = environment.loop();
        balancer = new EvaluatorBalancer(environment, rpc);
        backlogs = new NodeBacklogs(environment.nodeId(), balancer, rpc.getDetector());
        ticker = rpc.getTicker();
        detector = rpc.getDetector();
        retryCounter = environment.metrics().counter("orthant.read.range.retries");
    }

    /**
     * Returns whether this node's own requests show the backlog of the nodes that it asks. As one of many coordinators it
     * would divert on noise, and fill the followers' caches for nothing (journal/evaluator-choice.md).
     */
    boolean seesBacklogs() {
        return !isDirect.getAsBoolean();
    }

    boolean hasLongBacklog(String nodeId) {
        return seesBacklogs() && backlogs.hasLongBacklog(nodeId, loop.getNanoTime());
    }

    boolean hasComparableBacklog(String nodeId, String lateNodeId) {
        return seesBacklogs() && backlogs.hasComparableBacklog(nodeId, lateNodeId, loop.getNanoTime());
    }

    /** Computed once per tick, since in an overload hundreds of late requests ask on each. */
    private boolean hasSpareCapacity() {
        if (capacityCheckNanos != ticker.getObservedNanos()) {
            capacityCheckNanos = ticker.getObservedNanos();
            hadSpareCapacity = seesBacklogs() && backlogs.hasSpareCapacity(loop.getNanoTime());
        }
        return hadSpareCapacity;
    }

    /** Starts a round for {@code batch}, and returns the number of messages that this took. */
    public int startBatch(Batch batch) {
        return startBatch(batch, () -> {});
    }

    /** {@code stallListener} runs repeatedly while a majority of the voters of some range is silent. */
    public int startBatch(Batch batch, Runnable stallListener) {
        return new Round(this, batch, stallListener).start();
    }
}
