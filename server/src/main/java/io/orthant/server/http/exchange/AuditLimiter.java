package io.orthant.server.http.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** A token bucket per principal, which keeps the events of one principal from rotating all others out of the audit log. */
final class AuditLimiter {
    private final long nanosPerUnit;
    private final long burstNanos;

    /** When each principal has its whole burst again. */
    private final Map<String, Long> recoveryNanosByName = new HashMap<>();

    AuditLimiter(long burstAmount, long amountPerSecond) {
        nanosPerUnit = TimeUnit.SECONDS.toNanos(1) / amountPerSecond;
        burstNanos = burstAmount * nanosPerUnit;
    }

    /** An {@code amount} above the burst needs the whole burst. */
    synchronized boolean hasRoom(String principalName, long amount, long nowNanos) {
        long usedNanos = Math.max(0, recoveryNanosByName.getOrDefault(principalName, nowNanos) - nowNanos);
        return usedNanos == 0 || usedNanos + amount * nanosPerUnit <= burstNanos;
    }

    /** Takes at most what the principal has left. */
    synchronized void chargeAmount(String principalName, long amount, long nowNanos) {
        recoveryNanosByName.values().removeIf(recoveryNanos -> recoveryNanos - nowNanos <= 0);
        long usedNanos = recoveryNanosByName.getOrDefault(principalName, nowNanos) - nowNanos;
        recoveryNanosByName.put(principalName, nowNanos + Math.min(burstNanos, usedNanos + amount * nanosPerUnit));
    }

    synchronized boolean tryAcquire(String principalName, long amount, long nowNanos) {
        boolean hasRoom = hasRoom(principalName, amount, nowNanos);
        if (hasRoom) {
            chargeAmount(principalName, amount, nowNanos);
        }
        return hasRoom;
    }
}
