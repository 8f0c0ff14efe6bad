package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The token bucket of a class of work that gives way to counts. Its rate falls with the number of count slices that run or
 * wait, which also rises when the collector, the compiler or another process takes the cores. The scheduler's lock guards it.
 * See journal/one-scheduler.md.
 */
final class CpuBudget {

    /** At one count slice per core, the limit is a sixteenth of the cores. */
    private static final double LOAD_WEIGHT = Double.parseDouble(System.getProperty("x.weight", "3"));

    /** A class that was idle may use all cores for this long, so a short query runs at full speed. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    private final int coreCount;
    private final double guaranteedShare;
    private final LoadAverage countLoad;
    private double balanceNanos;
    private long refillNanos;

    CpuBudget(int coreCount, double guaranteedShare, LoadAverage countLoad, long now) {
        this.coreCount = coreCount;
        this.guaranteedShare = guaranteedShare;
        this.countLoad = countLoad;
        refillNanos = now;
    }

    double getCoreLimit(long now) {
        double divisor = 1 + LOAD_WEIGHT * countLoad.getAverage(now) / coreCount;
        return coreCount * Math.max(guaranteedShare, 1 / (divisor * divisor));
    }

    /** Returns 0 if the balance covers {@code pendingNanos}, and otherwise the time after which to ask again. */
    long getDelayNanos(long pendingNanos, long now) {
        double coreLimit = getCoreLimit(now);
        balanceNanos =
                Math.min((double) (BURST_NANOS * coreCount), balanceNanos + coreLimit * (double) (now - refillNanos));
        refillNanos = now;
        return Math.clamp((long) (((double) pendingNanos - balanceNanos) / coreLimit), 0, BURST_NANOS);
    }

    void chargeTime(long nanos, long now) {
        long _ = getDelayNanos(0, now);
        balanceNanos -= (double) nanos;
    }
}
