package io.orthant.server.replica.group;

import io.orthant.server.runtime.Workers;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Runs the jobs that apply updates to the ranges of one node, on the {@code APPLY} workers. A typical job takes about as long as waking
 * a thread, so a worker takes several at a time, and hands their completions to the event loop together. Any thread may call it.
 */
public final class ApplyQueue {
    /** About 0.2 ms of work. Each such amount of unfinished work gets a worker, and a worker takes as much at a time. */
    static final int BYTES_PER_WORKER = 16 << 10;

    interface Job {
        /** Returns the size of the entries that the job applies, as a measure of its work. */
        long getByteCount();

        /** Runs on a worker, and returns what the event loop must do afterwards. */
        @Nullable
        Runnable runOnWorker();
    }

    private final Workers workers;
    private final Executor loop;
    private final Queue<Job> jobs = new ArrayDeque<>();

    /** Of the waiting and the running jobs. */
    private long unfinishedBytes;

    /** The workers that have been requested and have not found the queue empty since. */
    private int workerCount;

    /** Those of them that are running jobs. */
    private int busyWorkerCount;

    public ApplyQueue(Workers workers, Executor loop) {
        this.workers = workers;
        this.loop = loop;
    }

    /** {@link #startWorkers} must follow. */
    synchronized void addJob(Job job) {
        jobs.add(job);
        unfinishedBytes += job.getByteCount();
    }

    public void startWorkers() {
        int addedCount;
        synchronized (this) {
            long neededCount = Math.min(
                    Math.min(1 + unfinishedBytes / BYTES_PER_WORKER, (long) busyWorkerCount + jobs.size()),
                    Workers.Priority.APPLY.getWorkerCount(workers.getParallelism()));
            addedCount = (int) Math.max(0, neededCount - workerCount);
            workerCount += addedCount;
        }
        for (int index = 0; index < addedCount; index++) {
            workers.execute(Workers.Priority.APPLY, this::runJobs);
        }
    }

    private void runJobs() {
        List<Job> taken = new ArrayList<>();
        while (replaceJobs(taken)) {
            List<Runnable> completions = new ArrayList<>(taken.size());
            for (Job job : taken) {
                Runnable completion = job.runOnWorker();
                if (completion != null) {
                    completions.add(completion);
                }
            }
            if (!completions.isEmpty()) {
                loop.execute(() -> completions.forEach(Runnable::run));
            }
        }
    }

    /** Replaces the finished jobs in {@code taken} by waiting ones. If there are none, the calling worker must end. */
    private synchronized boolean replaceJobs(List<Job> taken) {
        busyWorkerCount -= taken.isEmpty() ? 0 : 1;
        taken.forEach(job -> unfinishedBytes -= job.getByteCount());
        taken.clear();
        long takenBytes = 0;
        while (!jobs.isEmpty()
                && (taken.isEmpty() || takenBytes + jobs.element().getByteCount() <= BYTES_PER_WORKER)) {
            taken.add(jobs.remove());
            takenBytes += taken.getLast().getByteCount();
        }
        if (taken.isEmpty()) {
            workerCount--;
            return false;
        }
        busyWorkerCount++;
        return true;
    }
}
