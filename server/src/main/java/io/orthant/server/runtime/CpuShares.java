package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.runtime.Workers.Priority;
import java.util.Arrays;

/** Divides a node's CPU time among the classes of work. The scheduler's lock guards it. See journal/one-scheduler.md. */
final class CpuShares {
    /**
     * Counts reserve this multiple of the time that they use. Their latency also depends on threads that the scheduler does
     * not run, such as the event loop and the collector, and those wait unless some cores are idle.
     */
    private static final double COUNT_HEADROOM_FACTOR = 3;

    private static final long UTILIZATION_WINDOW_NANOS = MILLISECONDS.toNanos(250);

    /** A limited class that was idle may use all cores for this long, so a short query runs at full speed. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    /** The virtual time that an idle class can save up: a few slices. */
    private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(10);

    private final int coreCount;
    private final DecayingSum countNanos;

    /** By class, the charged time divided by the share. */
    private final long[] virtualNanos = new long[Priority.values().length];

    /** By class, when its charges will have been paid off at the rate of its limit. */
    private final long[] repaymentNanos = new long[Priority.values().length];

    private long currentVirtualNanos;

    CpuShares(int coreCount, long now) {
        this.coreCount = coreCount;
        countNanos = new DecayingSum(UTILIZATION_WINDOW_NANOS, now);
        Arrays.fill(repaymentNanos, now);
    }

    /** Returns the fraction of the cores that a class gets whatever the others demand. */
    static double getGuaranteedShare(Priority priority) {
        return switch (priority) {
            case INTERACTIVE -> 0.5;
            case WRITE -> 0.2;
            case BULK, BACKGROUND -> 0.15;
            case LOG -> throw new IllegalArgumentException("priority LOG is not scheduled");
        };
    }

    /** Returns the cores that a class may use even if others are idle. */
    double getCoreLimit(Priority priority, long now) {
        double reservedCores = COUNT_HEADROOM_FACTOR * countNanos.getSum(now) / (double) UTILIZATION_WINDOW_NANOS;
        return Math.max(getGuaranteedShare(priority) * coreCount, coreCount - reservedCores);
    }

    /** Returns the time until a class that is about to be charged {@code pendingNanos} is within its limit; at most 0 if it is. */
    long getDelayNanos(Priority priority, long pendingNanos, long now) {
        return priority.isDeferrable()
                ? repaymentNanos[priority.ordinal()]
                        - now
                        + (long) ((double) pendingNanos / getCoreLimit(priority, now))
                : 0;
    }

    /** Returns the order of service: the class with the lowest value is furthest below its share. */
    long getVirtualNanos(Priority priority, long pendingNanos) {
        return Math.max(virtualNanos[priority.ordinal()], currentVirtualNanos - MAX_LAG_NANOS)
                + (long) ((double) pendingNanos / getGuaranteedShare(priority));
    }

    /** Records that a class gets a slice. */
    void recordStart(Priority priority) {
        virtualNanos[priority.ordinal()] = getVirtualNanos(priority, 0);
        currentVirtualNanos = Math.max(currentVirtualNanos, virtualNanos[priority.ordinal()]);
    }

    void chargeTime(Priority priority, long nanos, long now) {
        int index = priority.ordinal();
        virtualNanos[index] += (long) ((double) nanos / getGuaranteedShare(priority));
        if (priority == Priority.INTERACTIVE) {
            countNanos.addValue((double) nanos, now);
        } else if (priority.isDeferrable()) {
            double coreLimit = getCoreLimit(priority, now);
            long maxCreditNanos = (long) ((double) (BURST_NANOS * coreCount) / coreLimit);
            repaymentNanos[index] =
                    now + Math.max(repaymentNanos[index] - now, -maxCreditNanos) + (long) ((double) nanos / coreLimit);
        }
    }
}
