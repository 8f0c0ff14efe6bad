package io.orthant.server.simulated;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.ViewLease;
import java.util.Objects;

/** Reads the tags of a simulated replica between two events. */
public final class ReplicaData {
    private ReplicaData() {}

    /** Returns the newest version, which is valid until the simulation continues. */
    public static RangeVersion getData(LocalReplica replica) {
        try (ViewLease lease =
                Objects.requireNonNull(replica.tryLeaseView(), "the replica is closed or being edited")) {
            return lease.getView().data();
        }
    }
}
