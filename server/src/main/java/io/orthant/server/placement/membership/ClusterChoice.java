package io.orthant.server.placement.membership;

import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.JoinReply;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.directory.MetadataKeys;
import io.orthant.server.runtime.EventLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which cluster an empty node may join. Any cluster that once had a node with this ID at this address invites it, but only
 * its seeds say which one the operator means.
 */
final class ClusterChoice {
    /** Covers a lost SYN and a TLS handshake, so that a running seed answers before any other node counts. */
    private static final long SEED_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final List<String> seedAddresses;

    /** 0 stands for a seed without a cluster. */
    private final Set<Long> seedClusterIds = new HashSet<>();

    private @Nullable Long firstRequestNanos;

    /** @param seedAddresses without this node's own */
    ClusterChoice(EventLoop loop, List<String> seedAddresses) {
        this.loop = loop;
        this.seedAddresses = seedAddresses;
    }

    void recordRequest(String address) {
        if (firstRequestNanos == null && seedAddresses.contains(address)) {
            firstRequestNanos = loop.getNanoTime();
        }
    }

    /** Records {@code reply}, and returns whether it comes from the cluster of this node's seeds. */
    boolean acceptReply(JoinReply reply) {
        if (seedAddresses.isEmpty() || seedAddresses.contains(reply.seedAddress())) {
            seedClusterIds.add(reply.clusterId());
            return true;
        }
        if (seedClusterIds.stream().anyMatch(clusterId -> clusterId != 0)) {
            return seedClusterIds.contains(reply.clusterId());
        }
        DirectoryDelta directory = reply.directory();
        if (directory == null) {
            return false;
        }
        Map<String, String> metadata =
                directory.metadata() == null ? Map.of() : directory.metadata().values();
        // A founder that is no seed invites the seeds, which wait for one another.
        if (!metadata.containsKey(MetadataKeys.FOUNDED) && !seedClusterIds.isEmpty()) {
            return true;
        }
        // The seeds are down, or have lost their disks too.
        Set<String> memberAddresses = directory.members().stream()
                .map(MemberRecord::node)
                .filter(node -> !MetadataKeys.isRemovedValue(metadata.get(MetadataKeys.getNodeKey(node.nodeId()))))
                .map(NodeInfo::address)
                .collect(Collectors.toSet());
        return memberAddresses.containsAll(seedAddresses)
                && firstRequestNanos != null
                && loop.getNanoTime() - firstRequestNanos > SEED_TIMEOUT_NANOS;
    }
}
