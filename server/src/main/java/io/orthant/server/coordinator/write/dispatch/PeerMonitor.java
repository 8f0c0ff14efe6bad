package io.orthant.server.coordinator.write.dispatch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.rpc.FailureDetector;
import io.orthant.server.runtime.EventLoop;

/**
 * The write path's use of the {@link FailureDetector}. A node is <em>late</em> if it owes a reply, which costs only a ping. It is
 * <em>silent</em> if it is disconnected or has sent nothing since that ping, and only then is its work sent elsewhere. Only the
 * event loop may call it.
 */
public final class PeerMonitor {
    /** How often the owner of an unanswered request looks at its node. */
    public static final long CHECK_PERIOD_NANOS = MILLISECONDS.toNanos(30);

    /** An overloaded node still sends something within this time, which is shorter than an election. */
    public static final long LONG_SILENCE_NANOS = MILLISECONDS.toNanos(600);

    /** Many round trips, and longer than a young collection. A false suspicion costs one duplicate. */
    static final long SHORT_SILENCE_NANOS = MILLISECONDS.toNanos(85);

    /** The age of a request at which its node is pinged about once per {@link #SHORT_SILENCE_NANOS}. */
    static final long MIN_PING_AGE_NANOS = MILLISECONDS.toNanos(240);

    private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(200);

    private final EventLoop loop;
    private final FailureDetector detector;
    private long lastPingNanos;
    private boolean isTicking;

    public PeerMonitor(EventLoop loop, FailureDetector detector) {
        this.loop = loop;
        this.detector = detector;
    }

    public void recordMessage(String nodeId) {
        detector.recordMessage(nodeId);
    }

    public void recordDisconnect(String nodeId) {
        detector.recordDisconnect(nodeId);
    }

    /** Pings a node that owes a reply, the less often the older the request is. */
    public void pingNode(String nodeId, long requestAgeNanos) {
        detector.probeBusyNode(nodeId, Math.max(requestAgeNanos, MIN_PING_AGE_NANOS));
        lastPingNanos = loop.getNanoTime();
        if (!isTicking) {
            isTicking = true;
            detector.getTicker().addPoller(() -> {
                isTicking = loop.getNanoTime() - lastPingNanos < 2 * CHECK_PERIOD_NANOS;
                return isTicking;
            });
        }
    }

    public boolean isSilent(String nodeId, long durationNanos) {
        return detector.isSilent(nodeId, durationNanos);
    }

    /** Returns whether even a ping waits long at the node, so that all its ranges are late. */
    boolean isBacklogged(String nodeId) {
        return detector.isProbeOverdue(nodeId, BACKLOG_NANOS);
    }

    boolean isDisconnected(String nodeId) {
        return detector.isSilent(nodeId, Long.MAX_VALUE);
    }
}
