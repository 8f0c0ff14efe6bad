package io.orthant.server.coordinator.read.quorum;

import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.trace.RoundTrip;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queries with one scope and mode that travel together. All of them began before the batch was formed. */
public final class Batch {
    private final List<Query> queries;
    private final List<Job> jobs;
    private final long deadlineNanos;
    private final BooleanSupplier isInBurst;
    private @Nullable Runnable slotReleaser;
    private Runnable completionListener = () -> {};
    private @Nullable RoundTrip lastRoundTrip;

    /** Creates a batch that holds no slot. */
    public Batch(Query query) {
        this(List.of(query), () -> {}, () -> false);
    }

    public Batch(List<Query> queries, Runnable slotReleaser, BooleanSupplier isInBurst) {
        this.isInBurst = isInBurst;
        this.queries = queries;
        this.slotReleaser = slotReleaser;
        jobs = new ArrayList<>(queries.size());
        long latest = queries.getFirst().deadlineNanos();
        for (Query query : queries) {
            jobs.add(query.job());
            latest = query.deadlineNanos() - latest > 0 ? query.deadlineNanos() : latest;
        }
        deadlineNanos = latest;
    }

    public void setCompletionListener(Runnable listener) {
        completionListener = listener;
    }

    void setLastRoundTrip(RoundTrip trip) {
        lastRoundTrip = trip;
    }

    /** {@code subject} describes the replies that are missing. */
    void beginWait(Supplier<String> subject) {
        for (Query query : queries) {
            query.trace().beginWait(Stage.REPLICAS, subject);
        }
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

    /** Returns whether this coordinator is serving a burst, which may have begun after this batch. */
    public boolean isInBurst() {
        return isInBurst.getAsBoolean();
    }

    public boolean isAbandoned(long now) {
        for (Query query : queries) {
            if (now - query.deadlineNanos() < 0 && !query.isAbandoned().getAsBoolean()) {
                return false;
            }
        }
        return true;
    }

    /** Lets the next batch start, because this one has ended or waits for a failure rather than for capacity. */
    public void releaseSlot() {
        Runnable releaser = slotReleaser;
        slotReleaser = null;
        if (releaser != null) {
            releaser.run();
        }
    }

    /** Passes each query its result; {@code results} is in the order of the jobs. */
    public void complete(List<JobResult> results) {
        completionListener.run();
        releaseSlot();
        for (int index = 0; index < queries.size(); index++) {
            if (lastRoundTrip != null) {
                queries.get(index).trace().addRoundTrip(lastRoundTrip);
            }
            if (results.get(index).status() != JobResult.Status.TIMEOUT) {
                queries.get(index).trace().beginWait(Stage.OTHER, null);
            }
            queries.get(index).callback().accept(results.get(index));
        }
    }
}
