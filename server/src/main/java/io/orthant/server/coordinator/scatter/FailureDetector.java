package io.orthant.server.coordinator.scatter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells which nodes requests should avoid. It probes only nodes that are late or unhealthy, so a healthy cluster pays
 * nothing. A peer's event loop answers the probe, so a node with busy workers stays healthy. Only the event loop may call it.
 */
public final class FailureDetector {
    /** {@code sentNanos} is in the sender's observed time. */
    public record Ping(long sentNanos) {}

    public record Pong(long sentNanos) {}

    public static final List<Class<? extends Record>> MESSAGE_TYPES = List.of(Ping.class, Pong.class);

    /** From the best to the worst. Each is only a preference: a node is still asked when a majority needs it. */
    public enum Health {
        HEALTHY,
        /** Its latest probe is or was late. */
        SUSPECTED,
        /** Silent for longer than a scheduling delay or a garbage collection. */
        STOPPED,
        /** Disconnected, or silent for so long that requests should fail instead of waiting. */
        DOWN
    }

    /** About the cost of restarting a wide breakdown. */
    public static final long STOPPED_NANOS = MILLISECONDS.toNanos(250);

    private static final long DOWN_NANOS = MILLISECONDS.toNanos(1_500);

    /** Above the round trip of a loaded network of small VMs, whose p99 is 13 ms. Also the shortest gap between probes. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(25);

    /** The timeout is this multiple of the usual round trip, so it grows when an overload delays all probes. */
    private static final int TIMEOUT_FACTOR = 4;

    private static final int ROUND_TRIP_SAMPLE_COUNT = 16;
    private static final long NEVER = Long.MIN_VALUE;

    private static final class Peer {
        /** The observed time of the first probe since the last message. */
        long silentSinceNanos = NEVER;

        long lastProbeNanos = NEVER;
        boolean wasLate;
        boolean isDisconnected;
    }

    private final EventLoop loop;
    private final Transport transport;
    private final Ticker ticker;
    private final Counter suspicionCounter;
    private final Map<String, Peer> peers = new HashMap<>();
    private long usualRoundTripNanos;

    FailureDetector(Environment environment, Transport transport, Ticker ticker) {
        this.loop = environment.loop();
        this.transport = transport;
        this.ticker = ticker;
        suspicionCounter = environment.metrics().counter("orthant.read.suspicions");
    }

    void start() {
        transport.register(
                Ping.class,
                (sender, ping) -> transport.send(sender, Transport.Lane.INTERACTIVE, new Pong(ping.sentNanos())));
        transport.register(Pong.class, this::handlePong);
        transport.addDisconnectListener(this::recordDisconnect);
    }

    /** Also probes an unhealthy node, which lets it recover without any timer. */
    public Health checkHealth(String nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer == null) {
            return Health.HEALTHY;
        }
        long silenceNanos = peer.silentSinceNanos == NEVER ? 0 : ticker.getObservedNanos() - peer.silentSinceNanos;
        if (silenceNanos > getTimeoutNanos()) {
            markLate(peer);
        }
        if (!peer.wasLate) {
            return Health.HEALTHY;
        }
        probeNode(nodeId, silenceNanos);
        if (peer.isDisconnected || silenceNanos > DOWN_NANOS) {
            return Health.DOWN;
        }
        return silenceNanos > STOPPED_NANOS ? Health.STOPPED : Health.SUSPECTED;
    }

    public boolean isSuspected(String nodeId) {
        return checkHealth(nodeId) != Health.HEALTHY;
    }

    public boolean isStopped(String nodeId) {
        return checkHealth(nodeId).compareTo(Health.STOPPED) >= 0;
    }

    public boolean isDown(String nodeId) {
        return checkHealth(nodeId) == Health.DOWN;
    }

    /**
     * Probes a node that has owed an answer for {@code ageNanos}. The gap between probes grows with that age, since a late
     * root has hundreds of callers, whose probes at a fixed rate would keep it late.
     */
    public void probeNode(String nodeId, long ageNanos) {
        Peer peer = getPeer(nodeId);
        long now = loop.getNanoTime();
        if (peer.lastProbeNanos != NEVER
                && now - peer.lastProbeNanos < Math.clamp(ageNanos / 2, MIN_TIMEOUT_NANOS, DOWN_NANOS / 3)) {
            return;
        }
        peer.lastProbeNanos = now;
        if (peer.silentSinceNanos == NEVER) {
            peer.silentSinceNanos = ticker.getObservedNanos();
        }
        // Observed time passes only while something polls.
        ticker.addPoller(() -> peer.silentSinceNanos != NEVER && loop.getNanoTime() - now < DOWN_NANOS / 3);
        if (!transport.send(nodeId, Transport.Lane.INTERACTIVE, new Ping(ticker.getObservedNanos()))) {
            recordDisconnect(nodeId);
        }
    }

    public void recordDisconnect(String nodeId) {
        Peer peer = getPeer(nodeId);
        markLate(peer);
        peer.isDisconnected = true;
    }

    /** Records a reply, which shows that the node can both receive and send. */
    public void recordReply(String nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer != null) {
            peer.silentSinceNanos = NEVER;
            peer.isDisconnected = false;
        }
    }

    private void handlePong(String sender, Pong pong) {
        recordReply(sender);
        Peer peer = getPeer(sender);
        long timeoutNanos = getTimeoutNanos();
        long roundTripNanos = ticker.getObservedNanos() - pong.sentNanos();
        if (roundTripNanos > timeoutNanos) {
            markLate(peer);
        } else if (roundTripNanos >= 0) {
            peer.wasLate = false;
            usualRoundTripNanos += (roundTripNanos - usualRoundTripNanos) / ROUND_TRIP_SAMPLE_COUNT;
        }
    }

    private long getTimeoutNanos() {
        return Math.clamp(TIMEOUT_FACTOR * usualRoundTripNanos, MIN_TIMEOUT_NANOS, STOPPED_NANOS);
    }

    private void markLate(Peer peer) {
        if (!peer.wasLate) {
            peer.wasLate = true;
            suspicionCounter.increment();
        }
    }

    private Peer getPeer(String nodeId) {
        return peers.computeIfAbsent(nodeId, _ -> new Peer());
    }
}
