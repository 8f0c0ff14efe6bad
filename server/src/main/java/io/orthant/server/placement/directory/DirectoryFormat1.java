package io.orthant.server.placement.directory;

import io.orthant.server.codec.Predecessor;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.Release;
import io.orthant.server.replica.store.Format3;
import java.util.List;

/** The records of {@link DirectoryStore} that have changed since releases 0.1.0 to 0.3.0, under their names of that time. */
final class DirectoryFormat1 {
    /** The disk ID of every converted node. Disk IDs are compared only within one node ID. */
    static final long DISK_ID = 1;

    static final RecordCodec DECODER = Format3.createDecoder(
                    List.of(DirectoryStore.Identity.class, DirectoryStore.StoredDirectory.class))
            .withPredecessors(List.of(Identity.class, NodeInfo.class));

    record Identity(long clusterId, String nodeId) implements Predecessor<DirectoryStore.Identity> {
        @Override
        public DirectoryStore.Identity upgrade() {
            return new DirectoryStore.Identity(clusterId, nodeId, DISK_ID);
        }
    }

    record NodeInfo(String nodeId, String address, String httpUrl, String zone, NodeState state)
            implements Predecessor<io.orthant.server.placement.cluster.NodeInfo> {
        @Override
        public io.orthant.server.placement.cluster.NodeInfo upgrade() {
            return new io.orthant.server.placement.cluster.NodeInfo(
                    nodeId, address, httpUrl, zone, state, DISK_ID, new Release("", 0));
        }
    }

    private DirectoryFormat1() {}
}
