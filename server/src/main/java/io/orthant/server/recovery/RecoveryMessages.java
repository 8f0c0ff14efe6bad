package io.orthant.server.recovery;

import io.orthant.server.placement.directory.DirectoryRecovery.DirectoryReport;
import io.orthant.server.replica.recovery.ReplicaRecovery.StoreReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of a recovery. An {@code attemptId} is random, and becomes the new cluster ID if the attempt commits. */
public final class RecoveryMessages {
    public static final List<Class<? extends Record>> TYPES =
            List.of(ReportRequest.class, ReportReply.class, PrepareRequest.class, PrepareReply.class, Release.class);

    /** A frozen node handles only these messages, and those with which a node joins. */
    public interface RecoveryMessage {}

    public record ReportRequest(long attemptId, boolean freezes) implements RecoveryMessage {}

    /** {@code report} is null while the sender's replicas are loading or still change. */
    public record ReportReply(long attemptId, @Nullable NodeReport report) implements RecoveryMessage {}

    /**
     * @param freezeId random for each uninterrupted freeze; 0 if the node is not frozen for this attempt
     * @param preparedClusterIds the new and the previous IDs of an uncommitted plan that the node has stored
     */
    public record NodeReport(
            long freezeId, List<Long> preparedClusterIds, DirectoryReport directory, StoreReport store) {}

    public record PrepareRequest(long freezeId, RecoveryPlan plan) implements RecoveryMessage {}

    /** A node that has stored the plan repeats this until it learns the outcome. */
    public record PrepareReply(long attemptId, boolean isStored) implements RecoveryMessage {}

    /** The attempt has ended, and never commits. */
    public record Release(long attemptId) implements RecoveryMessage {}

    private RecoveryMessages() {}
}
