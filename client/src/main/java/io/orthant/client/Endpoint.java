package io.orthant.client;

import java.net.URI;
import java.util.concurrent.TimeUnit;

/** A node's URL and what the client has observed of its health. Thread-safe. */
final class Endpoint {
    /** A healthy node has a head start, so it seldom loses even one race against a hedge. */
    private static final int MAX_LOST_RACES = 3;

    private static final long PROBE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    final URI url;
    private volatile boolean isSuspected;
    private long lastSuccessNanos = System.nanoTime();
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
            nextProbeNanos = System.nanoTime() + PROBE_INTERVAL_NANOS;
        }
    }

    synchronized void clearSuspicion() {
        isSuspected = false;
        lostRaceCount = 0;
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
