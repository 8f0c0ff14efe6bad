package io.orthant.server.replica.snapshot;

import io.orthant.raft.Member;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.protocol.ReplicaMessages.CommittedHistory;
import io.orthant.server.replica.protocol.ReplicaMessages.RemovalQuery;
import io.orthant.server.replica.protocol.ReplicaMessages.ReplicaRemoved;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.transport.Transport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a removed replica only if its range has all entries that it has committed. Otherwise it may be the last
 * copy of acknowledged writes, after an unnoticed rollback, or the only source of a recovery.
 */
public final class RemovalChecker {
    private static final Logger LOGGER = LoggerFactory.getLogger(RemovalChecker.class);

    private final ReplicaRegistry host;

    public RemovalChecker(ReplicaRegistry host) {
        this.host = host;
        host.registerHandler(ReplicaRemoved.class, (_, removal) -> handleRemoval(removal));
        host.registerHandler(RemovalQuery.class, this::handleQuery);
    }

    /** Returns whether {@code history} certainly lacks an entry that {@code replica} has committed. */
    static boolean lacksCommittedEntries(CommittedHistory history, Replica replica) {
        return history.terms().lacksEntry(replica.getCommittedEntry(), history.lastEntry());
    }

    /** A route has no history, so this asks its members for one. The caller repeats the call. */
    public void handleRoute(RangeDescriptor descriptor) {
        Replica replica = findRemovedReplica(descriptor);
        if (replica == null) {
            return;
        }
        RemovalQuery query =
                new RemovalQuery(descriptor.getRangeId(), replica.getRaft().getReplicaId());
        for (Member member : descriptor.configuration().members()) {
            host.getTransport().send(member.nodeId(), Transport.Lane.REPLICATION, query);
        }
    }

    private void handleQuery(String senderNodeId, RemovalQuery query) {
        Replica replica = host.findReplica(query.rangeId());
        if (replica != null && replica.getDescriptor().configuration().hasRemoved(query.replicaId())) {
            host.getTransport().send(senderNodeId, Transport.Lane.REPLICATION, replica.createRemoval());
        }
    }

    public void handleRemoval(ReplicaRemoved removal) {
        Replica replica = findRemovedReplica(removal.descriptor());
        if (replica == null) {
            return;
        }
        CommittedHistory history = removal.history();
        RaftNode raft = replica.getRaft();
        if (!lacksCommittedEntries(history, replica)) {
            if (!PreSplitRetainer.retainRightHalf(host, replica, removal.descriptor(), history)) {
                return;
            }
            LOGGER.debug(
                    "Deleting the removed replica of range {}",
                    removal.descriptor().interval());
            host.deleteRemovedReplica(replica);
        } else if (!raft.hasDiverged()) {
            raft.handleDivergence();
            replica.scheduleFlush();
        }
    }

    private @Nullable Replica findRemovedReplica(RangeDescriptor descriptor) {
        Replica replica = host.findReplica(descriptor.getRangeId());
        return replica != null
                        && descriptor
                                .configuration()
                                .hasRemoved(replica.getRaft().getReplicaId())
                        && !replica.hasUnfinishedSplit()
                ? replica
                : null;
    }
}
