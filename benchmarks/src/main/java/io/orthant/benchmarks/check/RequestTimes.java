package io.orthant.benchmarks.check;

/** When an update request took effect: between its first attempt and the acknowledgement of its last. */
public record RequestTimes(long requestIndex, long sentNanos, long acknowledgedNanos) {
    /** Returns the times of a request that an earlier run completed. */
    public static RequestTimes ofEarlierRun(long requestIndex) {
        return new RequestTimes(requestIndex, Long.MIN_VALUE, Long.MIN_VALUE);
    }
}
