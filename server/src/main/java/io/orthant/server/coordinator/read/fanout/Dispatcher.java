package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Request.DelegateRole;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.trace.Stage;
import java.util.function.BooleanSupplier;

/** Runs queries, batched and through delegates where that saves messages. Only the event loop may call it. */
public final class Dispatcher {
    /** A batch takes as long as its slowest node; the batches behind it keep the other nodes busy meanwhile. */
    private static final int PIPELINE_DEPTH = 8;

    /** Where every node coordinates, the batches of the others do that. */
    private static final int DIRECT_PIPELINE_DEPTH = 2;

    /** Aggregators limit their own rounds. A root that also waited would pass its queries on in bursts. */
    private static final int ROOT_PIPELINE_DEPTH = 64;

    private final BooleanSupplier isDirect;
    private final QuorumReader reader;
    private final Batcher entryBatcher;
    private final DelegateService forwardingService;
    private final DelegateService aggregatorService;
    private final Delegator bulkTree;
    private final DelegateService bulkService;

    public Dispatcher(Environment environment, ClusterView view, RpcClient rpc, FanOut fanOut, QueryGate rootGate) {
        isDirect = () -> fanOut.isDirect(view);
        reader = new QuorumReader(environment, view, rpc, isDirect);
        Delegator forwarder = new Delegator(environment, view, rpc, reader, DelegateRole.ROOT, fanOut);
        Delegator tree = new Delegator(environment, view, rpc, reader, DelegateRole.AGGREGATOR, fanOut);
        bulkTree = new Delegator(environment, view, rpc, reader, DelegateRole.BULK_AGGREGATOR, fanOut);
        rpc.getDetector().getConnections().addLinks(() -> forwarder.listLinks(_ -> true));
        // A root needs the aggregators of all cells, and those of its own cell need every node.
        rpc.getDetector()
                .getConnections()
                .addLinks(() -> tree.listLinks(slice ->
                        forwarder.isLikelyDelegate() || slice.delegateNodeIds().contains(environment.nodeId())));
        // In a small cluster the limit on batches in flight suffices, and pacing would only add latency.
        entryBatcher = new Batcher(
                environment,
                Stage.ENTRY_BATCH,
                () -> fanOut.isDirect(view) ? DIRECT_PIPELINE_DEPTH : PIPELINE_DEPTH,
                fanOut.maxDirectNodeCount(),
                forwarder::startBatch);
        // A root of few cells pauses as long as an aggregator, which could not use more frequent batches.
        forwardingService = new DelegateService(
                environment,
                view,
                Stage.ROOT_BATCH,
                ROOT_PIPELINE_DEPTH,
                rootGate,
                (batch, stallListener) -> Math.max(tree.startBatch(batch, stallListener), fanOut.minCellSize()));
        aggregatorService = new DelegateService(
                environment, view, Stage.CELL_BATCH, PIPELINE_DEPTH, QueryGate.OPEN, reader::startBatch);
        bulkService = new DelegateService(environment, view, Stage.CELL_BATCH, 1, QueryGate.OPEN, reader::startBatch);
    }

    /** Runs {@code query}, whose scope must be at most one interval. The caller bounds the number of unfinished queries. */
    public void submitQuery(Query query) {
        if (query.mode() == Query.Mode.SHARED) {
            // A root queues each client separately, and responds once all jobs of a request have ended.
            entryBatcher.submitQuery(query, usesRoots());
        } else if (query.mode() == Query.Mode.SHARED_BULK) {
            bulkTree.startBatch(new Batch(query));
        } else {
            reader.startBatch(new Batch(query));
        }
    }

    /** Returns whether counts over all IDs go through a root. */
    public boolean usesRoots() {
        return !isDirect.getAsBoolean();
    }

    public void handleDelegate(Request.Delegate request, RpcServer.ActiveCall call) {
        DelegateService service = switch (request.role()) {
            case ROOT -> forwardingService;
            case AGGREGATOR -> aggregatorService;
            case BULK_AGGREGATOR -> bulkService;
        };
        service.handleRequest(request, call);
    }
}
