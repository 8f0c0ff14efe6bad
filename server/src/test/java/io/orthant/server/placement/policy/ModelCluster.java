package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** A cluster in which every assignment takes effect at once, for testing the policies at any size. */
final class ModelCluster {
    static final class Range {
        final long rangeId;
        List<String> voters;
        String leader;
        long bytes;
        double writeRate;
        double evaluationCores = Double.NaN;
        Mobility mobility = Mobility.FREE;
        Set<String> laggingNodeIds = Set.of();

        Range(long rangeId, List<String> voters, long bytes) {
            this.rangeId = rangeId;
            this.voters = voters;
            this.leader = voters.getFirst();
            this.bytes = bytes;
        }
    }

    final Map<String, NodeFacts> nodes = new LinkedHashMap<>();
    final List<Range> ranges = new ArrayList<>();
    ReplicaGroups groups = new ReplicaGroups();
    int transferCount;
    int copiedReplicaCount;

    /** Adds nodes named n0, n1 and so on, to {@code zoneCount} zones in turn; 0 gives them no zone. */
    ModelCluster addNodes(int nodeCount, int zoneCount) {
        for (int i = 0; i < nodeCount; i++) {
            String nodeId = "n" + nodes.size();
            String zone = zoneCount == 0 ? "" : "z" + nodes.size() % zoneCount;
            nodes.put(nodeId, new NodeFacts(nodeId, zone, Condition.ACTIVE, true, true, 0, 0));
        }
        return this;
    }

    Range addRange(long bytes, String... voters) {
        Range range = new Range(ranges.size(), List.of(voters), bytes);
        ranges.add(range);
        return range;
    }

    /** Places ranges as a first load does: 16 at a time, each still empty. The last 10% take 60% of the writes. */
    ModelCluster loadRanges(int rangeCount, double totalWriteRate, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int i = 0; i < rangeCount; i++) {
            addRange((long) (45e6 * random.nextDouble(0.9, 1.1)), "n0", "n1", "n2").mobility = Mobility.UNPLACED;
            if (i % 16 == 15 || i == rangeCount - 1) {
                runUntilStable(FirstPlacementPolicy::planPlacements);
            }
        }
        for (Range range : ranges) {
            range.writeRate = totalWriteRate / rangeCount * (range.rangeId >= 0.9 * rangeCount ? 6 : 0.4 / 0.9);
        }
        transferCount = 0;
        copiedReplicaCount = 0;
        return this;
    }

    void setCondition(String nodeId, Condition condition) {
        nodes.put(nodeId, new NodeFacts(nodeId, getZone(nodeId), condition, true, true, 0, 0));
        for (Range range : ranges) {
            if (!isRunning(range.leader)) {
                range.leader = range.voters.stream()
                        .filter(this::isRunning)
                        .findFirst()
                        .orElse(range.leader);
            }
        }
    }

    String getZone(String nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId)).zone();
    }

    ClusterModel createModel() {
        List<RangeFacts> facts = new ArrayList<>();
        for (Range range : ranges) {
            boolean isEmpty = range.mobility == Mobility.UNPLACED;
            facts.add(new RangeFacts(
                    range.rangeId,
                    range.rangeId == ranges.size() - 1,
                    range.voters,
                    range.leader,
                    range.voters.stream()
                            .filter(nodeId -> isRunning(nodeId) && !range.laggingNodeIds.contains(nodeId))
                            .toList(),
                    range.mobility,
                    isEmpty ? 0 : range.bytes,
                    isEmpty ? range.bytes : 0,
                    range.writeRate,
                    range.evaluationCores));
        }
        return new ClusterModel(List.copyOf(nodes.values()), facts, groups);
    }

    static void planAll(ClusterModel model) {
        RepairPolicy.planRepairs(model);
        LeadershipPolicy.planTransfers(model);
        GroupBalancer.planMoves(model);
    }

    List<Assignment> runRound(Consumer<ClusterModel> policy) {
        ClusterModel model = createModel();
        policy.accept(model);
        for (Assignment assignment : model.getAssignments()) {
            Range range = ranges.get((int) assignment.rangeId());
            copiedReplicaCount += (int) assignment.voterNodeIds().stream()
                    .filter(nodeId -> !range.voters.contains(nodeId))
                    .count();
            transferCount += range.leader.equals(assignment.leaderNodeId()) ? 0 : 1;
            range.voters = assignment.voterNodeIds();
            range.leader = assignment.leaderNodeId();
            range.mobility = Mobility.FREE;
        }
        return model.getAssignments();
    }

    /** Returns the number of rounds that changed something. */
    int runUntilStable(Consumer<ClusterModel> policy) {
        for (int roundCount = 0; roundCount < 500; roundCount++) {
            if (runRound(policy).isEmpty()) {
                return roundCount;
            }
        }
        throw new AssertionError("the policy still changes assignments after 500 rounds");
    }

    /** Returns the bytes of the fullest active node, in multiples of the mean. */
    double getByteImbalance() {
        return getImbalance(range -> range.voters, range -> (double) range.bytes);
    }

    double getWriteImbalance() {
        return getImbalance(range -> range.voters, range -> range.writeRate);
    }

    /** Returns the mean number of nodes with which a node shares a range. */
    double getMeanPeerCount() {
        Set<String> pairs = new HashSet<>();
        for (Range range : ranges) {
            range.voters.forEach(first -> range.voters.stream()
                    .filter(second -> !second.equals(first))
                    .forEach(second -> pairs.add(first + " " + second)));
        }
        return (double) pairs.size() / nodes.size();
    }

    Map<Set<String>, Set<String>> getLeadersByVoters() {
        return ranges.stream()
                .collect(Collectors.groupingBy(
                        range -> Set.copyOf(range.voters),
                        Collectors.mapping(range -> range.leader, Collectors.toSet())));
    }

    private boolean isRunning(String nodeId) {
        Condition condition = Objects.requireNonNull(nodes.get(nodeId)).condition();
        return condition == Condition.ACTIVE || condition == Condition.DRAINING;
    }

    private double getImbalance(Function<Range, List<String>> owners, ToDoubleFunction<Range> weight) {
        Map<String, Double> loads = new HashMap<>();
        ranges.forEach(range ->
                owners.apply(range).forEach(nodeId -> loads.merge(nodeId, weight.applyAsDouble(range), Double::sum)));
        long activeCount = nodes.values().stream()
                .filter(node -> node.condition() == Condition.ACTIVE)
                .count();
        double total = loads.values().stream().mapToDouble(Double::doubleValue).sum();
        return Collections.max(loads.values()) * activeCount / total;
    }
}
