package io.orthant.server.coordinator.read.quorum;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.rpc.FailureDetector;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.placement.Route;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that normally evaluates a range: the leader, unless its node is busy and a follower's is less so. A
 * count waits for the slowest node, and leaders alone balance too coarsely and too slowly. See
 * journal/evaluator-choice.md.
 *
 * <p>A choice stays until it is changed, which keeps caches warm. Each range moves with a probability in proportion to the
 * imbalance, so the load that moves does not depend on how many coordinators decide at once.
 */
final class EvaluatorBalancer {
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Below this utilization queueing costs less than a follower's delay and its occasional retry. */
    private static final double MIN_BUSY_SHARE = 0.2;

    /** The same from {@link #MANY_WORKERS} on, of which one is usually idle at this utilization. */
    private static final double MIN_BUSY_SHARE_OF_MANY_WORKERS = 0.6;

    private static final int MANY_WORKERS = 4;

    /** Above the noise of a measurement window. */
    private static final double MARGIN = 0.05;

    /** Without a bias, noise scatters the ranges of equally busy nodes over their followers, which costs cache hits. */
    private static final double LEADER_BIAS = 0.1;

    /** Moving a half of the difference would equalize two nodes, but several nodes may choose the same target. */
    private static final double GAIN = 0.3;

    /** A node that has not been asked for this long may have restarted, so it reports its load before it gets work. */
    private static final long STALE_NANOS = 8 * PERIOD_NANOS;

    private static final Request LOAD_REQUEST = new Request.Frame(List.of(), IdInterval.ALL, false, List.of());

    private record NodeLoad(double busyShare, long timeNanos) {}

    private static final class Choice {
        /** Null for the leader, whoever that is. */
        @Nullable
        String followerNodeId;

        long periodStartNanos;
        long costNanos;
    }

    private final EventLoop loop;
    private final RpcClient rpc;
    private final FailureDetector detector;
    private final Counter followerCounter;
    private final Set<String> polledNodeIds = new HashSet<>();
    private final double minBusyShare;
    private final RandomGenerator random;
    private final Map<String, NodeLoad> loadsByNodeId = new HashMap<>();
    private final Map<Long, Choice> choicesByRangeId = new HashMap<>();

    EvaluatorBalancer(Environment environment, RpcClient rpc) {
        this.rpc = rpc;
        detector = rpc.getDetector();
        loop = environment.loop();
        minBusyShare =
                environment.workers().getParallelism() < MANY_WORKERS ? MIN_BUSY_SHARE : MIN_BUSY_SHARE_OF_MANY_WORKERS;
        random = environment.random();
        followerCounter = environment.metrics().counter("orthant.read.follower.evaluations");
    }

    void recordResult(String nodeId, Response.FrameResult result) {
        loadsByNodeId.put(nodeId, new NodeLoad(result.busyPermille() / 1_000.0, loop.getNanoTime()));
        for (Evaluation evaluation : result.evaluations()) {
            Choice choice = choicesByRangeId.get(evaluation.descriptor().getRangeId());
            if (choice != null) {
                choice.costNanos += evaluation.costNanos();
            }
            if (evaluation.leaderTerm() == 0) {
                followerCounter.increment();
            }
        }
    }

    /** Returns null if the range has no known leader and no chosen follower. */
    @Nullable
    String chooseEvaluator(Route route, long now) {
        Choice choice = choicesByRangeId.get(route.getRangeId());
        if (choice == null) {
            choice = new Choice();
            choice.periodStartNanos = now;
            choicesByRangeId.put(route.getRangeId(), choice);
        }
        if (choice.followerNodeId != null
                && route.descriptor().configuration().findMember(choice.followerNodeId) == null) {
            choice.followerNodeId = null;
        }
        String leader = route.leaderNodeId();
        if (leader != null && now - choice.periodStartNanos >= PERIOD_NANOS) {
            double rangeShare = (double) choice.costNanos / (now - choice.periodStartNanos);
            String next = reconsider(
                    route, leader, Objects.requireNonNullElse(choice.followerNodeId, leader), rangeShare, now);
            choice.followerNodeId = next.equals(leader) ? null : next;
            choice.periodStartNanos = now;
            choice.costNanos = 0;
        }
        return choice.followerNodeId != null ? choice.followerNodeId : leader;
    }

    private String reconsider(Route route, String leader, String current, double rangeShare, long now) {
        if (findFreshLoad(current, now) == null) {
            // A follower that has been silent for this long may come back with cold code and caches.
            return leader;
        }
        if (detector.isSuspected(current)) {
            // The round chooses a substitute, and most suspicions end within milliseconds.
            return current;
        }
        double currentShare = getBusyShare(current, now);
        if (!current.equals(leader) && getBusyShare(leader, now) + rangeShare < minBusyShare - MARGIN) {
            return random.nextDouble() < GAIN ? leader : current;
        }
        if (currentShare < minBusyShare) {
            return current;
        }
        String best = current;
        double bestCost = currentShare + (current.equals(leader) ? 0 : LEADER_BIAS);
        double currentCost = bestCost;
        for (Member voter : route.descriptor().configuration().getVoters()) {
            double cost = getBusyShare(voter.nodeId(), now) + (voter.nodeId().equals(leader) ? 0 : LEADER_BIAS);
            if (cost < bestCost) {
                best = voter.nodeId();
                bestCost = cost;
            }
        }
        double difference = currentCost - bestCost;
        return difference > rangeShare + MARGIN && random.nextDouble() < GAIN * difference / currentShare
                ? best
                : current;
    }

    double getBusyShare(String nodeId, long now) {
        if (detector.isSuspected(nodeId)) {
            return 1;
        }
        NodeLoad load = findFreshLoad(nodeId, now);
        if (load == null && polledNodeIds.add(nodeId)) {
            rpc.sendRequest(nodeId, LOAD_REQUEST, now + PERIOD_NANOS, response -> {
                polledNodeIds.remove(nodeId);
                if (response instanceof Response.FrameResult result) {
                    recordResult(nodeId, result);
                }
            });
        }
        return load == null ? 1 : load.busyShare();
    }

    private @Nullable NodeLoad findFreshLoad(String nodeId, long now) {
        NodeLoad load = loadsByNodeId.get(nodeId);
        return load == null || now - load.timeNanos() > STALE_NANOS ? null : load;
    }
}
