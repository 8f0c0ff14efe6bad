package io.orthant.server.placement.policy;

import static io.orthant.server.placement.policy.ClusterModel.MAX_REPLICAS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Covers the nodes with groups of three that span as many zones, and overlap as evenly, as possible. Voter sets that already hold
 * data are preferred, so a change of members leaves the other groups as they are.
 */
final class GroupFormation {
    /**
     * From this size on each node is in three groups, so that counts can leave a slow node for six others. That was measured on 12
     * nodes, which must not regroup when two die. A smaller cluster overlaps only to use a remainder of one or two nodes fully. See
     * journal/compact-profile.md.
     */
    private static final int MIN_OVERLAP_NODE_COUNT = 10;

    /** A larger cluster has several cells, whose groups must stay apart. */
    private static final int MAX_OVERLAP_NODE_COUNT = 2 * NodeCells.DEFAULT_MIN_SIZE - 1;

    private final List<NodeModel> members;
    private final int groupSize;
    private final int maxZonePeers;
    private final int groupsPerNode;
    private final boolean spreadsPeers;
    private final Set<Set<NodeModel>> groups = new LinkedHashSet<>();
    private final Map<NodeModel, Integer> groupCounts = new HashMap<>();
    private final Map<String, Integer> vacanciesByZone = new HashMap<>();

    private GroupFormation(List<NodeModel> members) {
        this.members = members;
        int zoneCount = NodeModel.countZones(members);
        groupSize = Math.min(MAX_REPLICAS, members.size());
        maxZonePeers = Math.max(0, groupSize - zoneCount);
        // With exactly three zones, each holds a full copy, and no overlap can even out their nodes.
        boolean needsOverlap = members.size() % MAX_REPLICAS != 0
                && members.size() < MIN_OVERLAP_NODE_COUNT
                && zoneCount != MAX_REPLICAS;
        spreadsPeers = spreadsPeers(members.size());
        groupsPerNode = needsOverlap || spreadsPeers ? MAX_REPLICAS : 1;
        for (NodeModel node : members) {
            groupCounts.put(node, 0);
            vacanciesByZone.merge(node.getFailureDomain(), groupsPerNode, Integer::sum);
        }
    }

    /** Returns whether each of {@code nodeCount} nodes is in three groups with different peers. */
    static boolean spreadsPeers(int nodeCount) {
        return nodeCount >= MIN_OVERLAP_NODE_COUNT && nodeCount <= MAX_OVERLAP_NODE_COUNT;
    }

    static List<Set<NodeModel>> formGroups(List<NodeModel> members, List<RangeModel> ranges) {
        GroupFormation formed = new GroupFormation(members);
        List<Set<NodeModel>> voterSets = formed.listValidVoterSets(ranges);
        formed.coverMembers(new ArrayList<>(voterSets));

        // The greedy cover of overlapping groups depends on their order, so it may miss an equally good existing one.
        GroupFormation existing = new GroupFormation(members);
        voterSets.stream().limit(formed.groups.size()).forEach(existing::addGroup);
        boolean keepsExisting = existing.isComplete() && existing.getOverlap(members) <= formed.getOverlap(members);
        // A group that holds no range is unknown, and a different cover would move ranges after each election.
        boolean isSettled = formed.spreadsPeers
                && ranges.stream().allMatch(range -> members.containsAll(range.voters))
                && voterSets.size() <= formed.groups.size()
                && members.stream().allMatch(node -> existing.getGroupCount(node) > 0 && !formed.isUnderloaded(node));
        return List.copyOf(keepsExisting || isSettled ? existing.groups : formed.groups);
    }

    private boolean isUnderloaded(NodeModel node) {
        double zoneMeanBytes = members.stream()
                .filter(peer -> peer.facts.zone().equals(node.facts.zone()))
                .mapToDouble(peer -> peer.bytes)
                .average()
                .orElseThrow();
        return 3 * node.bytes < 2 * zoneMeanBytes;
    }

