package io.orthant.server.coordinator.write.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.OptionalField;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import io.orthant.server.trace.StageTimes;
import io.orthant.server.transport.Transport.Lane;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of the write path. */
public final class WriteMessages {
    public static final List<Class<? extends Record>> TYPES = List.of(
            WriteFrame.class,
            WriteReplies.class,
            LeaderProbe.class,
            LeaderProbeReply.class,
            PermitRequest.class,
            PermitReply.class,
            PermitProgress.class,
            PermitRelease.class);

    private WriteMessages() {}

    /**
     * The parts that one coordinator has for one node.
     *
     * @param streamId random for each sender boot, receiver and lane; {@code frameNumber} counts the frames of a stream
     * @param sentNanos on the sender's clock; no proposal is awaited for longer than {@code timeoutNanos} from then
     * @param lateAttemptIds attempts of earlier frames; the receiver sends a {@link LostReply} for each that it is not working on
     * @param replyLane null for {@link Lane#REPLICATION}
     */
    public record WriteFrame(
            long streamId,
            long frameNumber,
            long sentNanos,
            long timeoutNanos,
            List<Proposal> proposals,
            List<Long> lateAttemptIds,
            @OptionalField(1) @Nullable Lane replyLane) {
        public Lane getReplyLane() {
            return replyLane == null ? Lane.REPLICATION : replyLane;
        }
    }

    /**
     * One attempt to apply a part.
     *
     * @param relay null if the receiver should lead the range; otherwise the receiver coordinates the part itself
     */
    public record Proposal(
            long attemptId, Write write, @Nullable Relay relay) {}

    /**
     * @param hopCount the number of relays that the part has reached, the receiver included
     * @param expectedNanos see {@link Grant}
     */
    public record Relay(int hopCount, long timeoutNanos, long expectedNanos) {}

    /** @param times those of the last reply, for which the others have waited */
    public record WriteReplies(
            List<Reply> replies, @Nullable StageTimes times) {}

    /** The answer to a {@link Proposal}. */
    public sealed interface Reply {
        long attemptId();
    }

    /** @param reports after {@code NOT_LEADER} or {@code WRONG_RANGE}, the sender's replicas in the part's interval */
    public record ReplicaReply(
            long attemptId, Outcome outcome, long count, List<byte[]> payloads, List<ReplicaReport> reports)
            implements Reply {}

    public record RelayReply(long attemptId, WriteResult result) implements Reply {}

    /** The attempt or its reply was lost, so it may have applied. */
    public record LostReply(long attemptId) implements Reply {}

    /** Asks the arbiter to admit an update that affects {@code intervals}. {@code permitId} is random. */
    public record PermitRequest(
            long permitId, List<IdInterval> intervals, long cost, long timeoutNanos, boolean isStream) {}

    /**
     * @param grant null for a refusal
     * @param isFull whether the arbiter would most likely refuse another update of the same ranges now
     * @param silentRelayIds the usual relays that do not answer the arbiter
     */
    public record PermitReply(
            long permitId,
            @Nullable Grant grant,
            boolean isFull,
            @OptionalField(1) @Nullable List<String> silentRelayIds) {}

    /**
     * The admission of an update.
     *
     * @param lateNanos the time after which the update reports the ranges that it still waits for
     * @param expectedNanos the latency that recent updates suggest; a node is not late before it
     */
    public record Grant(long lateNanos, long expectedNanos) {}

    /** Names the ranges that a late update still waits for. */
    public record PermitProgress(long permitId, List<IdInterval> intervals) {}

    public record PermitRelease(long permitId, Completion completion) {}

    /** What the latency of an update says about the load. */
    public enum Completion {
        /** Each part was acknowledged at its first attempt. */
        SUCCESS,
        /** A part has waited until the deadline. */
        TIMEOUT,
        /** The update has met a fault or a refusal, so its latency says nothing. */
        OTHER
    }

    /** Asks for reports of the replicas that overlap {@code intervals}. */
    public record LeaderProbe(List<IdInterval> intervals) {}

    public record LeaderProbeReply(List<ReplicaReport> reports) {}

    /** What a replica on the sending node knows of its range. */
    public record ReplicaReport(
            RangeDescriptor descriptor, long term, @Nullable String leaderNodeId, boolean isRecovering) {}
}
