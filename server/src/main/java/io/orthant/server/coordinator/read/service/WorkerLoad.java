package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers;

/** Measures the time of a count on one range, which limits the size of a pass. */
final class WorkerLoad {

    /** Several large tasks, so that one preempted task does not shrink the next ones. */
    private static final int PLAN_SAMPLE_COUNT = 1_024;

    private final EventLoop loop;
    private final Workers workers;
    private final Counter passCounter;
    private final Counter planCounter;
    private final Counter maintainedCounter;

    private volatile long nanosPerPlan = 1;

    WorkerLoad(Environment environment) {
        loop = environment.loop();
        workers = environment.workers();
        passCounter = environment.metrics().counter("orthant.read.passes");
        planCounter = environment.metrics().counter("orthant.read.pass.counts");
        maintainedCounter = environment.metrics().counter("orthant.read.maintained.counts");
    }

    long getNanoTime() {
        return loop.getNanoTime();
    }

    int getWorkerCount() {
        return workers.getParallelism();
    }

    void simulatePass(int planCount) {
        workers.simulatePass(planCount);
    }

    void recordMaintainedCounts(int count) {
        maintainedCounter.increment(count);
    }

    /** Any thread may call it; a race loses a sample. */
    void recordPass(long nanos, int planCount) {
        passCounter.increment();
        planCounter.increment(planCount);
        long previousNanos = nanosPerPlan;
        nanosPerPlan =
                Math.max(1, (previousNanos * PLAN_SAMPLE_COUNT + nanos) / (PLAN_SAMPLE_COUNT + Math.max(1, planCount)));
    }

    /** Returns the moving average of the time of one plan on one range, which is positive. */
    long getNanosPerPlan() {
        return nanosPerPlan;
    }
}
