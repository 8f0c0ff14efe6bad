package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.protocol.Response;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.HedgePolicy;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a batch to one delegate per slice and adds up their results. A delegate runs a whole round of the read protocol
 * for its slice, after it has received the batch, and any node can do that. So an unresponsive delegate is simply replaced.
 */
final class DelegatedRound {
    private final Delegator delegator;
    private final Batch batch;
    private final Runnable stallListener;
    private final HedgePolicy.Attempts attempts;
    private final List<SliceRead> reads = new ArrayList<>();
    private final List<JobResult> results = new ArrayList<>();
    private int pendingCount;

    DelegatedRound(Delegator delegator, Batch batch, List<Slicer.Slice> slices, Runnable stallListener) {
        this.delegator = delegator;
        this.batch = batch;
        this.stallListener = stallListener;
        attempts = delegator.hedgePolicy.createAttempts(batch);
        slices.forEach(slice -> reads.add(new SliceRead(delegator, slice)));
        batch.getJobs().forEach(job -> results.add(JobResult.ofNoRange(job, JobResult.Status.COMPLETE)));
        pendingCount = reads.size();
    }

    /** Returns the number of requests sent. */
    int start() {
        reads.forEach(read -> sendSlice(read, read.chooseFirstDelegate()));
        delegator.ticker.addPoller(this::poll);
        return reads.size();
    }

    private boolean poll() {
        if (pendingCount == 0) {
            return false;
        }
        if (batch.isAbandoned(delegator.loop.getNanoTime())) {
            pendingCount = 0;
            attempts.cancelAll(false);
            batch.complete(batch.getJobs().stream()
                    .map(job -> JobResult.ofNoRange(job, JobResult.Status.TIMEOUT))
                    .toList());
            return false;
        }
        attempts.markHedges();
        for (SliceRead read : reads) {
            if (read.isDone) {
                continue;
            }
            String substituteNodeId = read.chooseSubstitute();
            if (substituteNodeId != null) {
                batch.releaseSlot();
                sendSlice(read, substituteNodeId);
                continue;
            }
            if (read.isCutOff()) {
                stallListener.run();
            }
            Response.DelegateResult confirmedResult = read.findConfirmedResult(batch.getJobs());
            if (confirmedResult != null) {
                addResult(read, confirmedResult);
            }
        }
        return true;
    }

    private void sendSlice(SliceRead read, String nodeId) {
        Request request = delegator.createRequest(batch.getJobs(), read.slice);
        int attemptIndex = read.getAttemptCount();
        HedgePolicy.Attempt attempt =
                attempts.sendRequest(nodeId, request, true, response -> handleResponse(read, attemptIndex, response));
        read.addAttempt(attempt);
        if (!nodeId.equals(delegator.getUsualDelegate(read.slice))) {
            attempt.markAsSubstitute();
        }
    }

    private void handleResponse(SliceRead read, int attemptIndex, Response response) {
        if (!read.isDone
                && response instanceof Response.DelegateResult result
                && !read.deferResult(attemptIndex, result)) {
            addResult(read, result);
        }
    }

    private void addResult(SliceRead read, Response.DelegateResult result) {
        read.isDone = true;
        if (result.results().stream().anyMatch(jobResult -> jobResult.status() == JobResult.Status.OVERLOADED)) {
            delegator.recordRefusal(batch.getJobs().getFirst().clientId());
        }
        if (read == reads.getFirst()) {
            delegator.width = result.width();
        }
        for (int index = 0; index < results.size(); index++) {
            results.set(index, results.get(index).merge(result.results().get(index)));
        }
        if (--pendingCount == 0) {
            attempts.cancelAll(true);
            batch.complete(results);
        }
    }
}
