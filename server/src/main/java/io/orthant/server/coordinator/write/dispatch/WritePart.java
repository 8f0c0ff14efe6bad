package io.orthant.server.coordinator.write.dispatch;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.coordinator.write.protocol.WriteBudget;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.range.Write;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.transport.Transport.Lane;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The share of a request between two range bounds. An open part is in one of five states: in flight ({@link #attempt} is
 * set), waiting for a leader, waiting for its retry timer, being cut on a worker, or deferred until the other parts have ended.
 */
final class WritePart {

    /** One transmission of a part. */
    record Attempt(long id, WritePart part, String nodeId, boolean isRelayed, long sentNanos) {
        boolean isCurrent() {
            return equals(part.attempt) && part.isOpen();
        }

        /** A relay's frames share the connection of its pings, which halves the connections of a large cluster. */
        Lane getLane() {
            if (part.byteCount > WriteBudget.BULK_BYTES) {
                return Lane.BULK;
            }
            return isRelayed && part.usesCellRelay ? Lane.INTERACTIVE : Lane.REPLICATION;
        }
    }

    final WriteRequest request;
    final IdInterval interval;
    final Operation operation;
    private final int byteCount;

    /** Whether the relay of the leader's cell should coordinate this part. */
    boolean usesCellRelay;

    /** The attempt whose reply decides the next step. Earlier ones may still be acknowledged. */
    @Nullable
    Attempt attempt;

    /** False once a follower has failed to relay this part, which must not loop between the two nodes. */
    boolean allowsFollowerRelay = true;

    /** The cell's relay that has found no leader. A second one tries too, since the first may be cut off. */
    @Nullable
    String failedRelayNodeId;

    /** Whether the part was refused for its size on a nearly full disk. The range still takes small updates. */
    boolean lacksDiskSpace;

    /** Whether an attempt was lost or misrouted, as opposed to refused because of the load. */
    boolean hasMetFault;

    /** When to ask whether the latest attempt was lost. */
    long inquiryNanos;

    /** When the frame with the latest attempt was sent. */
    long flushNanos;

    /** What this part holds of the {@link CutBudget}. */
    int chargedBytes;

    int unansweredAttemptCount;
    int retryCount;
    int probeRoundCount;

    /** Whether an attempt of this part, or of a part that it was cut from, ended with an unknown outcome. */
    boolean hasUnknownOutcome;

    /** What to report if the deadline passes now, unless the part is waiting for a leader. */
    WriteResult.Cause cause = WriteResult.Cause.TIMEOUT;

    WritePart(WriteRequest request, IdInterval interval, Operation operation, boolean hasUnknownOutcome) {
        this.request = request;
        this.interval = interval;
        this.operation = operation;
        byteCount = WriteBudget.getByteCount(operation);
        this.hasUnknownOutcome = hasUnknownOutcome;
    }

    boolean isOpen() {
        return request.isOpen(this);
    }

    boolean mayApply() {
        return hasUnknownOutcome || unansweredAttemptCount > 0;
    }

    int getByteCount() {
        return byteCount;
    }

    Write toWrite() {
        return new Write(interval, request.producerId, request.sequence, operation);
    }

    /** Returns the operation of each piece that starts at one of {@code firstIds}, or null for an unaffected piece. */
    @Nullable
    Operation[] cutOperation(long[] firstIds) {
        @Nullable Operation[] pieces = new Operation[firstIds.length];
        byte[] bytes = operation.findBatch();
        if (bytes != null) {
            @Nullable UpdateBatch[] batches = UpdateBatch.wrap(bytes).partition(firstIds);
            for (int index = 0; index < pieces.length; index++) {
                UpdateBatch batch = batches[index];
                pieces[index] = batch == null ? null : operation.withBatch(batch.getBytes());
            }
        } else if (operation instanceof Operation.ChangeTags(TagStep.RegistryStep _)) {
            pieces[0] = operation;
        } else {
            Arrays.fill(pieces, operation);
        }
        for (int index = 0; index < pieces.length; index++) {
            Operation piece = pieces[index];
            pieces[index] = piece == null ? null : piece.clipTo(getPieceInterval(firstIds, index));
        }
        return pieces;
    }

    IdInterval getPieceInterval(long[] firstIds, int index) {
        return new IdInterval(
                firstIds[index], index + 1 < firstIds.length ? firstIds[index + 1] - 1 : interval.lastId());
    }
}
