package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Hop;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.scatter.Ticker;
import io.orthant.server.runtime.Environment;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a batch to one delegate per slice and adds up their results. A delegate runs a whole round of the read protocol
 * for its slice, after it has received the batch, and any node can do that. So a failed delegate is simply replaced.
 */
final class DelegatedRound {
    private final Environment environment;
    private final Batch batch;
    private final Hop.Attempts attempts;
    private final List<SliceRead> reads;
    private final boolean delegatesToRoot;
    private final List<JobResult> results = new ArrayList<>();
    private int pendingCount;

    DelegatedRound(Environment environment, Hop hop, Batch batch, List<SliceRead> reads, boolean delegatesToRoot) {
        this.environment = environment;
        this.batch = batch;
        this.reads = reads;
        this.delegatesToRoot = delegatesToRoot;
        attempts = hop.createAttempts(batch);
        batch.getJobs().forEach(job -> results.add(JobResult.ofNoRange(job, JobResult.Status.COMPLETE)));
        pendingCount = reads.size();
    }

    /** Returns the number of requests sent. */
    int start(Ticker ticker) {
        reads.forEach(this::sendToNextDelegate);
        ticker.addPoller(this::poll);
        return reads.size();
    }

    private boolean poll() {
        if (pendingCount > 0 && batch.isAbandoned(environment.loop().getNanoTime())) {
            addResults(batch.getJobs().stream()
                    .map(job -> JobResult.ofNoRange(job, JobResult.Status.TIMEOUT))
                    .toList());
            finish();
        }
        if (pendingCount == 0) {
            return false;
        }
        attempts.markHedges();
        for (SliceRead read : reads) {
            if (!read.isOnSchedule() && !sendToNextDelegate(read) && read.isCutOff()) {
                batch.reportStall();
            }
        }
        return true;
    }

    private boolean sendToNextDelegate(SliceRead read) {
        String nodeId = read.chooseDelegate(environment.nodeId());
        if (nodeId != null) {
            Request request = new Request.Delegate(batch.getJobs(), read.scope, batch.getMode(), delegatesToRoot);
            read.addAttempt(attempts.sendRequest(nodeId, request, true, response -> handleResponse(read, response)));
        }
        return nodeId != null;
    }

    private void handleResponse(SliceRead read, Response response) {
        if (read.isDone || !(response instanceof Response.DelegateResult result)) {
            return;
        }
        read.isDone = true;
        addResults(result.results());
        if (--pendingCount == 0
                || (batch.getMode() == Query.Mode.TAG_CHECK
                        && results.getFirst().missingOperands().length == 0)) {
            finish();
        }
    }

    private void addResults(List<JobResult> sliceResults) {
        for (int index = 0; index < results.size(); index++) {
            results.set(index, results.get(index).merge(sliceResults.get(index)));
        }
    }

    private void finish() {
        pendingCount = 0;
        attempts.cancelAll(false);
        batch.complete(results);
    }
}
