package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.Ticker;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.placement.NodeInfo;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.List;
import java.util.SplittableRandom;

/** One level of delegation: either whole batches to a few coordinators, or their slices to one aggregator each. */
final class Delegator {
    final String nodeId;
    final EventLoop loop;
    final Ticker ticker;
    final HedgePolicy hedgePolicy;
    final boolean isForwarding;

    /** The number of delegates per slice, as a delegate last suggested it. */
    int width = 1;

    private final ClusterView view;
    private final QuorumReader reader;
    private final Slicer slicer;
    private final int maxDirectNodeCount;

    /** A batch that involves at most {@code maxDirectNodeCount} nodes goes to {@code reader} instead. */
    Delegator(
            Environment environment,
            ClusterView view,
            RpcClient rpc,
            QuorumReader reader,
            boolean isForwarding,
            int maxDirectNodeCount) {
        this.view = view;
        this.reader = reader;
        this.maxDirectNodeCount = maxDirectNodeCount;
        nodeId = environment.nodeId();
        loop = environment.loop();
        ticker = rpc.getTicker();
        hedgePolicy = new HedgePolicy(rpc, environment.metrics());
        this.isForwarding = isForwarding;
        slicer = new Slicer(loop, view, maxDirectNodeCount, isForwarding);
    }

    /** Returns the number of messages sent. */
    int startBatch(Batch batch) {
        if (view.getNodes().size() <= maxDirectNodeCount
                || batch.getScope().intervals().isEmpty()) {
            return reader.startBatch(batch);
        }
        Slicer.Layout layout = slicer.getLayout(batch.getScope().getBounds());
        return layout.slices().isEmpty() ? reader.startBatch(batch) : new DelegatedRound(this, batch, layout).start();
    }

    /**
     * Aggregators are spread evenly from the start of the sorted nodes, and forwarding targets are the last nodes, so that
     * no node has both roles. The first node, which usually runs the placement controller, has neither. The substitutes of
     * each are its neighbors.
     */
    String chooseDelegate(Slicer.Layout layout, Slicer.Slice slice, List<String> triedNodeIds) {
        List<String> nodeIds = layout.nodeIds();
        int stride = Math.max(1, nodeIds.size() / layout.sliceCount());
        int column = Math.floorMod(new SplittableRandom(nodeId.hashCode()).nextInt(), Math.min(width, stride));
        for (int offset = 0; offset < nodeIds.size(); offset++) {
            int index = (slice.index() * stride + column + offset) % nodeIds.size();
            String candidate = nodeIds.get(isForwarding ? nodeIds.size() - 1 - index : (index + 1) % nodeIds.size());
            NodeInfo node = view.findNode(candidate);
            if (node != null
                    && node.state().isRunning()
                    && !triedNodeIds.contains(candidate)
                    && !hedgePolicy.isDelegateUnresponsive(candidate)) {
                return candidate;
            }
        }
        return nodeId;
    }
}
