package io.orthant.server.coordinator.write;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.NodeInfo;
import io.orthant.server.placement.Route;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the ranges of a large cluster into spans and names the relay of each.
 *
 * <p>A request of scattered pairs touches every range, and a message and its reply cost the sender about 100
 * microseconds. With relays, the entry node sends one message per span, and each relay serves its span for all entry
 * nodes, so their parts share frames. No node writes to more than about {@code 2 * sqrt(nodeCount)} relays.
 */
final class RelaySelector {
    /** Below this size a direct fan-out takes at most 3 ms, about what the extra hop would cost. */
    static final int DEFAULT_MINIMUM_NODE_COUNT = 32;

    /** A shorter span saves too few messages to pay for its hop. */
    private static final int MIN_RANGES_PER_SPAN = 8;

    /** The nodes that are tried for a span before the entry node coordinates it. */
    private static final int CANDIDATE_COUNT = 3;

    private final ClusterView view;
    private final PeerMonitor peers;
    private final int minimumNodeCount;

    RelaySelector(ClusterView view, PeerMonitor peers, int minimumNodeCount) {
        this.view = view;
        this.peers = peers;
        this.minimumNodeCount = minimumNodeCount;
    }

    /** Returns the first ID of each span, or null if a request for {@code interval} should not be relayed. */
    long @Nullable [] getSpanFirstIds(IdInterval interval) {
        int nodeCount = view.getNodes().size();
        if (nodeCount < minimumNodeCount || !interval.equals(IdInterval.ALL)) {
            return null;
        }
        List<Route> routes = view.getRoutes(interval);
        int spanCount = Math.min(getMaxSpanCount(nodeCount), Math.ceilDiv(routes.size(), MIN_RANGES_PER_SPAN));
        long[] firstIds = new long[spanCount];
        Arrays.setAll(
                firstIds,
                index -> routes.get(index * routes.size() / spanCount)
                        .getInterval()
                        .firstId());
        return firstIds;
    }

    /** Returns the first candidate of a span that seems alive, or null if there is none. */
    @Nullable
    String selectRelay(int spanIndex) {
        List<NodeInfo> nodes = view.getNodes();
        // The middle of each stride, because the first node is usually the controller and a read aggregator too.
        int firstIndex = (2 * spanIndex + 1) * nodes.size() / (2 * getMaxSpanCount(nodes.size()));
        for (int offset = 0; offset < CANDIDATE_COUNT; offset++) {
            NodeInfo node = nodes.get((firstIndex + offset) % nodes.size());
            if (node.state().isRunning()) {
                if (!peers.isSuspected(node.nodeId())) {
                    return node.nodeId();
                }
                peers.pingNode(node.nodeId());
            }
        }
        return null;
    }

    /** Twice the square root, because a relay works for every request and an entry node for only a few. */
    private static int getMaxSpanCount(int nodeCount) {
        return Math.min(nodeCount, (int) (2 * Math.sqrt(nodeCount)));
    }
}
