package io.orthant.server.coordinator.read.protocol;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * How the evaluators schedule a job. Only they know the data, so a job starts in the first class that its size allows. An evaluator
 * that estimates a higher cost than the class permits <em>defers</em> the job, and its coordinator repeats it in the next class.
 * See journal/scheduling-by-cost.md.
 */
public enum CostClass {
    /** May share frames and passes with other jobs, which then wait for it. */
    NARROW(MILLISECONDS.toNanos(4), 64, 8 << 10),

    /** Has frames of its own. It takes idle cores, and otherwise shares its client's turns with the narrow jobs. */
    WIDE(MILLISECONDS.toNanos(40), 256, 128 << 10),

    /** Runs at the low priority of exports and imports. */
    BULK(Long.MAX_VALUE, Integer.MAX_VALUE, Long.MAX_VALUE);

    private final long maxRangeNanos;
    private final int maxValueCount;

    /** Every evaluating node parses the text, in about 30 ns per character. */
    private final long maxTextLength;

    CostClass(long maxRangeNanos, int maxValueCount, long maxTextLength) {
        this.maxRangeNanos = maxRangeNanos;
        this.maxValueCount = maxValueCount;
        this.maxTextLength = maxTextLength;
    }

    /** Returns the first class that allows a job with {@code valueCount} results and expressions of {@code textLength} characters. */
    public static CostClass selectBySize(int valueCount, long textLength) {
        CostClass costClass = NARROW;
        while (valueCount > costClass.maxValueCount || textLength > costClass.maxTextLength) {
            costClass = costClass.getNext();
        }
        return costClass;
    }

    /** Returns the limit of a job's estimated CPU time on one range. */
    public long getMaxRangeNanos() {
        return maxRangeNanos;
    }

    public CostClass getNext() {
        return this == NARROW ? WIDE : BULK;
    }
}
