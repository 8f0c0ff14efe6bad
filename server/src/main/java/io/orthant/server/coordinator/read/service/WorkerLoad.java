package io.orthant.server.coordinator.read.service;

import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/** Measures how busy evaluations keep this node's workers, for the coordinators that choose among replicas. */
final class WorkerLoad {
    /** Long against a task, and half of the coordinators' balancing period. */
    private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

    /** A new process replays its log and compiles its code. It reports a load that falls to zero over this time. */
    private static final long WARM_UP_NANOS = TimeUnit.SECONDS.toNanos(15);

    /** Several large tasks, so that one preempted task does not shrink the next ones. */
    private static final int PLAN_SAMPLE_COUNT = 1_024;

    private final EventLoop loop;
    private final Workers workers;
    private final long warmUpEndNanos;
    private final int workerCount;
    private final LongAdder busyNanos = new LongAdder();
    private volatile long nanosPerPlan = 1;
    private long windowStartNanos;
    private int busyPermille;

    WorkerLoad(Environment environment) {
        loop = environment.loop();
        workers = environment.workers();
        workerCount = workers.getParallelism();
        windowStartNanos = loop.getNanoTime();
        warmUpEndNanos = windowStartNanos + WARM_UP_NANOS;
    }

    long getNanoTime() {
        return loop.getNanoTime();
    }

    void simulatePass(int planCount) {
        workers.simulatePass(planCount);
    }

    int getWorkerCount() {
        return workerCount;
    }

    /** Any thread may call it. */
    void addBusyTime(long nanos) {
        busyNanos.add(nanos);
    }

    /** Any thread may call it; a race loses a sample. */
    void recordPass(long nanos, int planCount) {
        long previousNanos = nanosPerPlan;
        nanosPerPlan =
                Math.max(1, (previousNanos * PLAN_SAMPLE_COUNT + nanos) / (PLAN_SAMPLE_COUNT + Math.max(1, planCount)));
    }

    /** Returns the moving average of the time of one plan on one range, which is positive. */
    long getNanosPerPlan() {
        return nanosPerPlan;
    }

    /** Only the event loop may call it. */
    int getBusyPermille() {
        long elapsedNanos = loop.getNanoTime() - windowStartNanos;
        if (elapsedNanos >= WINDOW_NANOS) {
            int sample = (int) Math.min(1_000, busyNanos.sumThenReset() * 1_000 / workerCount / elapsedNanos);
            // Batches arrive in bursts, so one window is noisy; after an idle period the old value means nothing.
            busyPermille = elapsedNanos > 2 * WINDOW_NANOS ? sample : (busyPermille + sample) / 2;
            windowStartNanos += elapsedNanos;
        }
        return (int) Math.max(busyPermille, Math.max(0, warmUpEndNanos - loop.getNanoTime()) * 1_000 / WARM_UP_NANOS);
    }
}
