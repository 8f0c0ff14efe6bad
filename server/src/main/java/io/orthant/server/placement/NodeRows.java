package io.orthant.server.placement;

import io.orthant.raft.Member;
import io.orthant.server.placement.policy.ClusterModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * Arranges the nodes in about {@code sqrt(nodeCount)} rows of whole replica groups, so that the node which coordinates a row's
 * ranges exchanges messages with that row only. The groups are read from the routes. Rows are only a preference: nodes that
 * disagree on them send more messages, nothing else.
 */
public final class NodeRows {
    public static final int DEFAULT_MIN_SIZE = 12;

    private final List<List<String>> rows = new ArrayList<>();
    private final Map<String, Integer> rowIndexesByNodeId = new HashMap<>();

    public NodeRows(List<NodeInfo> nodes, List<Route> routes) {
        this(nodes, routes, DEFAULT_MIN_SIZE);
    }

    /** A cluster of fewer than twice {@code minRowSize} nodes is one row. */
    public NodeRows(List<NodeInfo> nodes, List<Route> routes, int minRowSize) {
        int rowCount = Math.max(1, Math.min((int) Math.sqrt(nodes.size()), nodes.size() / minRowSize));
        for (List<String> group : findGroups(nodes, routes)) {
            int middleIndex = rowIndexesByNodeId.size() + group.size() / 2;
            if (middleIndex * rowCount / nodes.size() >= rows.size()) {
                rows.add(new ArrayList<>());
            }
            rows.getLast().addAll(group);
            group.forEach(nodeId -> rowIndexesByNodeId.put(nodeId, rows.size() - 1));
        }
        rows.replaceAll(List::copyOf);
    }

    /** Returns the node IDs of each row, group after group, and each group sorted by zone. */
    public List<List<String>> getRows() {
        return rows;
    }

    /** Returns 0 for a node that is not a member. */
    public int getRowIndex(String nodeId) {
        return rowIndexesByNodeId.getOrDefault(nodeId, 0);
    }

    /** Returns the row of the majority of {@code voterNodeIds}, which must not be empty, or else of one of them. */
    public int findHomeIndex(List<String> voterNodeIds) {
        return voterNodeIds.stream().mapToInt(this::getRowIndex).sorted().toArray()[voterNodeIds.size() / 2];
    }

    /** Puts each node into the voter set in which it has the most ranges. */
    private static List<List<String>> findGroups(List<NodeInfo> nodes, List<Route> routes) {
        Map<List<String>, Integer> rangeCounts = new LinkedHashMap<>();
        for (Route route : routes) {
            List<Member> voters = route.descriptor().configuration().getVoters();
            rangeCounts.merge(voters.stream().map(Member::nodeId).sorted().toList(), 1, Integer::sum);
        }
        Map<String, NodeInfo> ungrouped = new TreeMap<>();
        nodes.forEach(node -> ungrouped.put(node.nodeId(), node));
        List<Map.Entry<List<String>, Integer>> voterSets = new ArrayList<>(rangeCounts.entrySet());
        voterSets.sort(Map.Entry.comparingByValue(Comparator.reverseOrder()));
        List<List<NodeInfo>> groups = new ArrayList<>();
        for (Map.Entry<List<String>, Integer> voterSet : voterSets) {
            groups.add(voterSet.getKey().stream()
                    .map(ungrouped::remove)
                    .filter(Objects::nonNull)
                    .toList());
        }
        groups.addAll(groupAcrossZones(List.copyOf(ungrouped.values())));
        return groups.stream()
                .filter(group -> !group.isEmpty())
                .map(group -> group.stream()
                        .sorted(Comparator.comparing(NodeInfo::zone))
                        .map(NodeInfo::nodeId)
                        .toList())
                .sorted(Comparator.comparing((List<String> group) -> Collections.min(group)))
                .toList();
    }

    private static List<List<NodeInfo>> groupAcrossZones(List<NodeInfo> nodes) {
        Map<String, Integer> countsByZone = new HashMap<>();
        Map<Integer, List<NodeInfo>> nodesByRank = new TreeMap<>();
        for (NodeInfo node : nodes) {
            int rank = countsByZone.merge(node.zone(), 1, Integer::sum);
            nodesByRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(node);
        }
        return nodesByRank.values().stream()
                .flatMap(List::stream)
                .gather(Gatherers.windowFixed(ClusterModel.MAX_REPLICAS))
                .toList();
    }
}
