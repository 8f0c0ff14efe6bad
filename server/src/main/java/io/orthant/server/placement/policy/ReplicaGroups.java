package io.orthant.server.placement.policy;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The sets of three nodes to which placement assigns ranges. They are stored nowhere: a controller derives them from the ranges'
 * voters, and keeps them until a node joins, drains or is declared dead. See journal/replica-groups.md.
 */
public final class ReplicaGroups {
    private record MemberKey(String nodeId, String zone) {}

    private List<MemberKey> memberKeys = List.of();
    private List<List<String>> nodeIdsByGroup = List.of();

    List<List<NodeModel>> updateGroups(
            List<NodeModel> members, List<RangeModel> ranges, Map<String, NodeModel> nodesById) {
        List<MemberKey> keys = members.stream()
                .map(node -> new MemberKey(node.facts.nodeId(), node.facts.zone()))
                .toList();
        if (!keys.equals(memberKeys)) {
            memberKeys = keys;
            nodeIdsByGroup = GroupFormation.formGroups(members, ranges).stream()
                    .map(group -> group.stream()
                            .map(node -> node.facts.nodeId())
                            .sorted()
                            .toList())
                    .toList();
        }
        return nodeIdsByGroup.stream()
                .map(nodeIds -> nodeIds.stream()
                        .map(nodeId -> Objects.requireNonNull(nodesById.get(nodeId)))
                        .toList())
                .toList();
    }
}