    /** Returns the voter sets that could be groups, the one with the most bytes first. */
    private List<Set<NodeModel>> listValidVoterSets(List<RangeModel> ranges) {
        Map<Set<NodeModel>, Double> bytesByVoters = new LinkedHashMap<>();
        for (RangeModel range : ranges) {
            if (range.voters.size() == groupSize
                    && range.voters.stream()
                            .allMatch(node -> groupCounts.containsKey(node)
                                    && node.countZonePeers(range.voters) <= maxZonePeers)) {
                bytesByVoters.merge(new LinkedHashSet<>(range.voters), range.bytes, Double::sum);
            }
        }
        return bytesByVoters.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void coverMembers(List<Set<NodeModel>> voterSets) {
        while (!isComplete()) {
            Set<NodeModel> created = createGroup();
            if (created.size() < groupSize) {
                return;
            }
            int maxOverlap = getOverlap(created);
            int maxRemainingCount = countRemainingGroups(created);
            Set<NodeModel> group = voterSets.stream()
                    .filter(voters ->
                            getOverlap(voters) <= maxOverlap && countRemainingGroups(voters) <= maxRemainingCount)
                    .findFirst()
                    .orElse(created);
            voterSets.remove(group);
            addGroup(group);
        }
    }

    /** Returns how many groups the cover needs at least after {@code group}. The nodes of one zone need separate groups. */
    private int countRemainingGroups(Set<NodeModel> group) {
        Map<String, Integer> vacancies = new HashMap<>(vacanciesByZone);
        group.forEach(node -> vacancies.merge(node.getFailureDomain(), -1, Integer::sum));
        IntSummaryStatistics statistics = vacancies.values().stream()
                .mapToInt(count -> Math.max(0, count))
                .summaryStatistics();
        return Math.max(
                Math.ceilDiv((int) statistics.getSum(), groupSize),
                Math.ceilDiv(statistics.getMax(), maxZonePeers + 1));
    }

    /** Returns too few nodes if no further group exists. */
    private Set<NodeModel> createGroup() {
        List<NodeModel> group = new ArrayList<>();
        Map<NodeModel, Integer> sharedRangeCounts = new HashMap<>();
        Comparator<NodeModel> preference = Comparator.comparingInt(this::getGroupCount)
                .thenComparingInt(node -> -vacanciesByZone.getOrDefault(node.getFailureDomain(), 0))
                .thenComparingLong(node -> spreadsPeers ? countSharedGroups(node, group) : 0)
                .thenComparingInt(node -> -sharedRangeCounts.getOrDefault(node, 0))
                .thenComparing(node -> !node.sharesCellWithAny(group));
        for (int index = 0; index < groupSize; index++) {
            members.stream()
                    .filter(node -> canJoin(node, group))
                    .min(preference)
                    .ifPresent(node -> {
                        group.add(node);
                        node.ranges.forEach(
                                range -> range.voters.forEach(peer -> sharedRangeCounts.merge(peer, 1, Integer::sum)));
                    });
        }
        return new LinkedHashSet<>(group);
    }

    private long countSharedGroups(NodeModel node, List<NodeModel> peers) {
        return groups.stream()
                .filter(group -> group.contains(node))
                .mapToLong(group -> peers.stream().filter(group::contains).count())
                .sum();
    }

    private boolean canJoin(NodeModel node, List<NodeModel> group) {
        if (group.contains(node) || node.countZonePeers(group) > maxZonePeers) {
            return false;
        }
        return group.size() < MAX_REPLICAS - 1
                ? groupSize == MAX_REPLICAS || groups.isEmpty()
                : !groups.contains(Set.of(group.getFirst(), group.getLast(), node));
    }

    private void addGroup(Set<NodeModel> group) {
        groups.add(group);
        for (NodeModel node : group) {
            groupCounts.merge(node, 1, Integer::sum);
            vacanciesByZone.merge(node.getFailureDomain(), -1, Integer::sum);
        }
    }

    private boolean isComplete() {
        return members.stream().allMatch(node -> getGroupCount(node) >= groupsPerNode);
    }

    private int getGroupCount(NodeModel node) {
        return groupCounts.getOrDefault(node, 0);
    }

    /** Sums squares, so that one node in three groups is worse than two nodes in two. */
    private int getOverlap(Collection<NodeModel> nodes) {
        return nodes.stream()
                .mapToInt(node -> getGroupCount(node) * getGroupCount(node))
                .sum();
    }
}
