package io.orthant.server.replica;

import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.raft.Configuration;
import io.orthant.raft.Identity;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.LocalReplicas;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Shows the simulator's checks what a replica has logged but not yet applied. */
public final class ReplicaLogs {
    private ReplicaLogs() {}

    /** Returns the configuration that decides the replica's quorums, which may be uncommitted. */
    public static Configuration getLatestConfiguration(LocalReplica replica) {
        return ((Replica) replica).getRaft().getLog().getLatestConfiguration();
    }

    public static int getReplicaId(LocalReplica replica) {
        return ((Replica) replica).getRaft().getReplicaId();
    }

    public static Identity getIdentity(LocalReplica replica) {
        return ((Replica) replica).getRaft().getIdentity();
    }

    public static Identity getNodeIdentity(LocalReplicas replicas) {
        return ((ReplicaHost) replicas).getStore().getIdentity();
    }

    public static boolean hasTombstone(LocalReplicas replicas, long rangeId, int replicaId) {
        return ((ReplicaHost) replicas).getStore().isRemoved(rangeId, replicaId);
    }

    public static boolean hasDiverged(LocalReplica replica) {
        return ((Replica) replica).getRaft().hasDiverged();
    }

    public static long getLastIndex(LocalReplica replica) {
        return ((Replica) replica).getRaft().getLog().getLastIndex();
    }

    public static long getLastTerm(LocalReplica replica) {
        return ((Replica) replica).getRaft().getLog().getTerm(getLastIndex(replica));
    }

    /** A replica applies an entry that the two others have fsynced without waiting for its own fsync. */
    public static boolean hasStoredAppliedEntries(LocalReplica replica) {
        return ((Replica) replica).getRaft().getDurableIndex()
                >= replica.getView().appliedIndex();
    }

    /** Returns whether the replica stands for a right half whose split its node has missed. It blocks no snapshot of a range inside it. */
    public static boolean isPreSplit(LocalReplica replica) {
        return ((Replica) replica).isPreSplit();
    }

    /** Returns the base file and the delta files of the replica's latest image. */
    public static List<String> listSegmentNames(LocalReplica replica) {
        return ((Replica) replica)
                .getPersistence().getFiles().stream().map(SegmentFile::getName).toList();
    }

    /** Keeps a worker busy with the state of {@code replica} while {@code isBlocked}, so that committed entries stay unapplied. */
    public static void blockApplier(LocalReplica replica, BooleanSupplier isBlocked) {
        if (isBlocked.getAsBoolean()) {
            ((Replica) replica).getApplier().runOnWorker(_ -> {}, () -> blockApplier(replica, isBlocked));
        }
    }

    /** Returns whether the replica has another store ID than its latest configuration names. */
    public static boolean hasNewStore(LocalReplica replica) {
        RaftNode raft = ((Replica) replica).getRaft();
        return !getLatestConfiguration(replica).findMember(raft.getReplicaId()).hasSettledStore(raft.getIdentity());
    }

    public static boolean isLoading(LocalReplica replica) {
        return ((Replica) replica).getApplier().isLoading();
    }
}
