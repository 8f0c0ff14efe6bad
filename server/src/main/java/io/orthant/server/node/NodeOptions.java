package io.orthant.server.node;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one node. Addresses have the form {@code host:port}.
 *
 * @param advertisedHttpUrl the URL that clients use; null derives it from {@code httpListenAddress}
 * @param advertisedNodeAddress the address that other nodes use; null means {@code nodeListenAddress}
 * @param seedAddresses the node addresses of some members, through which a new node joins
 * @param zone the failure domain; empty if there is none
 * @param tlsDirectory holds the cluster's CA certificate and this node's certificate and key; null disables TLS
 * @param tokenFile holds the API tokens; null disables authentication
 * @param backupDirectory the only directory that backups are written to and restored from; null disables both
 * @param acceptsDataLoss lets replicas whose disk may be rolled back take part without confirmation by their peers
 */
public record NodeOptions(
        String nodeId,
        Path dataDirectory,
        String httpListenAddress,
        @Nullable String advertisedHttpUrl,
        String nodeListenAddress,
        @Nullable String advertisedNodeAddress,
        List<String> seedAddresses,
        String zone,
        @Nullable Path tlsDirectory,
        @Nullable Path tokenFile,
        @Nullable Path backupDirectory,
        boolean acceptsDataLoss) {}
