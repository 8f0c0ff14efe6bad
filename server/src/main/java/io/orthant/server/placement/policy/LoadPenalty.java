package io.orthant.server.placement.policy;

import java.util.List;

/**
 * The measure of imbalance that placement lowers: the sum, over all nodes, of the fourth powers of their bytes, writes and evaluation
 * cost, each relative to the mean. With squares, a node in two groups would settle at 1.5 times the mean instead of 1.3.
 */
final class LoadPenalty {
    private LoadPenalty() {}

    /** Returns the change if {@code range} moves to {@code group}, whose new members count as {@code margin} more loaded. */
    static double getMoveChange(ClusterModel model, RangeModel range, List<NodeModel> group, double margin) {
        double change = 0;
        for (NodeModel node : group) {
            change += range.voters.contains(node) ? 0 : getNodeChange(model, node, range, 1, margin);
        }
        for (NodeModel node : range.voters) {
            change += group.contains(node) ? 0 : getNodeChange(model, node, range, -1, 0);
        }
        return change;
    }

    /** Returns the change if {@code node} gains ({@code sign} 1) or loses ({@code sign} -1) a replica of {@code range}. */
    static double getNodeChange(ClusterModel model, NodeModel node, RangeModel range, int sign, double margin) {
        return getChange(node.bytes, sign * range.bytes, model.getMeanBytes(), margin)
                + getChange(
                        node.writeRate,
                        sign * range.facts.writtenPairsPerSecond(),
                        model.getReferenceWriteRate(),
                        margin)
                + getChange(node.replicaCost, sign * range.cost, model.getMeanReplicaCost(), margin);
    }

    private static double getChange(double load, double addedLoad, double meanLoad, double margin) {
        double before = load / meanLoad + margin;
        double after = before + addedLoad / meanLoad;
        return after * after * after * after - before * before * before * before;
    }
}
