package io.orthant.server.coordinator.write;

import io.orthant.server.coordinator.write.WriteMessages.CursorReply;
import io.orthant.server.coordinator.write.WriteMessages.CursorRequest;
import io.orthant.server.replica.Cursors;
import io.orthant.server.replica.Cursors.Cursor;
import io.orthant.server.replica.LocalReplica;
import io.orthant.server.replica.LocalReplicas;
import io.orthant.server.replica.Operation;
import io.orthant.server.replica.Outcome;
import io.orthant.server.replica.ReadView;
import io.orthant.server.replica.ReconciliationKeys;
import io.orthant.server.replica.Write;
import io.orthant.server.transport.Transport;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Compares and sets cursors on the leader of the first range. The comparison is exact, because the leader has applied all entries of
 * earlier terms and has one proposal per cursor in flight. Only the event loop may call it.
 */
final class CursorService {
    /** About 8 MB for Kafka partitions, and 20 MB at most. */
    static final int MAX_CURSOR_COUNT = 20_000;

    private static final String PRODUCER_ID = Write.NODE_PRODUCER_PREFIX + "cursors";

    /** Leaves room for a year of 30,000 proposals per second in one term. */
    private static final int TERM_SHIFT = 40;

    /** An accepted loss raises the term far above this, where its shift would overflow. The applied index then takes its role. */
    private static final long MIN_LARGE_TERM = 1L << 22;

    private static final int INDEX_SHIFT = 24;

    /** Changes nothing. Its commit proves that this node still leads, and so that the returned cursor is current. */
    private static final Operation READ_BARRIER = Cursors.createUpdate("", Cursor.ABSENT);

    private final Transport transport;
    private final LocalReplicas replicas;
    private final Set<String> busyProducerIds = new HashSet<>();

    /** The proposals of new cursors whose outcome is unknown. They count against the limit. */
    private int pendingCreationCount;

    private long lastSequence;

    CursorService(Transport transport, LocalReplicas replicas) {
        this.transport = transport;
        this.replicas = replicas;
    }

    void start() {
        transport.register(CursorRequest.class, this::handleRequest);
    }

    private void handleRequest(String senderNodeId, CursorRequest request) {
        LocalReplica replica = replicas.findReplicaContaining(0);
        // The origin's link to the leader may be cut. A forwarded request is not forwarded again.
        if (replica != null && senderNodeId.equals(request.originNodeId()) && !replica.isLeader()) {
            String leaderNodeId = replica.getLeaderNodeId();
            if (leaderNodeId != null && !leaderNodeId.equals(senderNodeId)) {
                transport.send(leaderNodeId, Transport.Lane.INTERACTIVE, request);
            }
        }
        ReadView view = replica == null ? null : replica.getView();
        if (replica == null || view == null || view.leaderTerm() == 0 || !busyProducerIds.add(request.producerId())) {
            sendReply(senderNodeId, request, replica, null, false);
            return;
        }
        Cursor stored = Cursors.readCursor(view.metadata(), request.producerId());
        boolean isSuccessor = request.proposal().sequence() == stored.sequence() + 1;
        boolean isNew = isSuccessor && stored.sequence() == 0;
        boolean exceedsLimit =
                isNew && Cursors.countCursors(view.metadata()) + pendingCreationCount >= MAX_CURSOR_COUNT;
        int creationCount = isNew && !exceedsLimit ? 1 : 0;
        pendingCreationCount += creationCount;
        Operation operation = isSuccessor && !exceedsLimit
                ? Cursors.createUpdate(request.producerId(), request.proposal())
                : READ_BARRIER;
        lastSequence = Math.max(lastSequence, computeSequenceFloor(view)) + 1;
        replica.proposeWrite(
                new Write(view.descriptor().interval(), PRODUCER_ID, lastSequence, operation), (outcome, _) -> {
                    busyProducerIds.remove(request.producerId());
                    pendingCreationCount -= creationCount;
                    Cursor result = outcome == Outcome.DONE
                            ? Cursors.readCursor(replica.getView().metadata(), request.producerId())
                            : null;
                    sendReply(senderNodeId, request, replica, result, exceedsLimit);
                });
    }

    /** Exceeds the sequences of all earlier leaders. */
    private static long computeSequenceFloor(ReadView view) {
        return view.leaderTerm() < MIN_LARGE_TERM
                ? view.leaderTerm() << TERM_SHIFT
                : (MIN_LARGE_TERM << TERM_SHIFT) + (view.appliedIndex() << INDEX_SHIFT);
    }

    private void sendReply(
            String nodeId,
            CursorRequest request,
            @Nullable LocalReplica replica,
            @Nullable Cursor cursor,
            boolean exceedsLimit) {
        String leaderNodeId = replica == null ? null : replica.getLeaderNodeId();
        Long recoveryEpoch = replica == null || cursor == null
                ? null
                : ReconciliationKeys.readOperationId(replica.getView().metadata());
        transport.send(
                nodeId,
                Transport.Lane.INTERACTIVE,
                new CursorReply(
                        request.requestId(),
                        cursor,
                        exceedsLimit,
                        leaderNodeId,
                        request.originNodeId(),
                        recoveryEpoch));
    }
}
