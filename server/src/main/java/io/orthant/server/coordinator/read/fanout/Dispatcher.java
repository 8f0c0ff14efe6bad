package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.FailureDetector;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.coordinator.read.rpc.Ticker;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.List;

/** Runs queries, batched and through delegates where that saves messages. Only the event loop may call it. */
public final class Dispatcher {
    final String nodeId;
    final EventLoop loop;
    final ClusterView view;
    final Ticker ticker;
    final FailureDetector detector;
    final HedgePolicy hedgePolicy;

    /** The number of delegates per slice, as a delegate last suggested it. */
    int width = 1;

    private final QuorumReader reader;
    private final Slicer slicer;
    private final Batcher entryBatcher;
    private final DelegateService delegateService;

    public Dispatcher(Environment environment, ClusterView view, RpcClient rpc, FanOut fanOut) {
        this.view = view;
        nodeId = environment.nodeId();
        loop = environment.loop();
        ticker = rpc.getTicker();
        detector = rpc.getDetector();
        hedgePolicy = new HedgePolicy(rpc, environment.metrics());
        reader = new QuorumReader(environment, view, rpc);
        slicer = new Slicer(loop, view, fanOut);
        entryBatcher = new Batcher(loop, this::startEntryBatch);
        delegateService = new DelegateService(loop, view, new Batcher(loop, reader::startBatch));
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
        delegateService.handleRequest(request, call);
    }

    private int startEntryBatch(Batch batch) {
        if (slicer.isAlwaysDirect() || batch.getScope().intervals().isEmpty()) {
            return reader.startBatch(batch);
        }
        Slicer.Layout layout = slicer.getLayout(batch.getScope().getBounds());
        return layout.slices().isEmpty() ? reader.startBatch(batch) : new DelegatedRound(this, batch, layout).start();
    }
}
