package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntBiFunction;

/** Coordinates the queries of other nodes, which batch here although they entered the cluster at different nodes. */
final class DelegateService {
    /** A delegate also sends its own batches and replicates, so requests may take only about a fifth of a core. */
    private static final int TARGET_REQUESTS_PER_SECOND_AND_CORE = 500;

    /** Spare cores take the kernel's share of a request, and then the event loop is the limit. */
    private static final int MAX_USED_CORE_COUNT = 6;

    private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A substitute gets about a hundredth of the target rate, to stay compiled. */
    private static final double MIN_MEASURED_WIDTH = 0.1;

    private final EventLoop loop;
    private final ClusterView view;
    private final QueryGate gate;
    private final Batcher batcher;
    private final StallNotifier stallNotifier = new StallNotifier();
    private final int targetRequestsPerSecond;
    private int queryCount;
    private long windowStartNanos;
    private long windowWidthSum;
    private int suggestedWidth = 1;

    /** @param batchStarter takes a batch and its stall listener, and returns the number of messages that it has sent */
    DelegateService(
            Environment environment,
            ClusterView view,
            Stage waitStage,
            int pipelineDepth,
            QueryGate gate,
            ToIntBiFunction<Batch, Runnable> batchStarter) {
        loop = environment.loop();
        targetRequestsPerSecond = TARGET_REQUESTS_PER_SECOND_AND_CORE
                * Math.min(MAX_USED_CORE_COUNT, environment.workers().getParallelism());
        this.view = view;
        this.gate = gate;
        batcher = new Batcher(
                environment,
                waitStage,
                () -> pipelineDepth,
                0,
                batch -> batchStarter.applyAsInt(batch, () -> stallNotifier.notifyCallers(batch.getScope())));
        windowStartNanos = loop.getNanoTime();
    }

    void handleRequest(Request.Delegate request, RpcServer.ActiveCall call) {
        List<Job> jobs = request.jobs();
        if (!view.isReady() || jobs.isEmpty() || queryCount + jobs.size() > QueryGate.MAX_QUERY_COUNT) {
            call.respond(new Response.Refusal());
            return;
        }
        updateWidth(request.width());
        queryCount += jobs.size();
        stallNotifier.addCall(request.scope(), call);
        JobResult[] results = new JobResult[jobs.size()];
        int[] pendingCount = {jobs.size()};
        for (int index = 0; index < jobs.size(); index++) {
            int jobIndex = index;
            Query query = new Query(
                    jobs.get(index),
                    request.scope(),
                    request.role() == Request.DelegateRole.BULK_AGGREGATOR ? Query.Mode.SHARED_BULK : Query.Mode.SHARED,
                    call.getDeadlineNanos(),
                    call::isAbandoned,
                    call.getTrace(),
                    result -> {
                        queryCount--;
                        results[jobIndex] = result;
                        if (--pendingCount[0] == 0) {
                            stallNotifier.removeCall(request.scope(), call);
                            call.respond(new Response.DelegateResult(List.of(results), suggestedWidth));
                        }
                    });
            gate.admitQuery(
                    query, Math.max(request.width(), suggestedWidth), request.followsRefusal(), batcher::submitQuery);
        }
    }

    /** A request that was spread over {@code senderWidth} delegates stands for that many in the whole cluster. */
    private void updateWidth(int senderWidth) {
        windowWidthSum += senderWidth;
        long elapsedNanos = loop.getNanoTime() - windowStartNanos;
        if (elapsedNanos < RATE_WINDOW_NANOS) {
            return;
        }
        double neededWidth = windowWidthSum * 1e9 / elapsedNanos / targetRequestsPerSecond;
        if (neededWidth < MIN_MEASURED_WIDTH) {
            // This node is a substitute or has just become a delegate, and has no measurement yet.
            suggestedWidth = senderWidth;
        } else if (neededWidth > suggestedWidth || neededWidth < 0.7 * (suggestedWidth - 1)) {
            suggestedWidth =
                    Math.clamp((long) Math.ceil(neededWidth), 1, view.getNodes().size());
        }
        windowStartNanos += elapsedNanos;
        windowWidthSum = 0;
    }
}
