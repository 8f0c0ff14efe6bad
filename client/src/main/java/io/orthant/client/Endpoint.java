package io.orthant.client;

import java.net.URI;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A node's URL and what the client has observed of its health. Thread-safe. */
final class Endpoint {
    /** A healthy node has a head start, so it seldom loses even one race against a hedge. */
    private static final int MAX_LOST_RACES = 3;

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A burst can delay a check this long, and a suspicion sends all of the node's requests a second time. */
    private static final long MIN_CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    final URI url;
    /** Null until discovery has reported one. */
    volatile @Nullable String zone;

    /** Whether the latest discovery has reported the node as down or dead. */
    volatile boolean isListedDown;

    private volatile boolean isSuspected;
    private boolean isCheckPending;
    private long checkStartNanos;
    private long lastSuccessNanos = System.nanoTime();
    private long suspectedSinceNanos;
    private long nextProbeNanos;
    private int lostRaceCount;

    Endpoint(URI url) {
        this.url = url;
    }

    boolean isSuspected() {
        return isSuspected;
    }

    synchronized void recordWin() {
        lastSuccessNanos = System.nanoTime();
        lostRaceCount = 0;
    }

    /** Records that another node answered first. Returns whether this node is now suspected. */
    synchronized boolean recordLostRace(long sentNanos) {
        boolean isSilent = lastSuccessNanos - sentNanos < 0;
        if (isSilent || ++lostRaceCount >= MAX_LOST_RACES) {
            suspect();
        }
        return isSuspected;
    }

    synchronized void suspect() {
        if (!isSuspected) {
            isSuspected = true;
            suspectedSinceNanos = System.nanoTime();
            nextProbeNanos = suspectedSinceNanos + PROBE_INTERVAL_NANOS;
        }
    }

    synchronized long getLastSuccessNanos() {
        return lastSuccessNanos;
    }

    synchronized boolean becameSuspectedAfter(long nanos) {
        return isSuspected && suspectedSinceNanos - nanos >= 0;
    }

    synchronized void clearSuspicion() {
        isSuspected = false;
        lostRaceCount = 0;
    }

    /** Returns true, and expects {@link #finishCheck}, unless a liveness check is already pending. */
    synchronized boolean tryStartCheck(long now) {
        if (isCheckPending || isSuspected) {
            return false;
        }
        isCheckPending = true;
        checkStartNanos = now;
        return true;
    }

    synchronized void finishCheck() {
        isCheckPending = false;
    }

    /** Returns whether the suspicion is new. */
    synchronized boolean suspectIfCheckOverdue(long now, long timeoutNanos) {
        if (isSuspected || !isCheckPending || now - checkStartNanos < Math.max(MIN_CHECK_NANOS, timeoutNanos)) {
            return false;
        }
        suspect();
        return true;
    }

    /** Returns whether the node is neither suspected nor being checked. */
    synchronized boolean isResponsive() {
        return !isSuspected && !isCheckPending;
    }

    boolean sharesZoneWithAny(Collection<Endpoint> others) {
        String ownZone = zone;
        for (Endpoint other : others) {
            if (ownZone != null && ownZone.equals(other.zone)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the time until the next probe is due, which is negative once it is overdue. */
    synchronized long getProbeDelayNanos(long now) {
        return nextProbeNanos - now;
    }

    /** Returns true at most once per probe interval. */
    synchronized boolean tryStartProbe() {
        long now = System.nanoTime();
        if (now - nextProbeNanos < 0) {
            return false;
        }
        nextProbeNanos = now + PROBE_INTERVAL_NANOS;
        return true;
    }
}
