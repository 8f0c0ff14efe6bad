package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.List;
import java.util.function.ToIntFunction;

/** Runs queries, batched and through delegates where that saves messages. Only the event loop may call it. */
public final class Dispatcher {
    /** Up to this many nodes, a direct round costs its coordinator under 3 ms, about as much as two more hops. */
    private static final int MAX_DIRECT_NODE_COUNT = 24;

    /** Up to this many nodes, pacing one coordinator (14 ms) delays a query no more than pacing two levels and a hop. */
    private static final int MAX_SINGLE_LEVEL_NODE_COUNT = 48;

    private final QuorumReader reader;
    private final Batcher entryBatcher;
    private final DelegateService forwardingService;
    private final DelegateService aggregatorService;

    public Dispatcher(Environment environment, ClusterView view, RpcClient rpc, FanOut fanOut) {
        EventLoop loop = environment.loop();
        reader = new QuorumReader(environment, view, rpc);
        int directLimit = fanOut == FanOut.AUTOMATIC ? MAX_DIRECT_NODE_COUNT : 0;
        Delegator tree = new Delegator(
                environment,
                view,
                rpc,
                reader,
                Delegator.Level.SLICE,
                fanOut == FanOut.AUTOMATIC ? MAX_SINGLE_LEVEL_NODE_COUNT : 0);
        Delegator.Level forwardLevel =
                fanOut == FanOut.FORWARD ? Delegator.Level.FORWARD : Delegator.Level.FORWARD_TO_TREE;
        ToIntFunction<Batch> entryStarter = switch (fanOut) {
            case DIRECT -> reader::startBatch;
            case TREE -> tree::startBatch;
            case FORWARD, FORWARD_TREE, AUTOMATIC ->
                new Delegator(environment, view, rpc, reader, forwardLevel, directLimit)::startBatch;
        };
        // In a small cluster the limit on batches in flight suffices, and pacing would only add latency.
        entryBatcher = new Batcher(loop, MAX_DIRECT_NODE_COUNT, entryStarter);
        forwardingService = new DelegateService(loop, view, new Batcher(loop, 0, tree::startBatch));
        aggregatorService = new DelegateService(loop, view, new Batcher(loop, 0, reader::startBatch));
    }

    /** Runs {@code query}, whose scope must be at most one interval. The caller bounds the number of unfinished queries. */
    public void submitQuery(Query query) {
        if (query.mode() == Query.Mode.SHARED) {
            entryBatcher.submitQuery(query);
        } else {
            reader.startBatch(new Batch(List.of(query), () -> {}));
        }
    }

    public void handleDelegate(Request.Delegate request, RpcServer.ActiveCall call) {
        (request.isForwarded() ? forwardingService : aggregatorService).handleRequest(request, call);
    }
}
