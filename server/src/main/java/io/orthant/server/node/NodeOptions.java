package io.orthant.server.node;

import io.orthant.server.security.SecurityOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node. Addresses have the form {@code host:port}.
 *
 * @param anchorDirectory holds the proof that {@code dataDirectory} is current; null selects shared memory
 * @param advertisedHttpUrl the URL that clients use; null derives it from {@code httpListenAddress}
 * @param advertisedNodeAddress the address that other nodes use; null means {@code nodeListenAddress}
 * @param seedAddresses the node addresses of some members, through which a new node joins
 * @param zone the failure domain; empty if there is none
 * @param backupLocation the only directory or {@code s3://} URL that backups are written to and restored from; null disables both
 * @param rangeBytes the size above which a range splits; 0 selects one by the number of tags
 * @param isPlacementAutomatic false turns off automatic splits and balancing
 */
public record NodeOptions(
        String nodeId,
        Path dataDirectory,
        @Nullable Path anchorDirectory,
        String httpListenAddress,
        @Nullable String advertisedHttpUrl,
        String nodeListenAddress,
        @Nullable String advertisedNodeAddress,
        List<String> seedAddresses,
        String zone,
        SecurityOptions security,
        Duration slowQueryThreshold,
        @Nullable String backupLocation,
        long rangeBytes,
        boolean isPlacementAutomatic) {}
