package io.orthant.server.runtime;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Pins a worker to its own CPU during a long task. The kernel may otherwise leave several of them on one CPU for a whole
 * burst. In between they are unpinned, since a pinned thread wakes up more slowly. See journal/bursts.md.
 */
final class WorkerPinning {
    /** Under a lasting backlog, pinned workers would leave no CPU idle for the writes. */
    private static final double MAX_PINNED_SHARE = 0.2;

    /** The unused share that a worker may spend at once: longer than a burst. */
    private static final long MAX_CREDIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final class Worker {
        final BitSet ownCpu = new BitSet();
        long creditNanos = MAX_CREDIT_NANOS;
        long lastUnpinNanos;
    }

    private final BitSet allowedCpus = CpuAffinity.getCpus();
    private final ThreadLocal<Worker> workers;
    private final LongSupplier clock;
    private final boolean isEnabled;

    /** This is node {@code nodeIndex} of the {@code nodeCount} that share the CPUs of the calling thread. */
    WorkerPinning(int workerCount, int nodeIndex, int nodeCount, LongSupplier clock) {
        this.clock = clock;
        int[] cpus = allowedCpus.stream().toArray();
        // With fewer workers than CPUs, as under a container's quota, the chosen CPUs could be those of a busy
        // neighbor.
        isEnabled = CpuAffinity.hasManyCpus() && workerCount * nodeCount >= cpus.length;
        AtomicInteger nextPosition = new AtomicInteger(nodeIndex);
        workers = ThreadLocal.withInitial(() -> {
            Worker worker = new Worker();
            worker.lastUnpinNanos = clock.getAsLong();
            // Interleaving the nodes spreads the CPUs that two workers must share over all of them.
            worker.ownCpu.set(cpus[nextPosition.getAndAdd(nodeCount) % cpus.length]);
            return worker;
        });
    }

    void runPinned(Runnable task) {
        if (!isEnabled) {
            task.run();
            return;
        }
        Worker worker = workers.get();
        long startNanos = clock.getAsLong();
        long earnedNanos = (long) (MAX_PINNED_SHARE / (1 - MAX_PINNED_SHARE) * (startNanos - worker.lastUnpinNanos));
        long creditNanos = Math.min(MAX_CREDIT_NANOS, worker.creditNanos + earnedNanos);
        if (creditNanos <= 0) {
            task.run();
            return;
        }
        CpuAffinity.setCpus(worker.ownCpu);
        try {
            task.run();
        } finally {
            CpuAffinity.setCpus(allowedCpus);
            worker.lastUnpinNanos = clock.getAsLong();
            worker.creditNanos = creditNanos - (worker.lastUnpinNanos - startNanos);
        }
    }
}
