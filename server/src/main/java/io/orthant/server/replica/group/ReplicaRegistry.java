package io.orthant.server.replica.group;

import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** The replicas of a node, as the services that checkpoint, compare, create and delete them see them. */
public interface ReplicaRegistry extends LocalReplicas, Replica.Host {
    @Override
    Collection<Replica> getReplicas();

    @Override
    @Nullable
    Replica findReplica(long rangeId);

    /** {@code handler} receives the messages that arrive once the replicas have started. A service calls it in its constructor. */
    <M extends Record> void registerHandler(Class<M> messageType, Transport.Handler<M> handler);

    /** Runs {@code task} every {@code periodTicks} once the replicas have started. A service calls it in its constructor. */
    void repeatTask(int periodTicks, Runnable task);

    /** Returns whether an fsync of the log has been in progress for far longer than on a busy disk. */
    boolean isDiskStalled();

    /** Returns whether some replica has yet to load its tags, and so may turn out to be damaged. */
    boolean isLoading();

    /** See {@code ReplicaRecovery#setFrozen}. */
    boolean isFrozen();

    /** Moves the node and all its replicas to {@code incarnationId}; see {@code NodeStore#replaceIncarnation}. */
    void replaceIncarnation(long incarnationId, Runnable callback);

    Replica createReplica(int replicaId, RangeState state, long term, long storeId);

    /** Deletes the local replica of that range if {@code image} shows its removal, and has all that it has committed. */
    void removeIfObsolete(RangeImage image);

    void deleteRemovedReplica(Replica replica);

    /** Reports that a checkpoint of {@code replica} has finished. */
    void announceImage(Replica replica);
}
