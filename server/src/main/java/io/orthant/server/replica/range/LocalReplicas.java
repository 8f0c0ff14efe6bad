package io.orthant.server.replica.range;

import java.util.Collection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The replicas on this node. Only the event loop may call it. */
public interface LocalReplicas {
    /** Returns all replicas by ascending range ID; that of the system range, if any, is first. */
    Collection<? extends LocalReplica> getReplicas();

    @Nullable
    LocalReplica findReplica(long rangeId);

    /** Returns the replica whose applied bounds contain {@code userId}. */
    @Nullable
    LocalReplica findReplicaContaining(long userId);

    /** Returns whether the stored replicas are open and the check for a rolled-back disk has ended. */
    boolean isStarted();

    /** Returns whether, since the start, each replica has had a leader and nothing left to apply, or that wait has timed out, and the warm-up has ended. */
    boolean hasCaughtUp();

    NodeHealth getHealth();

    /** Creates the system range and the first data range, with this node as their only voter. */
    void foundCluster(Runnable onDurable);

    /** Deletes the local replica of that range if {@code descriptor}, a committed one, shows that it was removed, once a member confirms that. */
    void removeIfObsolete(RangeDescriptor descriptor);

    /** Adds a listener for a replica that was created, or whose descriptor, leader or metadata changed. */
    void addChangeListener(Consumer<LocalReplica> listener);
}
