package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.Counter;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.Workers;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Measures the time of a count on each range, which limits the size of a pass. Any thread may call it. */
final class WorkerLoad {

    /** A full pass, so that one preempted pass of a few plans does not shrink the next ones. */
    private static final int PLAN_SAMPLE_COUNT = 256;

    private final EventLoop loop;
    private final Workers workers;
    private final Counter passCounter;
    private final Counter planCounter;
    private final Counter maintainedCounter;

    /** Ranges differ in their sizes and edits, and the last is often empty. An entry outlasts its replica, at about 80 bytes. */
    private final Map<Long, Long> nanosPerPlanByRangeId = new ConcurrentHashMap<>();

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

    /** A race loses a sample. */
    void recordPass(long rangeId, long nanos, int planCount) {
        passCounter.increment();
        planCounter.increment(planCount);
        long sampleNanos = getNanosPerPlan(rangeId) * PLAN_SAMPLE_COUNT + nanos;
        nanosPerPlanByRangeId.put(rangeId, Math.max(1, sampleNanos / (PLAN_SAMPLE_COUNT + Math.max(1, planCount))));
    }

    /** Returns the moving average of the time of one plan on a range, which is positive. */
    long getNanosPerPlan(long rangeId) {
        return nanosPerPlanByRangeId.getOrDefault(rangeId, 1L);
    }
}
