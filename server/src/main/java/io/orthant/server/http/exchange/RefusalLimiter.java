package io.orthant.server.http.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Limits each token's forbidden requests, whose events would otherwise rotate all others out of the audit log. */
final class RefusalLimiter {
    static final int BURST_COUNT = 1000;
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** When each principal has its whole burst again. */
    private final Map<String, Long> recoveryNanosByName = new HashMap<>();

    synchronized boolean tryAcquire(String principalName, long nowNanos) {
        recoveryNanosByName.values().removeIf(recoveryNanos -> recoveryNanos - nowNanos <= 0);
        long recoveryNanos = recoveryNanosByName.getOrDefault(principalName, nowNanos) + PERIOD_NANOS;
        if (recoveryNanos - nowNanos > BURST_COUNT * PERIOD_NANOS) {
            return false;
        }
        recoveryNanosByName.put(principalName, recoveryNanos);
        return true;
    }
}
