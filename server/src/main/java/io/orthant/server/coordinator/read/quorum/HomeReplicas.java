package io.orthant.server.coordinator.read.quorum;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.runtime.EventLoop;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives each range one voter, its <em>home</em>, so that all nodes have about as many. Coordinators with the same routes compute the
 * same homes, so their counts share passes and stored sets. Leadership has no influence. See journal/evaluator-choice.md.
 */
final class HomeReplicas {
    /** Routes change rarely, and an outdated home costs only time. */
    private static final long CACHE_NANOS = MILLISECONDS.toNanos(500);

    private final EventLoop loop;
    private final ClusterView view;
    private final Map<Long, String> nodeIdsByRangeId = new HashMap<>();
    private long expiryNanos;

    HomeReplicas(EventLoop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
        expiryNanos = loop.getNanoTime();
    }

    /** Returns null if the range is new, or its home is no voter any more. */
    @Nullable
    String findNodeId(Route route) {
        String nodeId = nodeIdsByRangeId.get(route.getRangeId());
        for (Member member : route.descriptor().configuration().members()) {
            if (member.isVoter() && member.nodeId().equals(nodeId)) {
                return nodeId;
            }
        }
        return null;
    }

    void refreshIfExpired() {
        if (loop.getNanoTime() - expiryNanos < 0) {
            return;
        }
        expiryNanos = loop.getNanoTime() + CACHE_NANOS;
        nodeIdsByRangeId.clear();
        Map<String, Integer> rangeCounts = new HashMap<>();
        Comparator<String> order = Comparator.<String>comparingInt(nodeId -> rangeCounts.getOrDefault(nodeId, 0))
                .thenComparing(Comparator.naturalOrder());
        for (Route route : view.getRoutes(IdInterval.ALL)) {
            route.descriptor().configuration().getVoters().stream()
                    .map(Member::nodeId)
                    .min(order)
                    .ifPresent(nodeId -> {
                        nodeIdsByRangeId.put(route.getRangeId(), nodeId);
                        rangeCounts.merge(nodeId, 1, Integer::sum);
                    });
        }
    }
}
