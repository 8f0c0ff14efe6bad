package io.orthant.server.replica.group;

import io.orthant.raft.RaftMessage;
import io.orthant.server.replica.protocol.ReplicaMessages.Envelope;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Selects the Raft messages for one peer that are repeated on another lane while entries may fill the replication lane. A
 * heartbeat behind a large entry would arrive after the election timeout, and the new leader would lack that entry.
 */
public final class HeartbeatBypass {
    /** 20 Mbit/s, the slowest link for which the backlog is not underestimated. */
    public static final long LINK_NANOS_PER_BYTE = 400;

    /** A shorter delay is far below the election timeout. */
    private static final long MIN_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The transport queues at most 32 MiB and one more frame, of up to 64 MiB. */
    private static final long MAX_BACKLOG_NANOS = (96L << 20) * LINK_NANOS_PER_BYTE;

    private static final long FRAME_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final Map<Long, Envelope> envelopesByRangeId = new LinkedHashMap<>();
    private long backlogEndNanos;
    private long nextFrameNanos;

    HeartbeatBypass(long nowNanos) {
        backlogEndNanos = nowNanos;
        nextFrameNanos = nowNanos;
    }

    /**
     * Notes a frame of the replication lane, and returns the messages to repeat now, at most one per range.
     *
     * @param entryBytes the size of the entries in {@code envelopes}
     */
    List<Envelope> recordFrame(List<Envelope> envelopes, long entryBytes, long nowNanos) {
        long backlogNanos =
                Math.min(Math.max(0, backlogEndNanos - nowNanos) + entryBytes * LINK_NANOS_PER_BYTE, MAX_BACKLOG_NANOS);
        backlogEndNanos = nowNanos + backlogNanos;
        if (backlogNanos < MIN_BACKLOG_NANOS) {
            envelopesByRangeId.clear();
            return List.of();
        }
        envelopes.forEach(this::addCopy);
        if (nowNanos - nextFrameNanos < 0 || envelopesByRangeId.isEmpty()) {
            return List.of();
        }
        nextFrameNanos = nowNanos + FRAME_INTERVAL_NANOS;
        List<Envelope> copies = List.copyOf(envelopesByRangeId.values());
        envelopesByRangeId.clear();
        return copies;
    }

    boolean hasBacklog(long nowNanos) {
        return backlogEndNanos - nowNanos >= MIN_BACKLOG_NANOS;
    }

    private void addCopy(Envelope envelope) {
        RaftMessage copy = switch (envelope.message()) {
            // It follows index 0, so that the follower does not reject it for the entries that it overtakes.
            case RaftMessage.Append append
            when append.isHeartbeat() ->
                new RaftMessage.Append(
                        append.term(),
                        0,
                        0,
                        List.of(),
                        append.commitIndex(),
                        0,
                        append.retainIndex(),
                        append.round(),
                        true);
            case RaftMessage.AppendAccepted accepted -> accepted;
            default -> null;
        };
        if (copy != null) {
            envelopesByRangeId.put(
                    envelope.rangeId(),
                    new Envelope(envelope.rangeId(), envelope.senderId(), envelope.recipientId(), copy));
        }
    }
}
