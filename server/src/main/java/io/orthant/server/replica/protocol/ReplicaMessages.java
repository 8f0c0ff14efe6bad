package io.orthant.server.replica.protocol;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.RaftMessage;
import io.orthant.server.codec.OptionalField;
import io.orthant.server.replica.range.DiskLevel;
import io.orthant.server.replica.range.LogPosition;
import io.orthant.server.replica.range.LogRecords.DiskPosition;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.TermHistory;
import io.orthant.server.runtime.AnchorStore;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages between the replicas of different nodes. */
public final class ReplicaMessages {
    public static final List<Class<? extends Record>> TYPES = List.of(
            RaftFrame.class,
            ReplicaMissing.class,
            ReplicaRemoved.class,
            SnapshotOffer.class,
            ChunkRequest.class,
            ChunkResponse.class,
            StateDigestReport.class,
            LimitReport.class,
            TagClaimRequest.class,
            VoterReport.class,
            ReachabilityQuery.class,
            ReachabilityReply.class,
            StopNotice.class,
            StopAcknowledgement.class,
            AnchorOffer.class,
            AnchorGrant.class,
            AnchorDeposit.class,
            AnchorReceipt.class,
            AnchorRequest.class,
            AnchorReturn.class,
            RemovalQuery.class,
            ConversionReport.class);

    /**
     * The Raft messages of all ranges from one node to another. It is also the heartbeat of their quiescent replicas.
     *
     * @param wakeUpNumber changes when the recipient must activate those replicas; see {@code TickScheduler}
     * @param isDegraded the sender should not be handed a leadership
     */
    public record RaftFrame(
            WitnessReport witnessReport, int wakeUpNumber, boolean isDegraded, List<Envelope> envelopes) {
        public RaftFrame withEnvelopes(List<Envelope> newEnvelopes) {
            return new RaftFrame(witnessReport, wakeUpNumber, isDegraded, newEnvelopes);
        }
    }

    /**
     * See {@code WitnessTracker}.
     *
     * @param position the sender's own; null while its store ID is not durable
     * @param echo the position that the sender has stored of the recipient
     * @param replacedPosition the recipient's last echo, if that is of another run or store
     * @param requestsReply the sender has had no frame from the recipient since its start
     */
    public record WitnessReport(
            @Nullable DiskPosition position,
            @Nullable DiskPosition echo,
            @Nullable DiskPosition replacedPosition,
            boolean requestsReply) {}

    public record Envelope(long rangeId, int senderId, int recipientId, RaftMessage message) {}

    /** The sender has no such replica and needs a snapshot. */
    public record ReplicaMissing(long rangeId, int replicaId) {}

    /** {@code descriptor} is committed, and the recipient is not one of its members. */
    public record ReplicaRemoved(RangeDescriptor descriptor, CommittedHistory history) {}

    public record CommittedHistory(TermHistory terms, LogPosition lastEntry) {
        public static CommittedHistory ofImage(RangeImage image) {
            return new CommittedHistory(TermHistory.readFrom(image), new LogPosition(image.term(), image.index()));
        }
    }

    /** Asks a member for a {@link ReplicaRemoved}, because a route shows that the sender's replica was removed. */
    public record RemovalQuery(long rangeId, int replicaId) {}

    /** The recipient may fetch the files of {@code image}. */
    public record SnapshotOffer(int recipientId, long senderTerm, RangeImage image) {}

    public record ChunkRequest(long transferId, String fileName, long offset) {}

    /** {@code bytes} is null if the sender no longer has the file. */
    public record ChunkResponse(long transferId, String fileName, long offset, byte @Nullable [] bytes) {}

    /**
     * A replica that a majority contradicts is rebuilt, so each definition of the digest needs its own message type. Nodes skip
     * the types of other releases.
     */
    public record StateDigestReport(long rangeId, long index, int replicaId, long digest) {}

    /**
     * What the sender has space for. It is sent only near a limit or with several leaders, and once afterwards.
     *
     * @param producerUsagePercent 100 at the limit for new producers
     * @param freeTagBytes the heap that further tag names may take
     * @param freeTagRecoveryBytes the heap that the names of a restore may take
     * @param leaderCount the nodes that lead the sender's ranges, and share {@code freeTagBytes}
     * @param tagClaimantNodeId the leader that has asked for all of {@code freeTagBytes}; no other may create names
     */
    public record LimitReport(
            DiskLevel diskLevel,
            int producerUsagePercent,
            long freeTagBytes,
            long freeTagRecoveryBytes,
            int leaderCount,
            @Nullable String tagClaimantNodeId,
            boolean isTagClaimGranted) {}

    /** The sender leads a range with a write whose new tag names exceed its share. See {@code TagClaim}. */
    public record TagClaimRequest() {}

    /**
     * The sender has converted its segment files of release 0.1.0, and repeats this until it may rewrite its log.
     *
     * @param isCommitted set in the reply of a node whose replicas are open, so that release 0.1.0 no longer starts on it
     */
    public record ConversionReport(boolean isCommitted) {}

    /** The sender's ranges that have no leader because of voters that do not count. It is repeated each second. */
    public record VoterReport(List<BlockedRange> ranges) {}

    /**
     * @param interval empty for the system range
     * @param problems by node ID
     */
    public record BlockedRange(IdInterval interval, Map<String, VoterProblem> problems) {}

    public enum VoterProblem {
        SILENT,
        STALLED_DISK,
        NEW_INCARNATION,
        NEW_STORE,
        PENDING,
        DIVERGED
    }

    /** The sender gets no frames from {@code nodeId}. The recipient replies only if it does. */
    public record ReachabilityQuery(String nodeId) {}

    public record ReachabilityReply(String nodeId) {}

    /** The sender's process, which has {@code runId}, has begun an orderly stop. */
    public record StopNotice(long runId) {}

    /**
     * Shows that its sender ran after the stop began, which a frame does not, since it may have been delayed.
     *
     * @param runId that of the {@link StopNotice}
     */
    public record StopAcknowledgement(
            @OptionalField(1) @Nullable Long runId) {}

    /** The stopping sender asks the recipient to keep its anchor under the random {@code depositId}. See {@code AnchorHandover}. */
    public record AnchorOffer(long depositId) {}

    /** @param nonce valid for one {@link AnchorDeposit}; null if the sender refuses */
    public record AnchorGrant(long depositId, @Nullable Long nonce) {}

    /** The sender has deleted its anchor, which was at {@code position}. */
    public record AnchorDeposit(long depositId, long nonce, AnchorStore.Position position) {}

    public record AnchorReceipt(long depositId) {}

    /** The sender's process, which has {@code runId}, asks for a deposited anchor. */
    public record AnchorRequest(long depositId, long runId) {}

    /** @param position null if the sender has lost the anchor, or has returned it to a process with another {@code runId} */
    public record AnchorReturn(long runId, AnchorStore.@Nullable Position position) {}

    private ReplicaMessages() {}
}
