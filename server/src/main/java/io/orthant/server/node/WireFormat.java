package io.orthant.server.node;

import io.orthant.server.backup.BackupMessages;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.write.protocol.WriteMessages;
import io.orthant.server.placement.cluster.PlacementMessages;
import io.orthant.server.recovery.RecoveryMessages;
import io.orthant.server.replica.protocol.ReplicaMessages;
import io.orthant.server.security.SecurityMessages;
import java.util.List;
import java.util.stream.Stream;

/** The messages between nodes. */
public final class WireFormat {
    /** Nodes connect only to nodes of the same version. Raise it for a change that {@link RecordCodec#createExtensible} does not allow. */
    public static final int VERSION = 5;

    public static final RecordCodec CODEC = RecordCodec.createExtensible(Stream.of(
                    ReplicaMessages.TYPES,
                    PlacementMessages.TYPES,
                    ReadMessages.TYPES,
                    WriteMessages.TYPES,
                    BackupMessages.TYPES,
                    SecurityMessages.TYPES,
                    RecoveryMessages.TYPES)
            .<Class<? extends Record>>flatMap(List::stream)
            .toList());

    private WireFormat() {}
}
