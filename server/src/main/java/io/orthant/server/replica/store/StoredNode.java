package io.orthant.server.replica.store;

import io.orthant.server.replica.range.LogRecords.NodeImage;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.wal.LogReader;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What a start finds in the data directory.
 *
 * @param nodeImage null on an empty disk
 * @param anchor of the image's incarnation; null if there is none
 */
public record StoredNode(
        LogReader.Content log,
        @Nullable NodeImage nodeImage,
        AnchorStore.@Nullable Position anchor,
        Collection<StoredReplica> replicas,
        boolean isLogQuarantined) {
    /** A quarantined log counts as one, since it no longer tells how many replicas it held. */
    public long countDamagedReplicas() {
        return isLogQuarantined
                ? 1
                : replicas.stream()
                        .filter(replica ->
                                replica.state == null || log.condition().isDamaged())
                        .count();
    }
}
