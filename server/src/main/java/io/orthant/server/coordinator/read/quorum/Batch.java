package io.orthant.server.coordinator.read.quorum;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import java.util.ArrayList;
import java.util.List;

/** Queries with one scope and mode that travel together. All of them began before the batch was formed. */
public final class Batch {
    private final List<Query> queries;
    private final List<Job> jobs;
    private final long deadlineNanos;
    private final Runnable completionListener;

    public Batch(List<Query> queries, Runnable completionListener) {
        this.queries = queries;
        this.completionListener = completionListener;
        jobs = new ArrayList<>(queries.size());
        long latest = queries.getFirst().deadlineNanos();
        for (Query query : queries) {
            jobs.add(query.job());
            latest = query.deadlineNanos() - latest > 0 ? query.deadlineNanos() : latest;
        }
        deadlineNanos = latest;
    }

    public List<Job> getJobs() {
        return jobs;
    }

    public Scope getScope() {
        return queries.getFirst().scope();
    }

    public Query.Mode getMode() {
        return queries.getFirst().mode();
    }

    public long getDeadlineNanos() {
        return deadlineNanos;
    }

    public boolean isAbandoned(long now) {
        for (Query query : queries) {
            if (now - query.deadlineNanos() < 0 && !query.isAbandoned().getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    /** Tells the callers that this node seems cut off, so that they also try a node in another zone. */
    public void reportStall() {
        queries.forEach(query -> query.stallListener().run());
    }

    /** Passes each query its result; {@code results} is in the order of the jobs. */
    public void complete(List<JobResult> results) {
        completionListener.run();

        for (int index = 0; index < queries.size(); index++) {
            queries.get(index).callback().accept(results.get(index));
        }
    }
}
