package io.orthant.server.node;

import io.orthant.server.backup.BackupMessages;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.coordinator.read.ReadMessages;
import io.orthant.server.coordinator.write.WriteMessages;
import io.orthant.server.placement.PlacementMessages;
import io.orthant.server.replica.ReplicaMessages;
import io.orthant.server.security.SecurityMessages;
import java.util.List;
import java.util.stream.Stream;

/** The messages between nodes. */
public final class WireFormat {
    /** Nodes connect only to nodes of the same version. Any change to the schema of {@link #CODEC} must raise it. */
    public static final int VERSION = 4;

    public static final RecordCodec CODEC = new RecordCodec(Stream.of(
                    ReplicaMessages.TYPES,
                    PlacementMessages.TYPES,
                    ReadMessages.TYPES,
                    WriteMessages.TYPES,
                    BackupMessages.TYPES,
                    SecurityMessages.TYPES)
            .<Class<? extends Record>>flatMap(List::stream)
            .toList());

    private WireFormat() {}
}
