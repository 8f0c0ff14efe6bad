package io.orthant.server.runtime;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Pins each worker of a pool to its own CPU while tasks queue up. The kernel may otherwise leave several of them on one CPU
 * for a whole burst. Without a backlog they are unpinned, since a pinned thread wakes up more slowly. See
 * journal/bursts.md.
 */
final class WorkerPinning {
    /** A task waits this long only if no worker was idle. */
    static final long BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    /** Above this share of late tasks the backlog is lasting, and pinned workers would leave no CPU idle for the writes. */
    private static final double MAX_LATE_SHARE = 0.15;

    /** About two seconds of a busy worker's tasks, and many times those of a burst. */
    static final int LATE_SHARE_SAMPLE_COUNT = 4_096;

    private static final class Worker {
        final BitSet ownCpu = new BitSet();
        boolean isPinned;
        double lateShare;
    }

    private final BitSet allowedCpus =
            "Linux".equals(System.getProperty("os.name")) ? CpuAffinity.getCpus() : new BitSet();
    private final ThreadLocal<Worker> workers;
    private final boolean isEnabled;

    /** This is node {@code nodeIndex} of the {@code nodeCount} that share the CPUs of the calling thread. */
    WorkerPinning(int workerCount, int nodeIndex, int nodeCount) {
        int[] cpus = allowedCpus.stream().toArray();
        // With fewer workers than CPUs, as under a container's quota, the chosen CPUs could be those of a busy
        // neighbor.
        isEnabled = cpus.length > 1 && workerCount * nodeCount >= cpus.length;
        AtomicInteger nextPosition = new AtomicInteger(nodeIndex);
        workers = ThreadLocal.withInitial(() -> {
            Worker worker = new Worker();
            // Interleaving the nodes spreads the CPUs that two workers must share over all of them.
            worker.ownCpu.set(cpus[nextPosition.getAndAdd(nodeCount) % cpus.length]);
            return worker;
        });
    }

    /** A worker calls this before a task that has waited for {@code queueNanos}. */
    void adjustAffinity(long queueNanos, boolean hasQueuedTasks) {
        if (!isEnabled) {
            return;
        }
        Worker worker = workers.get();
        boolean isLate = queueNanos >= BACKLOG_NANOS;
        worker.lateShare += ((isLate ? 1 : 0) - worker.lateShare) / LATE_SHARE_SAMPLE_COUNT;
        boolean shouldPin = worker.lateShare < MAX_LATE_SHARE && (isLate || (worker.isPinned && hasQueuedTasks));
        if (shouldPin != worker.isPinned) {
            worker.isPinned = shouldPin;
            CpuAffinity.setCpus(shouldPin ? worker.ownCpu : allowedCpus);
        }
    }
}
