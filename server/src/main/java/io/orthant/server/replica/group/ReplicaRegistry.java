package io.orthant.server.replica.group;

import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The replicas of a node, as the services that checkpoint, compare, create and delete them see them. */
public interface ReplicaRegistry extends LocalReplicas, Replica.Host {
    @Override
    Collection<Replica> getReplicas();

    @Override
    @Nullable
    Replica findReplica(long rangeId);

    @Override
    boolean isWarmingUp();

    /** See {@code ReplicaRecovery#setFrozen}. */
    boolean isFrozen();

    Replica createReplica(int replicaId, RangeState state, long term, long storeId);

    /** Deletes the local replica of that range if {@code image} shows its removal, and has all that it has committed. */
    void removeIfObsolete(RangeImage image);

    void deleteRemovedReplica(Replica replica);

    /** Reports that a checkpoint of {@code replica} has finished. */
    void announceImage(Replica replica);
}
