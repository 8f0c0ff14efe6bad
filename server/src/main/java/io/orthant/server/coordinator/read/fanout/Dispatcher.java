package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Hop;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.quorum.QuorumReader;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.coordinator.scatter.Grid;
import io.orthant.server.coordinator.scatter.Scatter;
import io.orthant.server.coordinator.scatter.StageTimers.Stage;
import io.orthant.server.placement.ClusterView;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Plays the three roles of a read: the entry node, the root that gives each row of the {@link Grid} its slice, and the
 * delegate that asks a row's replicas. Each role batches. Only the event loop may call it.
 */
public final class Dispatcher {
    /** A root also evaluates and replicates, so the requests of entry nodes may take only about a sixth of a core. */
    private static final int COUNTS_PER_SECOND_AND_ROOT_CORE = 400;

    /** Requests occupy the event loop and the kernel, so further cores do not help. */
    private static final int MAX_ROOT_CORE_COUNT = 2;

    private static final double RATE_WINDOW_SECONDS = 0.25;

    /** Two seconds of queries at the saturation rate of the largest profile (I8). */
    private static final int MAX_DELEGATED_QUERY_COUNT = 16_384;

    private final Environment environment;
    private final ClusterView view;
    private final Scatter scatter;
    private final Grid grid;
    private final QuorumReader reader;
    private final Slicer slicer;
    private final Hop rootHop;
    private final Hop rowHop;
    private final Batcher entryBatcher;
    private final Batcher rootBatcher;
    private final Batcher rowBatcher;
    private int delegatedQueryCount;
    private double countRate;
    private long countRateNanos;

    public Dispatcher(Environment environment, ClusterView view, Scatter scatter, RpcClient rpc) {
        this.environment = environment;
        this.view = view;
        this.scatter = scatter;
        grid = scatter.grid();
        reader = new QuorumReader(environment, view, scatter, rpc);
        slicer = new Slicer(environment, view, grid);
        rootHop = new Hop(scatter, rpc, environment.metrics(), false);
        rowHop = new Hop(scatter, rpc, environment.metrics(), false);
        entryBatcher = new Batcher(environment, Stage.COUNT_ENTRY_WAIT, Stage.COUNT_ENTRY_ROUND, this::startAsEntry);
        rootBatcher = new Batcher(environment, Stage.COUNT_ROOT_WAIT, Stage.COUNT_ROOT_ROUND, this::startAsRoot);
        rowBatcher = new Batcher(environment, Stage.COUNT_ROW_WAIT, Stage.COUNT_ROW_ROUND, reader::startBatch);
        countRateNanos = environment.loop().getNanoTime();
    }

    /** Runs {@code query}, whose scope must be at most one interval. The caller bounds the number of unfinished queries. */
    public void submitQuery(Query query) {
        entryBatcher.submitQuery(query);
    }

    /**
     * Measures the counts per second of the whole cluster. Every count reaches every voter whichever path it takes, so all
     * nodes see the same rate, and the choice of a path does not feed back into it.
     */
    public void recordFrame(Request.Frame frame) {
        countRate = decayCountRate() + frame.sharedJobCount() / RATE_WINDOW_SECONDS;
    }

    public void handleDelegate(Request.Delegate request, RpcServer.ActiveCall call) {
        List<Job> jobs = request.jobs();
        if (!view.isReady() || jobs.isEmpty() || delegatedQueryCount + jobs.size() > MAX_DELEGATED_QUERY_COUNT) {
            call.respond(new Response.Refusal());
            return;
        }
        delegatedQueryCount += jobs.size();
        Batcher batcher = request.isRoot() ? rootBatcher : rowBatcher;
        JobResult[] results = new JobResult[jobs.size()];
        int[] pendingCount = {jobs.size()};
        for (int index = 0; index < jobs.size(); index++) {
            int jobIndex = index;
            Consumer<JobResult> callback = result -> {
                delegatedQueryCount--;
                results[jobIndex] = result;
                if (--pendingCount[0] == 0) {
                    call.respond(new Response.DelegateResult(List.of(results)));
                }
            };
            batcher.submitQuery(new Query(
                    jobs.get(index),
                    request.scope(),
                    request.mode(),
                    call.getDeadlineNanos(),
                    call::isAbandoned,
                    callback,
                    call::sendStallNotice));
        }
    }

    /** This node is its own root, which saves a hop, unless the cluster is so busy that queries must share frames. */
    private int startAsEntry(Batch batch) {
        Slicer.Slices slices = slicer.findSlices(batch.getScope());
        if (slices == null) {
            return reader.startBatch(batch);
        }
        if (batch.getMode() == Query.Mode.SHARED_BULK) {
            // The results have a line per range, which would be too much for a few roots.
            return sendToRoot(batch, grid.listCandidates(grid.getOwnRow(), grid.getSharedColumn(Grid.Traffic.BULK)));
        }
        // A node without a replica gets no frames, so it does not know the rate.
        if (batch.getMode() == Query.Mode.SHARED
                && (decayCountRate() > grid.getFanOut().maxUnmergedCountRate() || !slices.includesOwnNode())) {
            int coreCount = Math.min(MAX_ROOT_CORE_COUNT, environment.workers().getParallelism());
            int rootCount = 1 + (int) (countRate / COUNTS_PER_SECOND_AND_ROOT_CORE / coreCount);
            return sendToRoot(batch, grid.listRootCandidates(rootCount));
        }
        return sendToRows(batch, slices, grid.getOwnColumn());
    }

    private int startAsRoot(Batch batch) {
        Slicer.Slices slices = slicer.findSlices(batch.getScope());
        if (slices == null) {
            return reader.startBatch(batch);
        }
        boolean isCount = batch.getMode() == Query.Mode.SHARED;
        return sendToRows(
                batch, slices, isCount ? grid.getSharedColumnInOwnZone(Grid.Traffic.COUNTS) : grid.getOwnColumn());
    }

    private int sendToRoot(Batch batch, List<String> candidates) {
        List<SliceRead> reads = List.of(new SliceRead(scatter, batch.getScope(), candidates));
        return new DelegatedRound(environment, rootHop, batch, reads, true).start(scatter.ticker());
    }

    private int sendToRows(Batch batch, Slicer.Slices slices, int column) {
        List<SliceRead> reads = new ArrayList<>();
        slices.scopesByRow()
                .forEach((row, scope) -> reads.add(new SliceRead(scatter, scope, grid.listCandidates(row, column))));
        return new DelegatedRound(environment, rowHop, batch, reads, false).start(scatter.ticker());
    }

    private double decayCountRate() {
        long now = environment.loop().getNanoTime();
        countRate *= StrictMath.exp((double) (countRateNanos - now) / 1e9 / RATE_WINDOW_SECONDS);
        countRateNanos = now;
        return countRate;
    }
}
