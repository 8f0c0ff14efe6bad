package io.orthant.server.placement.directory;

import io.orthant.raft.Member;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.placement.cluster.NodeState;
import io.orthant.server.placement.cluster.PlacementMessages.Cursor;
import io.orthant.server.placement.cluster.PlacementMessages.DirectoryDelta;
import io.orthant.server.placement.cluster.PlacementMessages.MemberRecord;
import io.orthant.server.placement.cluster.PlacementMessages.Metadata;
import io.orthant.server.placement.cluster.PlacementMessages.RouteRecord;
import io.orthant.server.placement.cluster.Route;
import io.orthant.server.replica.range.RangeDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The part of a node's directory in a recovery. Only the event loop may call the instance methods. */
public final class DirectoryRecovery {
    /**
     * @param nodes the members whose addresses are known
     * @param namedNodeIds these, and all other nodes in the metadata and the routes
     */
    public record DirectoryReport(NodeInfo self, List<NodeInfo> nodes, Set<String> namedNodeIds, Metadata metadata) {}

    /** Matches no disk, while 0 matches any that was listed. */
    private static final long NO_DISK_ID = -1;

    private final Directory directory;
    private final DirectoryStore store;

    public DirectoryRecovery(Directory directory, DirectoryStore store) {
        this.directory = directory;
        this.store = store;
    }

    public DirectoryReport createReport() {
        Set<String> nodeIds = new TreeSet<>(directory.getAdmittedNodeIds());
        directory.getNodes().forEach(node -> nodeIds.add(node.nodeId()));
        directory.getRoutes().getRoutesWithSystem().stream()
                .flatMap(route -> route.descriptor().configuration().members().stream())
                .map(Member::nodeId)
                .forEach(nodeIds::add);
        return new DirectoryReport(directory.getSelf(), directory.getNodes(), nodeIds, directory.getMetadata());
    }

    /** Replaces the stored cluster ID, members, routes and metadata, unless an earlier start has done so. Blocks, and must precede the start. */
    public void installCluster(
            long clusterId, List<NodeInfo> members, List<RangeDescriptor> ranges, Metadata metadata) {
        store.replaceCluster(
                clusterId,
                members.stream()
                        .filter(node -> node.nodeId().equals(directory.getSelf().nodeId()))
                        .findFirst()
                        .orElseThrow()
                        .diskId(),
                new DirectoryDelta(
                        Cursor.NONE,
                        members.stream()
                                .map(node -> new MemberRecord(node.withState(NodeState.UP), 1))
                                .toList(),
                        ranges.stream()
                                .map(descriptor -> new RouteRecord(new Route(descriptor, null), 0))
                                .toList(),
                        metadata));
    }

    public static boolean isRemoved(Metadata metadata, String nodeId) {
        return MetadataKeys.isRemovedValue(metadata.values().get(MetadataKeys.getNodeKey(nodeId)));
    }

    public static boolean isDraining(Metadata metadata, String nodeId) {
        return MetadataKeys.DRAINING.equals(metadata.values().get(MetadataKeys.getNodeKey(nodeId)));
    }

    public static List<Long> listPreviousClusterIds(Metadata metadata) {
        return MetadataKeys.parseClusterIds(metadata.values().get(MetadataKeys.PREVIOUS_CLUSTERS));
    }

    /** Returns the metadata of the new cluster. The cluster ID fences the disks of {@code excludedNodeIds}, so their removal names none. */
    public static Map<String, String> createValues(
            Metadata metadata, Set<String> nodeIds, Set<String> excludedNodeIds, Collection<Long> previousClusterIds) {
        Map<String, String> values = new TreeMap<>(metadata.values());
        Set<String> admittedNodeIds = new TreeSet<>(MetadataKeys.parseMemberIds(values.get(MetadataKeys.MEMBERS)));
        admittedNodeIds.addAll(nodeIds);
        values.put(MetadataKeys.MEMBERS, MetadataKeys.getMembersValue(admittedNodeIds));
        excludedNodeIds.forEach(
                nodeId -> values.put(MetadataKeys.getNodeKey(nodeId), MetadataKeys.getRemovedValue(NO_DISK_ID)));
        values.put(MetadataKeys.PREVIOUS_CLUSTERS, MetadataKeys.getClusterIdsValue(previousClusterIds));
        return values;
    }
}
