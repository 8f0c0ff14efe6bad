package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Request.DelegateRole;
import io.orthant.server.coordinator.read.protocol.Scope;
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
import java.util.function.Predicate;

/** One level of delegation: either whole batches to a few roots, or their slices to one aggregator each. */
final class Delegator {
    /** Behind the aggregator of counts and its first substitutes, so that bulk work does not delay their loops. */
    private static final int BULK_DELEGATE_INDEX = 3;

    final String nodeId;
    final EventLoop loop;
    final Ticker ticker;
    final HedgePolicy hedgePolicy;
    final DelegateRole role;

    /** The number of delegates per slice, as a delegate last suggested it. */
    int width = 1;

    private final ClusterView view;
    private final QuorumReader reader;
    private final Slicer slicer;

    /** A batch that involves few nodes goes to {@code reader} instead. */
    Delegator(
            Environment environment,
            ClusterView view,
            RpcClient rpc,
            QuorumReader reader,
            DelegateRole role,
            FanOut fanOut) {
        this.view = view;
        this.reader = reader;
        nodeId = environment.nodeId();
        loop = environment.loop();
        ticker = rpc.getTicker();
        hedgePolicy = new HedgePolicy(rpc, environment.metrics());
        this.role = role;
        slicer = new Slicer(loop, view, fanOut, role == DelegateRole.ROOT);
    }

    /** Returns the number of messages sent. */
    int startBatch(Batch batch) {
        Scope scope = batch.getScope();
        List<Slicer.Slice> slices = scope.intervals().isEmpty() ? List.of() : slicer.getSlices(scope.getBounds());
        return slices.isEmpty() ? reader.startBatch(batch) : new DelegatedRound(this, batch, slices).start();
    }

    String chooseDelegate(Slicer.Slice slice, List<String> triedNodeIds) {
        String usualNodeId = getUsualDelegate(slice);
        return findDelegate(
                slice,
                candidate -> !triedNodeIds.contains(candidate)
                        && !hedgePolicy.isDelegateUnresponsive(candidate, !candidate.equals(usualNodeId)));
    }

    String getUsualDelegate(Slicer.Slice slice) {
        return findDelegate(slice, _ -> true);
    }

    /** Senders spread over the first {@link #width} delegates of the slice, and the later ones are their substitutes. */
    private String findDelegate(Slicer.Slice slice, Predicate<String> isUsable) {
        List<String> nodeIds = slice.delegateNodeIds();
        int firstIndex = Math.floorMod(new SplittableRandom(nodeId.hashCode()).nextInt(), width)
                + (role == DelegateRole.BULK_AGGREGATOR ? BULK_DELEGATE_INDEX : 0);
        for (int offset = 0; offset < nodeIds.size(); offset++) {
            String candidate = nodeIds.get((firstIndex + offset) % nodeIds.size());
            NodeInfo node = view.findNode(candidate);
            if (node != null && node.state().isRunning() && isUsable.test(candidate)) {

                return candidate;
            }
        }
        return nodeId;
    }
}
