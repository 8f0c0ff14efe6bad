package io.orthant.server.replica;

import io.orthant.raft.Leader;
import io.orthant.raft.RaftLog;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the entries after the image that a member is fetching, without which it would need another snapshot. If they outgrow
 * their limit, a first transfer loses them. A repeated one keeps them and its range throttles large updates, so that the rebuild ends.
 * A member that is slower than the updates would do so forever, so only one of its transfers may within {@link #BACKOFF_NANOS}.
 */
final class LogHolds {
    private static final Logger LOGGER = LoggerFactory.getLogger(LogHolds.class);

    /** After the last request of its transfer, the member receives the entries. */
    private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** A member that has failed delays updates for at most this long. */
    private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(30);

    /** Updates up to this size are never throttled. */
    private static final int MAX_EXEMPT_BYTES = 4 << 10;

    /** Throttled updates fill the slack above the limit in this time. */
    private static final long SLACK_NANOS = TimeUnit.SECONDS.toNanos(60);

    private record ThrottlingTransfer(long transferId, long lastThrottledNanos) {}

    private record Recipient(long rangeId, int replicaId) {}

    private static final class Hold {
        final long transferId;
        final long imageIndex;
        final boolean isRepeated;
        long requestNanos;

        Hold(long transferId, long imageIndex, boolean isRepeated) {
            this.transferId = transferId;
            this.imageIndex = imageIndex;
            this.isRepeated = isRepeated;
        }
    }

    private final long limitBytes;
    private final Map<Recipient, Hold> holds = new LinkedHashMap<>();
    private final Map<Long, Long> heldIndexesByRangeId = new HashMap<>();
    private final Set<Long> throttledRangeIds = new HashSet<>();
    private final Map<Recipient, ThrottlingTransfer> throttlingTransfers = new HashMap<>();
    private final Map<Long, Long> nextAdmissionNanosByRangeId = new HashMap<>();

    LogHolds(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** @param imageIndex that of the last offer to the member */
    void recordChunkRequest(long rangeId, int replicaId, long transferId, long imageIndex, long nowNanos) {
        Hold current = holds.compute(
                new Recipient(rangeId, replicaId),
                (_, hold) -> hold != null && hold.transferId == transferId
                        ? hold
                        : new Hold(transferId, imageIndex, hold != null));
        current.requestNanos = nowNanos;
    }

    /** Returns the index through which the range's log may be trimmed. */
    long getTrimLimit(long rangeId) {
        return heldIndexesByRangeId.getOrDefault(rangeId, Long.MAX_VALUE);
    }

    /** Returns whether the range may propose the update now, and if so charges it to the throttled rate. */
    boolean tryAdmitUpdate(long rangeId, int updateBytes, long nowNanos) {
        if (!throttledRangeIds.contains(rangeId) || updateBytes <= MAX_EXEMPT_BYTES) {
            return true;
        }
        if (nowNanos - nextAdmissionNanosByRangeId.getOrDefault(rangeId, nowNanos) < 0) {
            return false;
        }
        nextAdmissionNanosByRangeId.put(rangeId, nowNanos + (long) (SLACK_NANOS * (2.0 * updateBytes / limitBytes)));
        return true;
    }

    void updateHolds(ReplicaRegistry host, long nowNanos) {
        heldIndexesByRangeId.clear();
        throttledRangeIds.clear();
        throttlingTransfers.values().removeIf(transfer -> nowNanos - transfer.lastThrottledNanos() > BACKOFF_NANOS);
        long heldBytes = 0;
        for (Recipient recipient : holds.keySet().toArray(Recipient[]::new)) {
            Hold hold = holds.get(recipient);
            Replica replica = host.findReplica(recipient.rangeId());
            Leader leader = replica == null ? null : replica.getRaft().getLeaderRole();
            if (hold == null
                    || replica == null
                    || leader == null
                    || nowNanos - hold.requestNanos > EXPIRY_NANOS
                    || leader.hasCommitted(
                            recipient.replicaId(), replica.getPersistence().getImageIndex())) {
                holds.remove(recipient);
                continue;
            }
            RaftLog log = replica.getRaft().getLog();
            // The base also passes the image as the member catches up.
            if (log.getBaseIndex() > Math.max(hold.imageIndex, replica.getRaft().getRetainIndex())) {
                continue;
            }
            long byteCount = log.getBytesBetween(hold.imageIndex, log.getLastIndex());
            boolean isOverLimit = heldBytes + byteCount > limitBytes;
            boolean isProgressing =
                    nowNanos - hold.requestNanos < SILENCE_NANOS || leader.isLive(recipient.replicaId());
            // The slack covers the throttled updates, and a pause of the member, such as the fsync of its first image.
            boolean isWithinSlack = heldBytes + byteCount <= limitBytes * 3 / 2;
            ThrottlingTransfer previous = throttlingTransfers.get(recipient);
            boolean mayThrottle = hold.isRepeated && (previous == null || previous.transferId() == hold.transferId);
            if (!isOverLimit || (mayThrottle && isWithinSlack)) {
                heldBytes += byteCount;
                heldIndexesByRangeId.merge(recipient.rangeId(), hold.imageIndex, Math::min);
                if (isOverLimit && isProgressing) {
                    throttledRangeIds.add(recipient.rangeId());
                    throttlingTransfers.put(recipient, new ThrottlingTransfer(hold.transferId, nowNanos));
                    if (previous == null) {
                        LOGGER.warn(
                                "Range {} throttles updates above {} bytes until its replica {} has caught up after a repeated snapshot",
                                replica.getDescriptor().interval(),
                                MAX_EXEMPT_BYTES,
                                recipient.replicaId());
                    }
                }
            }
        }
        nextAdmissionNanosByRangeId.keySet().retainAll(throttledRangeIds);
    }
}
