package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongToDoubleFunction;

/**
 * The token bucket of a class of work that gives way to counts. Its rate falls with the number of count slices that run or
 * wait, which also rises when the collector, the compiler or another process takes the cores. The scheduler's lock guards it.
 * See journal/one-scheduler.md.
 */
final class CpuBudget {

    /** At one count slice per core, the limit is a sixteenth of the cores. */
    private static final double LOAD_WEIGHT = 3;

    /** The balance saves up this much time at the current rate, which covers a late timer. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    /** A client that has used less than this in the last second is exempt, so its short query repays no other client's debt. */
    private static final long EXEMPT_NANOS = MILLISECONDS.toNanos(20);

    private static final long USAGE_WINDOW_NANOS = MILLISECONDS.toNanos(1_000);
    private static final int MAX_CLIENT_COUNT = 1_024;

    private final int coreCount;
    private final double guaranteedShare;
    /** From a time to the load of counts per core. */
    private final LongToDoubleFunction countLoad;

    private final Map<Long, DecayingSum> usedNanosByClient = new HashMap<>();
    private double balanceNanos;
    private long refillNanos;

    CpuBudget(int coreCount, double guaranteedShare, LongToDoubleFunction countLoad, long now) {
        this.coreCount = coreCount;
        this.guaranteedShare = guaranteedShare;
        this.countLoad = countLoad;
        refillNanos = now;
    }

    double getCoreLimit(long now) {
        double divisor = 1 + LOAD_WEIGHT * countLoad.applyAsDouble(now);
        return coreCount * Math.max(guaranteedShare, 1 / (divisor * divisor));
    }

    /** Returns 0 if the balance covers {@code pendingNanos}, and otherwise the time after which to ask again. */
    long getDelayNanos(long pendingNanos, long now) {
        refillBalance(pendingNanos, now);
        return Math.clamp((long) (((double) pendingNanos - balanceNanos) / getCoreLimit(now)), 0, BURST_NANOS);
    }

    boolean isExempt(long clientId, long now) {
        DecayingSum usedNanos = usedNanosByClient.get(clientId);
        return usedNanos == null || usedNanos.getSum(now) < EXEMPT_NANOS;
    }

    void chargeTime(long clientId, long nanos, long pendingNanos, long now) {
        refillBalance(pendingNanos, now);
        balanceNanos -= (double) nanos;
        if (usedNanosByClient.size() >= MAX_CLIENT_COUNT) {
            usedNanosByClient.values().removeIf(usedNanos -> usedNanos.getSum(now) < EXEMPT_NANOS);
        }
        usedNanosByClient
                .computeIfAbsent(clientId, _ -> new DecayingSum(USAGE_WINDOW_NANOS, now))
                .addValue((double) nanos, now);
    }

    private void refillBalance(long pendingNanos, long now) {
        double coreLimit = getCoreLimit(now);
        balanceNanos = Math.min(
                (double) pendingNanos + coreLimit * BURST_NANOS,
                balanceNanos + coreLimit * (double) (now - refillNanos));
        refillNanos = now;
    }
}
