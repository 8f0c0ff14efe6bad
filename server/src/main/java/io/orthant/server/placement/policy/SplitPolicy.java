package io.orthant.server.placement.policy;

import io.orthant.server.placement.policy.RangeFacts.Mobility;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which ranges split. Ranges never merge and each one adds to the cost of every count, so a range splits for
 * load only while it is too large a share for one node, and only up to a number of ranges per node.
 */
public final class SplitPolicy {
    /** The default limit with few tags. It holds 2^20 users of the reference workload with room to grow, and moves in about a second. */
    public static final long MIN_DEFAULT_RANGE_BYTES = 160L << 20;

    /** Holds 2^21 users of the analyst workload. A larger range would take too long to move. */
    public static final long MAX_DEFAULT_RANGE_BYTES = 640L << 20;

    /** Each range pays about 30 bytes, and a lookup per count, for each of its tags. See journal/range-size.md. */
    private static final long DEFAULT_BYTES_PER_TAG = 1_280;

    /** Scanning half of a range of this size costs a count about as much as one more range (journal/range-layout.md). */
    private static final long MIN_SPLIT_BYTES = 24 << 20;

    /** A small data set still splits down to this size, into two ranges per node, so that a small cluster uses all nodes. */
    private static final long MIN_SPREAD_BYTES = 1 << 20;

    private static final int MAX_SPREAD_RANGES = 16;

    /** A range splits above this multiple of the target share, so that its halves end near the target. */
    private static final double MAX_SIZE_FACTOR = 1.5;

    /** Once the cluster has its target number of ranges, only a range above this multiple splits. */
    private static final double OUTLIER_FACTOR = 3;

    /** A range splits for writes above this fraction of what the mean node applies to all of its replicas. */
    private static final double MAX_NODE_WRITE_FRACTION = 0.5;

    /** Below this rate, no node notices a range's writes, whatever their share. */
    private static final double MIN_SPLIT_WRITE_RATE = 10_000;

    /** Splits for load end at this many ranges per node, in multiples of {@link #getRangesPerNode}. */
    private static final int MAX_RANGE_FACTOR = 2;

    /** Ranges that sequential IDs or an import fill are cut at this fraction of the limit, to leave room for growth. */
    private static final double FILL_FACTOR = 0.7;

    public record Split(long rangeId, SplitReason reason) {}

    private final long rangeBytes;

    /** A range above {@code rangeBytes} always splits. */
    public SplitPolicy(long rangeBytes) {
        this.rangeBytes = rangeBytes;
    }

    /** Returns the policy for a cluster with {@code tagCount} tags. A positive {@code configuredRangeBytes} replaces the default limit. */
    public static SplitPolicy create(long configuredRangeBytes, int tagCount) {
        return new SplitPolicy(
                configuredRangeBytes > 0
                        ? configuredRangeBytes
                        : Math.clamp(
                                DEFAULT_BYTES_PER_TAG * tagCount, MIN_DEFAULT_RANGE_BYTES, MAX_DEFAULT_RANGE_BYTES));
    }

    /** Groups balance only to within one range, so each needs several; large clusters make do with fewer. */
    static double getRangesPerNode(int nodeCount) {
        return Math.clamp(1000.0 / nodeCount, 1.5, 4);
    }

    /** Returns the largest size at which an import fills a range. More nodes need more, and thus smaller, ranges. */
    public long getImportRangeBytes(int nodeCount) {
        return (long) (FILL_FACTOR * rangeBytes) / (nodeCount < 64 ? 1 : nodeCount < 512 ? 2 : 4);
    }

    /**
     * Returns the splits to request. A leader may find no useful split point, so the ranges stay available for moves.
     *
     * @param isGrowing whether the data grows so fast that today's shares of it mean nothing
     */
    public List<Split> planSplits(ClusterModel model, boolean isGrowing) {
        int nodeCount = model.getActiveNodeCount();
        double targetCount = nodeCount == 1 ? 1 : nodeCount * getRangesPerNode(nodeCount);
        // Ranges that the size limit requires do not use up the allowance for load.
        double maxCount = MAX_RANGE_FACTOR * targetCount + model.totalBytes / (FILL_FACTOR * rangeBytes);
        List<Split> splits = new ArrayList<>();
        List<RangeModel> ranges = new ArrayList<>(model.ranges);
        ranges.sort(Comparator.comparingDouble(range -> -range.cost));
        for (RangeModel range : ranges) {
            if (range.isSystem() || range.mobility == Mobility.BUSY) {
                continue;
            }
            SplitReason reason = findSizeReason(range, nodeCount);
            if (reason == null && nodeCount > 1) {
                int rangeCount = ranges.size() + splits.size();
                // Writes get a further allowance, so that earlier splits for size cannot block them.
                if (rangeCount < maxCount + nodeCount && isWriteHeavy(model, range)) {
                    reason = SplitReason.WRITES;
                } else if (rangeCount < maxCount
                        && !isGrowing
                        && range.facts.storedBytes()
                                >= (rangeCount <= Math.min(2 * nodeCount, MAX_SPREAD_RANGES)
                                        ? MIN_SPREAD_BYTES
                                        : MIN_SPLIT_BYTES)
                        && range.cost * targetCount > (rangeCount < targetCount ? MAX_SIZE_FACTOR : OUTLIER_FACTOR)) {
                    reason = SplitReason.SIZE;
                }
            }
            if (reason != null) {
                splits.add(new Split(range.facts.rangeId(), reason));
            }
        }
        return splits;
    }

    /**
     * Of the splits of large ranges that only improve the balance, keeps one per node. After a first load, nearly all ranges
     * qualify at once. A rising {@code turn} keeps a range without a split point from blocking the others.
     */
    public List<Split> paceSplits(ClusterModel model, List<Split> splits, long turn) {
        Map<Long, List<NodeModel>> votersOfPacedRanges = new HashMap<>();
        for (RangeModel range : model.ranges) {
            if (range.facts.storedBytes() >= MIN_SPLIT_BYTES && range.facts.storedBytes() <= rangeBytes) {
                votersOfPacedRanges.put(range.facts.rangeId(), range.voters);
            }
        }
        Set<NodeModel> busyNodes = new HashSet<>();
        List<Split> selected = new ArrayList<>();
        for (int index = 0; index < splits.size(); index++) {
            Split split = splits.get(Math.floorMod(index + turn, splits.size()));
            List<NodeModel> voters = split.reason() == SplitReason.SIZE
                    ? votersOfPacedRanges.getOrDefault(split.rangeId(), List.of())
                    : List.of();
            if (voters.stream().noneMatch(busyNodes::contains)) {
                busyNodes.addAll(voters);
                selected.add(split);
            }
        }
        return selected;
    }

    private @Nullable SplitReason findSizeReason(RangeModel range, int nodeCount) {
        if (range.facts.storedBytes() > rangeBytes) {
            return SplitReason.SIZE;
        }
        return range.facts.isLast() && range.facts.storedBytes() > getImportRangeBytes(nodeCount)
                ? SplitReason.TAIL
                : null;
    }

    private static boolean isWriteHeavy(ClusterModel model, RangeModel range) {
        double nodeWriteRate = model.totalWriteRate
                * ClusterModel.MAX_REPLICAS
                / Math.max(ClusterModel.MAX_REPLICAS, model.getActiveNodeCount());
        return range.facts.writtenPairsPerSecond()
                > Math.max(MIN_SPLIT_WRITE_RATE, MAX_NODE_WRITE_FRACTION * nodeWriteRate);
    }
}
