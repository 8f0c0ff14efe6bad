package io.orthant.server.placement.cluster;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.server.codec.OptionalField;
import io.orthant.server.placement.policy.SplitReason;
import io.orthant.server.replica.range.NodeHealth;
import io.orthant.server.transport.Transport.JoinMessage;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The messages of this package. Each is repeated until it has had its effect, so any of them may be lost. */
public final class PlacementMessages {
    public static final List<Class<? extends Record>> TYPES = List.of(
            JoinRequest.class,
            JoinReply.class,
            Invitation.class,
            DuplicateNodeNotice.class,
            NodeReport.class,
            DirectoryRequest.class,
            RouteRequest.class,
            DirectoryReply.class,
            ReportReply.class,
            MoveDirective.class,
            SplitDirective.class,
            FindSplitDirective.class,
            SurveyRequest.class,
            SurveyReply.class,
            LinkRequest.class,
            LinkReply.class,
            AdminRequest.class,
            AdminReply.class,
            MetadataRequest.class,
            MetadataReply.class,
            StoreMetadataRequest.class,
            StoreMetadataReply.class,
            RelayedMessage.class,
            SplitRefusal.class);

    private PlacementMessages() {}

    /** Asks for the cluster. {@code seedAddress} is the receiver's address as the sender spells it. */
    public record JoinRequest(NodeInfo node, String seedAddress) implements JoinMessage {}

    /**
     * @param clusterId 0 if the sender belongs to no cluster
     * @param isFounding the sender is checking its seeds before it founds a cluster
     * @param conflictingAddress where a running node already uses the requester's node ID
     */
    public record JoinReply(
            String seedAddress,
            long clusterId,
            boolean isFounding,
            @Nullable String conflictingAddress,
            @Nullable DirectoryDelta directory)
            implements JoinMessage {}

    /** Offers a seed to a node that may have lost its disk. A null {@code nodeId} addresses whichever node receives it. */
    public record Invitation(@Nullable String nodeId, String seedAddress) implements JoinMessage {}

    /**
     * Tells the process with {@code bootId} that an older one at {@code conflictingAddress} has its node ID.
     *
     * @param memberVersion of the sender's {@link MemberRecord} for that node ID
     */
    public record DuplicateNodeNotice(long bootId, String conflictingAddress, long memberVersion) {}

    /** A position in the changes of one process's directory; {@code bootId} 0 is no position. */
    public record Cursor(long bootId, long sequence) {
        public static final Cursor NONE = new Cursor(0, 0);
    }

    /** A member; of two records, the one with the higher {@code version} is newer. */
    public record MemberRecord(NodeInfo node, long version) {}

    /** A route; {@code term} orders the leaders of one generation. */
    public record RouteRecord(Route route, long term) {}

    /** The system range's state; {@code version} is its applied index. */
    public record Metadata(long version, Map<String, String> values) {}

    /** Directory entries. Merging is idempotent and commutative. Afterwards the receiver has reached {@code cursor}. */
    public record DirectoryDelta(
            Cursor cursor,
            List<MemberRecord> members,
            List<RouteRecord> routes,
            @Nullable Metadata metadata) {}

    public record RangeReport(RangeInfo range, boolean isWriteRateMeasured, boolean isEvaluationMeasured) {}

    /**
     * A node's heartbeat to the controller, with the ranges that it leads.
     *
     * @param bootId random for each start of the process
     * @param wasListed the sender knows that a controller has listed its disk
     * @param sendNanos the sender's monotonic clock
     */
    public record NodeReport(
            NodeInfo node,
            long bootId,
            boolean wasListed,
            NodeHealth health,
            List<RangeReport> ranges,
            DirectoryRequest request,
            long sendNanos)
            implements RelayableMessage {}

    /** With a null {@code cursor}, it asks only for the metadata. */
    public record DirectoryRequest(@Nullable Cursor cursor, long metadataVersion) {}

    /** The receiver answers only if it has a route in {@code interval} above {@code generation}. */
    public record RouteRequest(IdInterval interval, long generation) {}

    public record DirectoryReply(DirectoryDelta delta) {}

    /**
     * The controller's answer to a report.
     *
     * @param nodeCount sets the report period, also while the delta is withheld
     * @param confirmedNanos on the receiver's clock; its metadata then has every change that was acknowledged before that time
     * @param requestCursor that of the report, after which {@code delta} has all changes
     */
    public record ReportReply(
            DirectoryDelta delta,
            int nodeCount,
            @Nullable Long confirmedNanos,
            @OptionalField(1) @Nullable Cursor requestCursor) {}

    /**
     * Tells a leader which voters and leader its range should have. Like every directive, it holds only for the range's
     * given {@code generation}, so that a delayed one undoes nothing.
     *
     * @param newMembers the nodes whose addresses the leader may not know yet
     */
    public record MoveDirective(
            long rangeId,
            long generation,
            List<String> voterNodeIds,
            String leaderNodeId,
            List<MemberRecord> newMembers)
            implements RelayableMessage {}

    public record SplitDirective(long rangeId, long generation, long atId) implements RelayableMessage {}

    /** Tells the controller that a split exceeds the limit on producers. */
    public record SplitRefusal(long rangeId, long generation) {}

    /** Tells a leader to split its range at a point of its own choice, if there is a useful one. */
    public record FindSplitDirective(long rangeId, long generation, SplitReason reason) implements RelayableMessage {}

    /** Whose knowledge a request asks for. */
    public enum Scope {
        RECEIVER,

        /** Only the controller answers. */
        CONTROLLER,

        /** The receiver acts as a hub: it asks all members, and then answers. */
        ALL_MEMBERS
    }

    /** Asks for the ranges, as their leaders see them. */
    public record SurveyRequest(long surveyId, Scope scope) {}

    /** {@code reachedNodeIds} are the members that have answered a hub. */
    public record SurveyReply(long surveyId, List<RangeInfo> ranges, List<String> reachedNodeIds) {}

    /** Asks which of {@code peerNodeIds} the receiver can reach. */
    public record LinkRequest(long requestId, List<String> peerNodeIds) {}

    public record LinkReply(long requestId, List<String> reachedNodeIds) {}

    public record MetadataRequest(long roundId, long metadataVersion, Scope scope) {}

    /**
     * @param scope whose knowledge the reply includes
     * @param metadata null unless it is newer than the requester's
     */
    public record MetadataReply(
            long roundId, Scope scope, @Nullable Metadata metadata) {}

    public record StoreMetadataRequest(long roundId, Metadata metadata) {}

    /** The sender's disk has that metadata or newer. {@code memberNodeIds} reveals members that the requester lacks. */
    public record StoreMetadataReply(long roundId, List<String> memberNodeIds) {}

    public record AdminRequest(
            long requestId,
            AdminCommand command,
            long metadataVersion,
            @Nullable Long fencingToken) implements RelayableMessage {}

    /** Sent once the command has ended; {@code errorCode} is null if it succeeded, and it then has a new {@code fencingToken}. */
    public record AdminReply(
            long requestId,
            @Nullable ErrorCode errorCode,
            String detail,
            DirectoryDelta delta,
            @Nullable Long fencingToken)
            implements RelayableMessage {}

    public sealed interface RelayableMessage
            permits NodeReport, AdminRequest, AdminReply, MoveDirective, SplitDirective, FindSplitDirective {}

    /** A message between the controller and a node whose link to it is cut. One peer forwards it to {@code targetNodeId}. */
    public record RelayedMessage(String originNodeId, String targetNodeId, RelayableMessage message) {}
}
