package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.NodeFacts.Condition;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves ranges that are on no group to one, and ranges between groups to even out the nodes' load. No move leaves the groups, and
 * each move between them lowers the {@link LoadPenalty} by a margin, so constant load cannot cause a cycle.
 */
public final class GroupBalancer {
    /** After a move, the targets must still hold this much less than the sources did, in multiples of the mean. */
    private static final double MIN_GAP = 0.1;

    /** A move copies a range, so it needs a source above one of these multiples of the mean, or a target below the last. */
    private static final double BYTE_OVERLOAD_FACTOR = 1.25;

    private static final double WORK_OVERLOAD_FACTOR = 1.35;
    private static final double BYTE_UNDERLOAD_FACTOR = 0.8;

    /** Regrouping prefers a group that needs one copy less to one that holds this fraction of the mean less. */
    private static final double COPY_PENALTY = 0.25;

    /** These bound the work of a round on the controller's event loop. */
    private static final int MAX_SOURCES = 48;

    private static final int CANDIDATES_PER_LOAD = 4;

    private GroupBalancer() {}

    public static void planMoves(ClusterModel model) {
        // Groups within the remaining zones would have to be undone when the zone returns.
        if (!model.isZoneLost) {
            regroupRanges(model);
            balanceGroups(model);
        }
    }

    private static void regroupRanges(ClusterModel model) {
        // A dead node may return or be replaced, so its two peers keep their ranges.
        boolean hasDeadNode = model.nodes.stream().anyMatch(node -> node.facts.condition() == Condition.DEAD);
        if (hasDeadNode && GroupFormation.spreadsPeers(model.getActiveNodeCount())) {
            // The targets of a repair are mostly peers already, so regrouping would double the copies to save few
            // frames.
            return;
        }
        int maxCopyCount = hasDeadNode ? 1 : ClusterModel.MAX_REPLICAS;
        Map<String, Double> meanBytesByZone = model.activeNodes.stream()
                .collect(Collectors.groupingBy(
                        node -> node.facts.zone(), Collectors.averagingDouble(node -> node.bytes)));
        List<List<NodeModel>> leastLoaded = findLeastLoadedGroups(model);
        for (RangeModel range : model.ranges) {
            if (range.isOnGroup() || !isMovable(model, range)) {
                continue;
            }
            Stream.concat(range.voters.stream().flatMap(node -> node.groups.stream()), leastLoaded.stream())
                    .filter(group ->
                            range.canMoveTo(group) && range.listReceivers(group).size() <= maxCopyCount)
                    .filter(group -> range.listReceivers(group).stream().allMatch(node -> {
                        double meanBytes =
                                Math.max(model.getMeanBytes(), meanBytesByZone.getOrDefault(node.facts.zone(), 0.0));
                        return node.bytes <= Math.max(meanBytes, BYTE_OVERLOAD_FACTOR * meanBytes - range.bytes);
                    }))
                    .min(Comparator.comparingDouble(group -> getRegroupingScore(model, range, group)))
                    .filter(group -> model.hasBalancingSlots(group, range))
                    .ifPresent(group -> model.assignGroup(range, group, Reason.REGROUP));
        }
    }

    /** Counts only the ranges that are on groups, since all others are about to move too. */
    private static double getRegroupingScore(ClusterModel model, RangeModel range, List<NodeModel> group) {
        double maxBytes = group.stream()
                .mapToDouble(node -> node.ranges.stream()
                        .filter(RangeModel::isOnGroup)
                        .mapToDouble(other -> other.bytes)
                        .sum())
                .max()
                .orElseThrow();
        return maxBytes / model.getMeanBytes()
                + COPY_PENALTY * range.listReceivers(group).size();
    }

    private static void balanceGroups(ClusterModel model) {
        List<NodeModel> sources = model.activeNodes.stream()
                .sorted(Comparator.comparingDouble(node -> -getOverload(model, node)))
                .limit(MAX_SOURCES)
                .toList();
        List<List<NodeModel>> candidates = findLeastLoadedGroups(model);
        for (NodeModel source : sources) {
            if (relieveNode(model, source, candidates)) {
                candidates = findLeastLoadedGroups(model);
            }
        }
    }

    /** Assigns the best move of one of the ranges of {@code source}, and returns whether there was one. */
    private static boolean relieveNode(ClusterModel model, NodeModel source, List<List<NodeModel>> candidates) {
        boolean isOverloaded = getOverload(model, source) > 1;
        List<List<NodeModel>> targets = candidates.stream()
                .filter(group -> !group.contains(source))
                .filter(group -> isOverloaded
                        || group.stream().anyMatch(node -> node.bytes < BYTE_UNDERLOAD_FACTOR * model.getMeanBytes()))
                .toList();
        RangeModel bestRange = null;
        List<NodeModel> bestGroup = List.of();
        double bestGain = 0;
        for (RangeModel range : source.ranges) {
            if (targets.isEmpty() || !isMovable(model, range)) {
                continue;
            }
            for (List<NodeModel> group : targets) {
                double gain = -LoadPenalty.getMoveChange(model, range, group, MIN_GAP);
                if (gain > bestGain && range.canMoveTo(group) && model.hasBalancingSlots(group, range)) {
                    bestRange = range;
                    bestGroup = group;
                    bestGain = gain;
                }
            }
        }
        if (bestRange != null) {
            model.assignGroup(bestRange, bestGroup, Reason.REPLICA_BALANCE);
        }
        return bestRange != null;
    }

    /** Returns a value above 1 for an overloaded node. */
    private static double getOverload(ClusterModel model, NodeModel node) {
        double work =
                Math.max(node.writeRate / model.getReferenceWriteRate(), node.replicaCost / model.getMeanReplicaCost());
        return Math.max(node.bytes / model.getMeanBytes() / BYTE_OVERLOAD_FACTOR, work / WORK_OVERLOAD_FACTOR);
    }

    /** Returns the groups with the fewest bytes and those with the fewest writes. */
    private static List<List<NodeModel>> findLeastLoadedGroups(ClusterModel model) {
        Comparator<List<NodeModel>> byBytes = Comparator.comparingDouble(group -> sumLoad(group, node -> node.bytes));
        Comparator<List<NodeModel>> byWrites =
                Comparator.comparingDouble(group -> sumLoad(group, node -> node.writeRate));
        return Stream.of(byBytes, byWrites.thenComparing(byBytes))
                .flatMap(order -> model.activeGroups.stream().sorted(order).limit(CANDIDATES_PER_LOAD))
                .distinct()
                .toList();
    }

    private static double sumLoad(List<NodeModel> group, ToDoubleFunction<NodeModel> load) {
        double sum = 0;
        for (NodeModel node : group) {
            sum += load.applyAsDouble(node);
        }
        return sum;
    }

    private static boolean isMovable(ClusterModel model, RangeModel range) {
        return range.mobility == Mobility.FREE
                && !range.isSystem()
                && model.hasBalancingSlots(range.voters, range)
                && range.isSettled();
    }
}
