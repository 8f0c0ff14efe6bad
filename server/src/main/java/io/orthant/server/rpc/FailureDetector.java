package io.orthant.server.rpc;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Transport;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells which nodes reads and writes should avoid. It probes only nodes that are late, so a healthy cluster pays nothing.
 *
 * <p>A node is <em>suspected</em> after a late probe, a broken connection or a lost hedge, and until two probes in a row
 * are on time. That is only a preference: a suspected node is still asked when a majority needs it. A node is
 * <em>down</em> when it has been silent for so long that queries should fail instead of waiting.
 */
public final class FailureDetector {
    /** Above the round trip of a loaded VM network (p50 1.6 ms); the maximum leaves time to hedge within 100 ms. */
    private static final long MIN_TIMEOUT_NANOS = MILLISECONDS.toNanos(6);

    private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(32);

    private static final long MIN_PROBE_GAP_NANOS = MILLISECONDS.toNanos(25);

    private static final long MAX_PROBE_GAP_NANOS = MILLISECONDS.toNanos(500);

    /** A node that keeps replying is probed this rarely; its replies may still be late because its network is slow. */
    private static final long RESPONSIVE_PROBE_GAP_NANOS = MILLISECONDS.toNanos(250);

    /** About the cost of restarting a wide breakdown. */
    public static final long STOPPED_NANOS = MILLISECONDS.toNanos(250);

    private static final long DOWN_NANOS = MILLISECONDS.toNanos(1_500);

    /** How long a node that answers probes but loses a hedge is avoided; it doubles each time that this recurs at once. */
    private static final long MIN_PENALTY_NANOS = MILLISECONDS.toNanos(100);

    private static final long MAX_PENALTY_NANOS = MILLISECONDS.toNanos(6_400);

    private static final long RECURRENCE_NANOS = 3 * MIN_PENALTY_NANOS;

    private static final int RECOVERY_PROBE_COUNT = 2;
    private static final long NEVER = Long.MIN_VALUE;

    /** A probe; {@code sentNanos} is on the sender's clock. */
    public record Ping(long sentNanos) {}

    public record Pong(long sentNanos) {}

    /** From the best to the worst. */
    public enum Health {
        HEALTHY,
        /** Late, and likely to answer within milliseconds. */
        SUSPECTED,
        /** Disconnected, or silent for longer than a scheduling delay or a garbage collection. */
        STOPPED
    }

    /** Whether a node answers this one now, from the best to the worst. */
    public enum Reachability {
        REACHABLE,
        /** A probe is in flight. */
        UNKNOWN,
        UNREACHABLE
    }

    private static final class Peer {
        /** Observed times. */
        long unansweredSince = NEVER;

        long silentSince = NEVER;

        /** Times of the loop's clock. */
        long lastProbeNanos;

        long lastHeardNanos;
        long penaltyEndNanos;
        long penaltyNanos;
        long roundTripNanos;
        int missingProbeCount;
        boolean isDisconnected;
        boolean hasNewTimeout;
        boolean wasOnTime = true;

        Peer(long now) {
            lastProbeNanos = now - MAX_PROBE_GAP_NANOS;
            lastHeardNanos = lastProbeNanos;
            penaltyEndNanos = now;
        }
    }

    private final EventLoop loop;
    private final Transport transport;
    private final Ticker ticker;
    private final ConnectionKeeper connections;
    private final Counter suspicionCounter;
    private final Map<String, Peer> peers = new HashMap<>();
    private long timeoutNanos = MIN_TIMEOUT_NANOS;

    public FailureDetector(Environment environment, Transport transport) {
        this.loop = environment.loop();
        this.transport = transport;
        ticker = new Ticker(loop);
        connections = new ConnectionKeeper(environment, this);
        suspicionCounter = environment.metrics().counter("orthant.read.suspicions");
    }

    public void start() {
        transport.addDisconnectListener(this::recordDisconnect);
        transport.register(
                Ping.class,
                (sender, ping) -> transport.send(sender, Transport.Lane.INTERACTIVE, new Pong(ping.sentNanos())));
        transport.register(Pong.class, this::handlePong);
        connections.start();
    }

    public ConnectionKeeper getConnections() {
        return connections;
    }

    /** Silence is measured only while this ticker has a poller. */
    public Ticker getTicker() {
        return ticker;
    }

