package io.orthant.server.coordinator.write.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.replica.range.Outcome;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.Write;
import io.orthant.server.trace.StageTimes;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of the write path. */
public final class WriteMessages {
    public static final List<Class<? extends Record>> TYPES =
            List.of(WriteFrame.class, WriteReplies.class, LeaderProbe.class, LeaderProbeReply.class);

    private WriteMessages() {}

    /**
     * The parts that one coordinator has for one node.
     *
     * @param streamId random for each sender boot, receiver and lane; {@code frameNumber} counts the frames of a stream
     */
    public record WriteFrame(long streamId, long frameNumber, List<Proposal> proposals) {}

    /**
     * One attempt to apply a part.
     *
     * @param relay null if the receiver should lead the range; otherwise the receiver coordinates the part itself
     */
    public record Proposal(
            long attemptId, Write write, @Nullable Relay relay) {}

    /** @param hopCount the number of relays that the part has reached, the receiver included */
    public record Relay(int hopCount, long timeoutNanos) {}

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

    /** Asks for reports of the replicas that overlap {@code intervals}. With no intervals it tests liveness. */
    public record LeaderProbe(List<IdInterval> intervals) {}

    public record LeaderProbeReply(List<ReplicaReport> reports) {}

    /** What a replica on the sending node knows of its range. */
    public record ReplicaReport(
            RangeDescriptor descriptor, long term, @Nullable String leaderNodeId, boolean isRecovering) {}
}
