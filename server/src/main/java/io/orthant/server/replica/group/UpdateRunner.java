package io.orthant.server.replica.group;

import io.orthant.server.runtime.Workers;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Applies the small updates that one flush has collected, to several ranges in parallel. The event loop takes part and waits for
 * the end, so its other tasks never see a range that is being edited in place. See journal/compact-profile.md.
 */
public final class UpdateRunner {
    /** About 2 ms of work, so only a backlog takes the risk that the loop waits for a preempted worker. */
    private static final int MIN_BYTES_PER_THREAD = 48 << 10;

    /** Bounds the time for which one flush keeps the loop from heartbeats and counts. */
    private static final int MAX_PENDING_BYTES = 512 << 10;

    private record Job(Runnable edit, Runnable completion) {}

    private final Workers workers;
    private List<Job> pendingJobs = new ArrayList<>();
    private long pendingBytes;

    public UpdateRunner(Workers workers) {
        this.workers = workers;
    }

    /** Returns whether further updates should wait for the next flush. */
    boolean isFull() {
        return pendingBytes >= MAX_PENDING_BYTES;
    }

    /** {@code edit} runs on any thread, and {@code completion} on the event loop after all edits. */
    void addJob(long entryBytes, Runnable edit, Runnable completion) {
        pendingJobs.add(new Job(edit, completion));
        pendingBytes += entryBytes;
    }

    /** Runs the added jobs. It waits only for edits that a worker has begun, and throws if one of them does. */
    public void runJobs() {
        if (pendingJobs.isEmpty()) {
            return;
        }
        List<Job> jobs = pendingJobs;
        long threadCount =
                Math.min(pendingBytes / MIN_BYTES_PER_THREAD, Math.min(jobs.size(), workers.getParallelism() / 2));
        pendingJobs = new ArrayList<>();
        pendingBytes = 0;

        AtomicInteger nextIndex = new AtomicInteger();
        AtomicInteger unfinishedCount = new AtomicInteger(jobs.size());
        CompletableFuture<Boolean> end = new CompletableFuture<>();
        Runnable editor = () -> {
            try {
                for (int index = nextIndex.getAndIncrement();
                        index < jobs.size();
                        index = nextIndex.getAndIncrement()) {
                    jobs.get(index).edit().run();
                    if (unfinishedCount.decrementAndGet() == 0) {
                        end.complete(true);
                    }
                }
            } catch (RuntimeException | Error e) {
                end.completeExceptionally(e);
                throw e;
            }
        };
        for (int index = 1; index < threadCount; index++) {
            workers.execute(Workers.Priority.WRITE, editor);
        }
        editor.run();
        end.join();
        jobs.forEach(job -> job.completion().run());
    }
}