    public boolean isSuspected(String nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer == null) {
            return false;
        }
        if (peer.missingProbeCount == 0 && hasLasted(peer.unansweredSince, timeoutNanos)) {
            markSuspected(peer);
            peer.hasNewTimeout = true;
        }
        if (peer.missingProbeCount == 0) {
            return false;
        }
        // Probing on use lets a node recover without any timer for it.
        sendProbe(nodeId, peer, MIN_PROBE_GAP_NANOS);
        return true;
    }

    public Health getHealth(String nodeId) {
        if (!isSuspected(nodeId)) {
            return Health.HEALTHY;
        }
        return isStopped(nodeId) ? Health.STOPPED : Health.SUSPECTED;
    }

    /** Returns whether work that only this node can finish should restart elsewhere. */
    public boolean isStopped(String nodeId) {
        return isSilent(nodeId, STOPPED_NANOS);
    }

    public boolean isDown(String nodeId) {
        return isSilent(nodeId, DOWN_NANOS);
    }

    /** Returns whether the node is disconnected or its latest probe took longer than {@code limitNanos}. */
    public boolean isProbeOverdue(String nodeId, long limitNanos) {
        Peer peer = peers.get(nodeId);
        if (peer == null
                || !(peer.isDisconnected
                        || peer.roundTripNanos > limitNanos
                        || hasLasted(peer.unansweredSince, limitNanos))) {
            return false;
        }
        sendProbe(nodeId, peer, MIN_PROBE_GAP_NANOS);
        return true;
    }

    /** Returns that of the node's last answered probe, or 0. */
    public long getRoundTripNanos(String nodeId) {
        Peer peer = peers.get(nodeId);
        return peer == null ? 0 : peer.roundTripNanos;
    }

    /** Probes the node unless it has sent a message recently. */
    public Reachability probeReachability(String nodeId) {
        Peer peer = getPeer(nodeId);
        if (!peer.isDisconnected && loop.getNanoTime() - peer.lastHeardNanos < RESPONSIVE_PROBE_GAP_NANOS) {
            return Reachability.REACHABLE;
        }
        sendProbe(nodeId, peer, MIN_PROBE_GAP_NANOS);
        return isStopped(nodeId) ? Reachability.UNREACHABLE : Reachability.UNKNOWN;
    }

    /** Opens the connection to the node, or keeps it open. The reply may wait for a handshake, so it is not timed. */
    void sendKeepalive(String nodeId, Transport.Lane lane) {
        transport.send(nodeId, lane, new Ping(NEVER));
    }

    /** Asks for a sign of life at once, whereas probes back off while a node is silent. */
    public void pingDownNode(String nodeId) {
        sendKeepalive(nodeId, Transport.Lane.INTERACTIVE);
    }

    /** Probes a node that is later than its peers. */
    public void probeLateNode(String nodeId, long requestAgeNanos) {
        sendProbe(nodeId, getPeer(nodeId), getProbeGapNanos(requestAgeNanos));
    }

    /** Probes a node that has an old request, which may just be expensive. */
    public void probeBusyNode(String nodeId, long requestAgeNanos) {
        Peer peer = getPeer(nodeId);
        boolean isResponsive = loop.getNanoTime() - peer.lastHeardNanos < MIN_PROBE_GAP_NANOS;
        sendProbe(
                nodeId,
                peer,
                Math.max(getProbeGapNanos(requestAgeNanos), isResponsive ? RESPONSIVE_PROBE_GAP_NANOS : 0));
    }

    /** A stalled delegate has hundreds of callers, whose probes at a fixed rate would keep it stalled. */
    private static long getProbeGapNanos(long requestAgeNanos) {
        return Math.clamp(requestAgeNanos / 2, MIN_PROBE_GAP_NANOS, MAX_PROBE_GAP_NANOS);
    }

    /** Records that a hedge, though sent much later, finished before this node did. */
    public void recordLostHedge(String nodeId) {
        Peer peer = getPeer(nodeId);
        markSuspected(peer);
        long now = loop.getNanoTime();
        long sincePenaltyNanos = now - peer.penaltyEndNanos;
        if (sincePenaltyNanos >= 0) {
            boolean hasRecurred = sincePenaltyNanos < RECURRENCE_NANOS;
            peer.penaltyNanos =
                    Math.clamp(hasRecurred ? 2 * peer.penaltyNanos : 0, MIN_PENALTY_NANOS, MAX_PENALTY_NANOS);
            peer.penaltyEndNanos = now + peer.penaltyNanos;
        }
    }

    /** Returns whether the node has recently lost hedges in a row, which a scheduling delay does not explain. */
    public boolean isPersistentlySlow(String nodeId) {
        Peer peer = peers.get(nodeId);
        return peer != null
                && peer.penaltyNanos > MIN_PENALTY_NANOS
                && loop.getNanoTime() - peer.penaltyEndNanos < RECURRENCE_NANOS;
    }

    public void recordDisconnect(String nodeId) {
        Peer peer = getPeer(nodeId);
        markSuspected(peer);
        peer.isDisconnected = true;
    }

    public void recordMessage(String nodeId) {
        Peer peer = getPeer(nodeId);
        peer.lastHeardNanos = loop.getNanoTime();
        peer.silentSince = NEVER;
        peer.isDisconnected = false;
    }

    private void handlePong(String sender, Pong pong) {
        recordMessage(sender);
        if (pong.sentNanos() == NEVER) {
            return;
        }
        Peer peer = getPeer(sender);
        long roundTripNanos = peer.lastHeardNanos - pong.sentNanos();
        peer.roundTripNanos = roundTripNanos;
        boolean isOnTime = roundTripNanos <= timeoutNanos;
        if (peer.hasNewTimeout && roundTripNanos < 2 * MAX_TIMEOUT_NANOS) {
            // A false suspicion. With these factors the timeout settles where 1 probe in 12 is late.
            timeoutNanos = Math.min(MAX_TIMEOUT_NANOS, timeoutNanos + timeoutNanos / 5);
        } else if (isOnTime) {
            timeoutNanos = Math.max(MIN_TIMEOUT_NANOS, timeoutNanos - timeoutNanos / 64);
        }
        peer.hasNewTimeout = false;
        peer.unansweredSince = NEVER;
        if (!isOnTime && pong.sentNanos() != peer.lastProbeNanos && roundTripNanos < STOPPED_NANOS) {
            // After a pause the later probes are answered next; behind a slow network they are equally late.
            return;
        }
        boolean isIsolatedDelay = peer.wasOnTime && roundTripNanos < STOPPED_NANOS;
        peer.wasOnTime = isOnTime;
        boolean isPenalized = peer.lastHeardNanos - peer.penaltyEndNanos < 0;
        if (isIsolatedDelay && !isPenalized) {
            // A garbage collection or a scheduling delay is over once the node answers.
            peer.missingProbeCount = 0;
        } else if (peer.missingProbeCount > 0) {
            boolean isRecovering = isOnTime && !isPenalized;
            peer.missingProbeCount = isRecovering ? peer.missingProbeCount - 1 : RECOVERY_PROBE_COUNT;
        }
    }

    private void sendProbe(String nodeId, Peer peer, long gapNanos) {
        long now = loop.getNanoTime();
        long unansweredNanos = peer.unansweredSince == NEVER ? 0 : ticker.getObservedNanos() - peer.unansweredSince;
        // In an overload every peer is late, and probes at a fixed rate would take half of the CPU time.
        long latenessNanos = Math.min(MAX_PROBE_GAP_NANOS, Math.max(peer.roundTripNanos, unansweredNanos) / 2);
        if (now - peer.lastProbeNanos < Math.max(gapNanos, latenessNanos)) {
            return;
        }
        peer.lastProbeNanos = now;
        if (peer.unansweredSince == NEVER) {
            peer.unansweredSince = ticker.getObservedNanos();
        }
        if (peer.silentSince == NEVER) {
            peer.silentSince = ticker.getObservedNanos();
        }
        transport.send(nodeId, Transport.Lane.INTERACTIVE, new Ping(now));
    }

    private void markSuspected(Peer peer) {
        if (peer.missingProbeCount == 0) {
            suspicionCounter.increment();
        }
        peer.missingProbeCount = RECOVERY_PROBE_COUNT;
    }

    /** Returns whether the node is disconnected, or has sent nothing for {@code durationNanos} after a probe. */
    public boolean isSilent(String nodeId, long durationNanos) {
        Peer peer = peers.get(nodeId);
        return peer != null && (peer.isDisconnected || hasLasted(peer.silentSince, durationNanos));
    }

    private boolean hasLasted(long since, long durationNanos) {
        return since != NEVER && ticker.getObservedNanos() - since > durationNanos;
    }

    private Peer getPeer(String nodeId) {
        Peer peer = peers.get(nodeId);
        if (peer == null) {
            peer = new Peer(loop.getNanoTime());
            peers.put(nodeId, peer);
        }
        return peer;
    }
}
