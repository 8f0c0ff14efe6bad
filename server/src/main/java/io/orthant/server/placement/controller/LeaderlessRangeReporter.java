package io.orthant.server.placement.controller;

import io.orthant.server.placement.cluster.Route;
import io.orthant.server.placement.directory.Directory;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the ranges that stay without a leader although all their nodes are up. If no node has a replica, no node reports a cause. */
final class LeaderlessRangeReporter {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderlessRangeReporter.class);

    /** Far above an election, and above the recovery of a range whose nodes have just started. */
    private static final long REPORT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(30);

    private static final long REPORT_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Directory directory;
    private final NodeTracker nodes;
    private final RangeTracker ranges;
    private Map<Long, Long> startNanosByRangeId = Map.of();
    private long nextReportNanos;

    LeaderlessRangeReporter(Directory directory, NodeTracker nodes, RangeTracker ranges, long nowNanos) {
        this.directory = directory;
        this.nodes = nodes;
        this.ranges = ranges;
        nextReportNanos = nowNanos;
    }

    void checkRanges(long nowNanos) {
        Map<Long, Long> current = new HashMap<>();
        for (Route route : directory.getRoutes().getRoutesWithSystem()) {
            if (ranges.findCurrent(route) == null
                    && route.descriptor().configuration().members().stream()
                            .allMatch(member -> nodes.getCondition(member.nodeId()) == Condition.ACTIVE)) {
                current.put(route.getRangeId(), startNanosByRangeId.getOrDefault(route.getRangeId(), nowNanos));
            }
        }
        startNanosByRangeId = current;
        List<Long> rangeIds = current.entrySet().stream()
                .filter(entry -> nowNanos - entry.getValue() >= REPORT_DELAY_NANOS)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        if (!rangeIds.isEmpty() && nowNanos - nextReportNanos >= 0) {
            nextReportNanos = nowNanos + REPORT_PERIOD_NANOS;
            LOGGER.error(
                    "Ranges {} have no leader although all their nodes are up. If those nodes log no cause and reach each other,"
                            + " none of them has a replica left. Restore a backup then",
                    rangeIds);
        }
    }
}
