package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The moving average of a number of slices that run or wait, like the kernel's load average. It is not thread-safe. */
final class LoadAverage {
    /** Long against the batches in which counts arrive, and short against a latency target of 1 s. */
    private static final long WINDOW_NANOS = MILLISECONDS.toNanos(200);

    private final int maxSliceCount;
    private int sliceCount;
    private long updateNanos;
    private double average;

    /** @param maxSliceCount more slices add no load, since even a single count queues one for each range */
    LoadAverage(int maxSliceCount, long now) {
        this.maxSliceCount = maxSliceCount;
        updateNanos = now;
    }

    void addSlices(int change, long now) {
        average = getAverage(now);
        updateNanos = now;
        sliceCount += change;
    }

    double getAverage(long now) {
        int load = Math.min(sliceCount, maxSliceCount);
        return load + (average - load) * StrictMath.exp((double) (updateNanos - now) / WINDOW_NANOS);
    }
}
