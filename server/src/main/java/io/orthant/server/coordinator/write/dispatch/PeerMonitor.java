package io.orthant.server.coordinator.write.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.write.protocol.WriteMessages.LeaderProbe;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tracks the nodes that should get no part until they have sent something. Only the event loop may call it. */
final class PeerMonitor {
    /** Many round trips, and longer than a young collection; a false suspicion costs one duplicate. */
    private static final long PING_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);

    /** An overloaded node still sends something within this time. */
    private static final long LOST_NANOS = MILLISECONDS.toNanos(600);

    private static final LeaderProbe PING = new LeaderProbe(List.of());

    private record Silence(long suspectedFromNanos, long nextPingNanos) {}

    private final EventLoop loop;
    private final Transport transport;
    private final Map<String, Silence> silentNodes = new HashMap<>();
    private final Map<String, Long> lastMessageNanosByNodeId = new HashMap<>();

    PeerMonitor(EventLoop loop, Transport transport) {
        this.loop = loop;
        this.transport = transport;
    }

    void recordMessage(String nodeId) {
        silentNodes.remove(nodeId);
        lastMessageNanosByNodeId.put(nodeId, loop.getNanoTime());
    }

    void suspectNode(String nodeId) {
        long now = loop.getNanoTime();
        Silence silence = silentNodes.get(nodeId);
        silentNodes.put(nodeId, new Silence(now - LOST_NANOS, silence == null ? now : silence.nextPingNanos()));
    }

    /**
     * Pings a node that owes a reply, unless it has sent something in the later half of {@code requestAgeNanos}. During an
     * election every entry node waits for the same relays, so pings at a fixed rate would overload them.
     */
    void pingLateNode(String nodeId, long requestAgeNanos) {
        Long lastMessageNanos = lastMessageNanosByNodeId.get(nodeId);
        if (lastMessageNanos == null
                || loop.getNanoTime() - lastMessageNanos >= Math.min(requestAgeNanos / 2, LOST_NANOS)) {
            pingNode(nodeId);
        }
    }

    /** Sends a ping, at most one per timeout. The node is suspected unless it sends something in time. */
    void pingNode(String nodeId) {
        long now = loop.getNanoTime();
        Silence silence = silentNodes.get(nodeId);
        if (silence == null || now - silence.nextPingNanos() >= 0) {
            long timeoutNanos = now + PING_TIMEOUT_NANOS;
            silentNodes.put(
                    nodeId, new Silence(silence == null ? timeoutNanos : silence.suspectedFromNanos(), timeoutNanos));
            transport.send(nodeId, Transport.Lane.INTERACTIVE, PING);
        }
    }

    /** Returns whether the node is disconnected, or has been suspected for long. */
    boolean isLost(String nodeId) {
        Silence silence = silentNodes.get(nodeId);
        return silence != null && loop.getNanoTime() - silence.suspectedFromNanos() >= LOST_NANOS;
    }

    boolean isSuspected(String nodeId) {
        Silence silence = silentNodes.get(nodeId);
        return silence != null && loop.getNanoTime() - silence.suspectedFromNanos() >= 0;
    }
}
