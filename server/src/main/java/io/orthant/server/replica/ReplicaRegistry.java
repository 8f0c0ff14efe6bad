package io.orthant.server.replica;

import io.orthant.raft.StateLoss;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The replicas of a node, as the services that checkpoint, compare, create and delete them see them. */
interface ReplicaRegistry extends LocalReplicas, Replica.Host {
    @Override
    Collection<Replica> getReplicas();

    @Override
    @Nullable
    Replica findReplica(long rangeId);

    Replica createReplica(int replicaId, RangeState state, long term, StateLoss stateLoss);

    /** Deletes the local replica of that range if {@code image} shows its removal, and has all that it has committed. */
    void removeIfObsolete(RangeImage image);

    /** @param descriptor shows the removal */
    void deleteRemovedReplica(Replica replica, RangeDescriptor descriptor, boolean quarantinesFiles);

    /** Reports that a checkpoint of {@code replica} has finished. */
    void announceImage(Replica replica);
}
