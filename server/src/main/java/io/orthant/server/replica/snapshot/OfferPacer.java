package io.orthant.server.replica.snapshot;

import io.orthant.server.replica.group.HeartbeatBypass;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;

/**
 * Paces the offers of large images to one node, which share a connection with the chunks of its transfers. The ranges take
 * turns, so that one whose offer the node declines does not block the others.
 */
final class OfferPacer {
    /** Longer than the interval between the messages of a candidate, each of which makes its recipient ask for an offer. */
    private static final long TURN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** By range ID, when its offer was last due; in the order of their turns. */
    private final SequencedMap<Long, Long> dueNanosByRangeId = new LinkedHashMap<>();

    private long nextOfferNanos;
    private long offeredRangeId;

    OfferPacer(long nowNanos) {
        nextOfferNanos = nowNanos;
    }

    /** Returns whether the offer may be sent now. If not, the range waits for its turn as long as the caller repeats the call. */
    boolean tryAcquire(long rangeId, long byteCount, long nowNanos) {
        dueNanosByRangeId.values().removeIf(dueNanos -> nowNanos - dueNanos > TURN_TIMEOUT_NANOS);
        dueNanosByRangeId.put(rangeId, nowNanos);
        if (nowNanos - nextOfferNanos < 0 || dueNanosByRangeId.firstEntry().getKey() != rangeId) {
            return false;
        }
        dueNanosByRangeId.remove(rangeId);
        offeredRangeId = rangeId;
        nextOfferNanos = nowNanos + byteCount * HeartbeatBypass.LINK_NANOS_PER_BYTE;
        return true;
    }

    /** The node has begun to fetch the files of the range, so the offer has left the connection. */
    void recordTransfer(long rangeId, long nowNanos) {
        dueNanosByRangeId.remove(rangeId);
        if (rangeId == offeredRangeId) {
            nextOfferNanos = nowNanos;
        }
    }
}
