package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.Assignment.Reason;
import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Evens out stored bytes and applied writes. Each move lowers the sum of the squares of both, over all nodes, by a
 * margin, so constant load cannot cause a cycle.
 */
public final class ReplicaBalancer {
    /** After a move, the target must still hold this much less than the source did, in multiples of the mean. */
    private static final double MIN_GAP = 0.1;

    /**
     * A move copies a range and makes its nodes compact, so it needs a source above one of these multiples of the mean,
     * or a target below the last.
     */
    private static final double BYTE_OVERLOAD_FACTOR = 1.25;

    private static final double WRITE_OVERLOAD_FACTOR = 1.35;
    private static final double BYTE_UNDERLOAD_FACTOR = 0.8;

    /** Bounds the work of a round on the controller's event loop. */
    private static final int MAX_SOURCES = 48;

    private static final int CANDIDATES_PER_ZONE = 4;

    /** A move inside the range's cell adds no message to a count, so only a much larger gain outweighs it. */
    private static final double SAME_CELL_GAIN_FACTOR = 4;

    private record Move(RangeModel range, NodeModel target, double gain) {}

    private ReplicaBalancer() {}

    public static void planMoves(ClusterModel model) {
        List<NodeModel> sources = new ArrayList<>(model.activeNodes);
        sources.sort(Comparator.comparingDouble(
                node -> -Math.max(node.bytes / model.getMeanBytes(), node.writeRate / model.getReferenceWriteRate())));
        Set<NodeModel> candidates = findCandidates(model);
        // Unequal zones can keep the most loaded nodes loaded for good, so each zone gets its share of the sources.
        Map<String, Integer> sourceCountsByZone = new HashMap<>();
        long zoneCount =
                sources.stream().map(node -> node.facts.zone()).distinct().count();
        for (NodeModel source : sources) {
            if (sourceCountsByZone.merge(source.facts.zone(), 1, Integer::sum) > Math.ceilDiv(MAX_SOURCES, zoneCount)) {
                continue;
            }
            Move move = findBestMove(model, source, candidates);
            if (move != null) {
                List<NodeModel> voters = move.range.getVotersWithout(source);
                voters.add(move.target);
                model.assignVoters(move.range, voters, Reason.REPLICA_BALANCE);
                candidates = findCandidates(model);
            }
        }
    }

    /** Returns the nodes of each zone with the fewest bytes and those with the fewest writes. */
    private static Set<NodeModel> findCandidates(ClusterModel model) {
        Set<NodeModel> candidates = new LinkedHashSet<>();
        Comparator<NodeModel> byBytes = Comparator.comparingDouble(node -> node.bytes);
        Comparator<NodeModel> byWrites = Comparator.comparingDouble(node -> node.writeRate);
        for (Comparator<NodeModel> order : List.of(byBytes, byWrites.thenComparing(byBytes))) {
            Map<String, Integer> countsByZone = new HashMap<>();
            List<NodeModel> sorted = new ArrayList<>(model.activeNodes);
            sorted.sort(order);
            for (NodeModel node : sorted) {
                if (countsByZone.merge(node.facts.zone(), 1, Integer::sum) <= CANDIDATES_PER_ZONE) {
                    candidates.add(node);
                }
            }
        }
        return candidates;
    }

    private static @Nullable Move findBestMove(ClusterModel model, NodeModel source, Set<NodeModel> leastLoaded) {
        Set<NodeModel> candidates = new LinkedHashSet<>(leastLoaded);
        if (model.cellCount > 1) {
            model.activeNodes.stream()
                    .filter(node -> node.cellIndex == source.cellIndex)
                    .forEach(candidates::add);
        }
        Move best = null;
        boolean isOverloaded = source.bytes > BYTE_OVERLOAD_FACTOR * model.getMeanBytes()
                || source.writeRate > WRITE_OVERLOAD_FACTOR * model.getReferenceWriteRate();
        for (RangeModel range : source.ranges) {
            if (range.mobility != Mobility.FREE
                    || range.isSystem()
                    || !model.hasBalancingSlots(range.leader, range)
                    || !range.isSettled()) {
                continue;
            }
            List<NodeModel> others = range.getVotersWithout(source);
            double bytes = range.bytes / model.getMeanBytes();
            double writes = range.facts.writtenPairsPerSecond() / model.getReferenceWriteRate();
            for (NodeModel target : candidates) {
                if (!(isOverloaded || target.bytes < BYTE_UNDERLOAD_FACTOR * model.getMeanBytes())
                        || range.voters.contains(target)
                        || !model.hasBalancingSlots(target, range)
                        || target.countZonePeers(others) > source.countZonePeers(others)) {
                    continue;
                }
                double byteGap = (source.bytes - target.bytes) / model.getMeanBytes() - bytes;
                double writeGap = (source.writeRate - target.writeRate) / model.getReferenceWriteRate() - writes;
                double gain = bytes * (byteGap - MIN_GAP) + writes * (writeGap - MIN_GAP);
                if (gain <= 0) {
                    continue;
                }
                // Among similar moves, prefer one that keeps the leader and adds no new pair of peers.
                long peerCount = others.stream()
                        .filter(voter -> target.countSharedRanges(voter) > 0)
                        .count();
                gain *= 1 + 0.25 * peerCount + (range.leader == source ? 0 : 0.25);
                gain *= target.sharesCellWithAny(others) ? SAME_CELL_GAIN_FACTOR : 1;
                if (best == null || gain > best.gain) {
                    best = new Move(range, target, gain);
                }
            }
        }
        return best;
    }
}
