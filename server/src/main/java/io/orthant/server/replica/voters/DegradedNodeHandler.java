package io.orthant.server.replica.voters;

import io.orthant.raft.Member;
import io.orthant.server.replica.group.RaftChannel;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands this node's leaderships to healthy followers while it is warming up or slow, since every update waits for its leader but
 * only for the faster follower (journal/degraded-machines.md).
 *
 * <p>A node is <em>slow</em> while its event loop runs its ticks late without using the CPU meanwhile, as under a CPU quota or on a host that withholds its cores.
 * A loop that is late because it is busy keeps its leaderships, since their load would make the next leader as late.
 * It is <em>degraded</em> from then on until some time has passed without that, and during its warm-up. Its frames and reports say
 * so, and no degraded node is handed a leadership. So leaderships stay where they are if all nodes are overloaded.
 */
public final class DegradedNodeHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(DegradedNodeHandler.class);

    /** The share of the time by which the ticks of a slow node are late, as a moving average. */
    private static final double SLOW_DELAY_SHARE = 0.35;

    private static final double WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A longer tick counts as this much, so a single pause never makes a node slow, and two in a row do. */
    private static final long MAX_SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A node that has handed over its work seems healthy, so this bounds the rate at which leaderships return to it. */
    private static final long DEGRADED_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long HANDOVER_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private final ReplicaRegistry host;
    private final EventLoop loop;
    private @Nullable Long lastTickNanos;
    private long lastCpuNanos;
    private double delayShare;
    private long degradedEndNanos;
    private long nextHandoverNanos;

    public DegradedNodeHandler(ReplicaRegistry host) {
        this.host = host;
        loop = host.getEnvironment().loop();
        degradedEndNanos = loop.getNanoTime();
        nextHandoverNanos = degradedEndNanos;
        host.repeatTask(1, this::handleTick);
    }

    public boolean isDegraded() {
        return host.isWarmingUp() || loop.getNanoTime() - degradedEndNanos < 0;
    }

    private void handleTick() {
        long nowNanos = loop.getNanoTime();
        long cpuNanos = loop.getCpuNanos();
        if (lastTickNanos != null) {
            recordTick(Math.max(ReplicaTicks.TICK_NANOS, nowNanos - lastTickNanos), cpuNanos - lastCpuNanos);
        }
        lastCpuNanos = cpuNanos;
        lastTickNanos = nowNanos;
        // Cold code is slow too, and the end of the warm-up must end its effect.
        boolean isSlow = delayShare > SLOW_DELAY_SHARE && !host.isWarmingUp();
        if (isSlow) {
            if (!isDegraded()) {
                LOGGER.info("The event loop is late, so this node hands its leaderships to nodes that are not");
            }
            degradedEndNanos = nowNanos + DEGRADED_NANOS;
        }
        host.getChannel().setDegraded(isDegraded());
        if ((isSlow || host.isWarmingUp()) && !host.isFrozen() && nowNanos - nextHandoverNanos >= 0) {
            nextHandoverNanos = nowNanos + HANDOVER_PERIOD_NANOS;
            host.getReplicas().stream()
                    // No update waits for the controller, and its successor would be as busy and start without its
                    // measurements.
                    .filter(replica -> replica.getRangeId() != RangeDescriptor.SYSTEM_RANGE_ID)
                    .collect(Collectors.groupingBy(this::listTargets, LinkedHashMap::new, Collectors.toList()))
                    .forEach(DegradedNodeHandler::handOverLeaderships);
        }
    }

    private void recordTick(long periodNanos, long cpuNanos) {
        double weight = 1 - StrictMath.exp(-Math.min(periodNanos, MAX_SAMPLE_NANOS) / WINDOW_NANOS);
        long explainedNanos = Math.clamp(cpuNanos, ReplicaTicks.TICK_NANOS, periodNanos);
        delayShare += weight * (1 - (double) explainedNanos / periodNanos - delayShare);
    }

    private List<String> listTargets(Replica replica) {
        RaftChannel channel = host.getChannel();
        return replica.getLatestConfiguration().getVoters().stream()
                .map(Member::nodeId)
                .filter(nodeId -> !nodeId.equals(host.getEnvironment().nodeId()) && !channel.isDegraded(nodeId))
                .sorted()
                .toList();
    }

    /**
     * A group with one leader keeps one, the first of {@code targetNodeIds}. If its targets lead some of its ranges already, each range goes to the one
     * that leads the fewest. Only the first in-sync target starts a transfer.
     */
    private static void handOverLeaderships(List<String> targetNodeIds, List<Replica> group) {
        Map<String, Integer> leadershipCounts = new HashMap<>();
        group.stream()
                .map(Replica::getLeaderNodeId)
                .filter(nodeId -> nodeId != null && targetNodeIds.contains(nodeId))
                .forEach(nodeId -> leadershipCounts.merge(nodeId, 1, Integer::sum));
        for (Replica replica : group) {
            if (replica.isLeader() && !targetNodeIds.isEmpty()) {
                List<String> nodeIds = targetNodeIds.stream()
                        .sorted(Comparator.comparingInt(
                                nodeId -> leadershipCounts.getOrDefault(nodeId, Integer.MAX_VALUE)))
                        .toList();
                leadershipCounts.computeIfPresent(nodeIds.getFirst(), (_, count) -> count + 1);
                nodeIds.forEach(replica::transferLeadership);
            }
        }
    }
}
