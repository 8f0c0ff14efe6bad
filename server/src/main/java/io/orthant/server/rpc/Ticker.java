package io.orthant.server.rpc;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * One timer for all reads in progress, which runs only while there are any.
 *
 * <p>It also provides <em>observed time</em>, which stands still while this node is idle or paused. Silence is measured
 * in it, so that a node does not blame its peers for its own garbage collection.
 */
public final class Ticker {
    /** Short against the probe timeout, and at 500 wake-ups per second below 1% of a core. */
    private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private final EventLoop loop;
    private final ArrayDeque<BooleanSupplier> pollers = new ArrayDeque<>();
    private boolean isRunning;
    private long lastTickNanos;
    private long observedNanos;

    public Ticker(EventLoop loop) {
        this.loop = loop;
    }

    /** Calls {@code poller} on every tick until it returns false. */
    public void addPoller(BooleanSupplier poller) {
        pollers.add(poller);
        if (!isRunning) {
            isRunning = true;
            lastTickNanos = loop.getNanoTime();
            loop.schedule(PERIOD_NANOS, this::runPollers);
        }
    }

    public long getObservedNanos() {
        return observedNanos;
    }

    private void runPollers() {
        long now = loop.getNanoTime();
        observedNanos += Math.min(now - lastTickNanos, 2 * PERIOD_NANOS);
        lastTickNanos = now;
        for (int remaining = pollers.size(); remaining > 0; remaining--) {
            BooleanSupplier poller = pollers.remove();
            if (poller.getAsBoolean()) {
                pollers.add(poller);
            }
        }
        isRunning = !pollers.isEmpty();
        if (isRunning) {
            loop.schedule(PERIOD_NANOS, this::runPollers);
        }
    }
}
