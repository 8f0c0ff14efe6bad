package io.orthant.server.replica;

import io.orthant.raft.Configuration;
import io.orthant.raft.StateLoss;
import java.util.function.BooleanSupplier;

/** Shows the simulator's checks what a replica has logged but not yet applied. */
public final class ReplicaLogs {
    private ReplicaLogs() {}

    /** Returns the configuration that decides the replica's quorums, which may be uncommitted. */
    public static Configuration getLatestConfiguration(LocalReplica replica) {
        return ((Replica) replica).getRaft().getLog().getLatestConfiguration();
    }

    /** Keeps a worker busy with the state of {@code replica} while {@code isBlocked}, so that committed entries stay unapplied. */
    public static void blockApplier(LocalReplica replica, BooleanSupplier isBlocked) {
        if (isBlocked.getAsBoolean()) {
            ((Replica) replica).getApplier().runOnWorker(_ -> {}, () -> blockApplier(replica, isBlocked));
        }
    }

    /** Returns the evidence from which the replica is recovering, or {@code NONE}. */
    public static StateLoss getStateLoss(LocalReplica replica) {
        return ((Replica) replica).getRaft().getStateLossAt(Long.MAX_VALUE);
    }
}
