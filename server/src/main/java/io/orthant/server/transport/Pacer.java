package io.orthant.server.transport;

import io.orthant.server.runtime.EventLoop;
import java.util.function.IntSupplier;

/**
 * Runs a flush task on request: at once when idle, and otherwise after a pause in proportion to the previous flush, so
 * that batches grow with the load. Only the event loop may call it.
 */
public final class Pacer {
    private final EventLoop loop;
    private final Pacing pacing;
    private final IntSupplier flushTask;
    private long nextFlushNanos;
    private boolean isRequested;
    private boolean isActive;

    /** @param flushTask returns the number of items that it has sent; it may request another flush */
    public Pacer(EventLoop loop, Pacing pacing, IntSupplier flushTask) {
        this.loop = loop;
        this.pacing = pacing;
        this.flushTask = flushTask;
        nextFlushNanos = loop.getNanoTime() - pacing.burstNanos();
    }

    /** The flush runs after the tasks that are queued now, so their items share it. */
    public void requestFlush() {
        isRequested = true;
        if (isActive) {
            return;
        }
        isActive = true;
        long delayNanos = nextFlushNanos - loop.getNanoTime();
        if (delayNanos > 0) {
            loop.schedule(delayNanos, this::runFlush);
        } else {
            loop.execute(this::runFlush);
        }
    }

    /** Like {@link #requestFlush}, but a flush that is due runs before this method returns. */
    public void flushOrSchedule() {
        if (isActive || nextFlushNanos - loop.getNanoTime() > 0) {
            requestFlush();
        } else {
            isActive = true;
            runFlush();
        }
    }

    private void runFlush() {
        isRequested = false;
        long nowNanos = loop.getNanoTime();
        long creditNanos = Math.clamp(nowNanos - nextFlushNanos, 0, pacing.burstNanos());
        long pauseNanos = Math.min(flushTask.getAsInt() * pacing.nanosPerItem(), pacing.maxPauseNanos());
        nextFlushNanos = nowNanos - creditNanos + pauseNanos;
        isActive = false;
        if (isRequested) {
            requestFlush();
        }
    }
}
