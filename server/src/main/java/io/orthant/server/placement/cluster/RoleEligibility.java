package io.orthant.server.placement.cluster;

import io.orthant.server.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tells which nodes may take their usual role in a cell. One that was down first has to reconnect, catch up and compile its
 * code, and every request of its cell would wait for that. Only the event loop may call it.
 */
public final class RoleEligibility {
    /** Above the 5 to 10 s for which a returning node of two cores is busy (journal/zone-loss.md). */
    private static final long RETURN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final EventLoop loop;
    private final ClusterView view;
    private final Map<String, Long> lastDownNanosByNodeId = new HashMap<>();

    private List<NodeInfo> nodes = List.of();
    private long lastCallNanos;

    public RoleEligibility(EventLoop loop, ClusterView view) {
        this.loop = loop;
        this.view = view;
    }

    /** Returns whether the node is running, and was not down during a recent call. */
    public boolean isEligible(String nodeId) {
        if (!nodes.equals(view.getNodes())) {
            nodes.stream()
                    .filter(known -> !known.state().isRunning())
                    .forEach(known -> lastDownNanosByNodeId.put(known.nodeId(), lastCallNanos));
        }
        nodes = view.getNodes();
        lastCallNanos = loop.getNanoTime();
        NodeInfo node = view.findNode(nodeId);
        if (node == null || !node.state().isRunning()) {
            return false;
        }
        Long lastDownNanos = lastDownNanosByNodeId.get(nodeId);
        return lastDownNanos == null || loop.getNanoTime() - lastDownNanos >= RETURN_DELAY_NANOS;
    }
}
