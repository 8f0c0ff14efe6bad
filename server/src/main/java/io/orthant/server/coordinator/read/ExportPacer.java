package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;

/**
 * Limits the rate at which a node starts export blocks, in inverse proportion to the mean number of interactive jobs that
 * are queued or running per worker. That number grows with the rate of counts and with their queueing delay; at zero there
 * is no limit. Thread priority cannot do this, since most of a block's cost is in HTTP, transport and garbage collection.
 * See journal/export-pacing.md. Only the event loop may call it.
 */
final class ExportPacer implements Executor {
    /** Far below the transfer timeouts of the clients and the expiry of a pin. */
    static final long MAX_WAIT_NANOS = SECONDS.toNanos(4);

    /** The interval between blocks at one job per worker. A shorter one left the tail latency of counts unchanged. */
    private static final long BLOCK_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

    /** Keeps an export going while counts overload the node, and bounds the delay of the timer. */
    private static final long MAX_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

    /** Unused budget accumulates up to this many blocks, so that a small export does not wait. */
    private static final int BURST_BLOCK_COUNT = 16;

    /** The time constant of the mean: many batches of counts, but less than the latency limit of 1 s. */
    private static final double DECAY_NANOS = MILLISECONDS.toNanos(500);

    /** Above 300 exports with 8 requests each (I8). The excess goes on to admission control. */
    private static final int MAX_WAITING_COUNT = 4_096;

    private record Waiter(Runnable task, long deadlineNanos) {}

    private final EventLoop loop;
    private final int workerCount;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private double meanJobCount;
    private long lastDecayNanos;
    private long nextStartNanos;
    private boolean isTimerSet;

    ExportPacer(EventLoop loop, int workerCount) {
        this.loop = loop;
        this.workerCount = workerCount;
        lastDecayNanos = loop.getNanoTime();
        nextStartNanos = lastDecayNanos;
    }

    /** Adds the sum of the times that some interactive jobs have spent on this node, queueing included. */
    void recordJobTime(long nanos) {
        decayMean(loop.getNanoTime());
        meanJobCount += nanos / DECAY_NANOS;
    }

    /** Runs {@code task}, which reads one block, in order of arrival and within {@link #MAX_WAIT_NANOS}. */
    @Override
    public void execute(Runnable task) {
        waiters.add(new Waiter(task, loop.getNanoTime() + MAX_WAIT_NANOS));
        startDueTasks();
    }

    private void startDueTasks() {
        long now = loop.getNanoTime();
        decayMean(now);
        long intervalNanos = Math.min(MAX_INTERVAL_NANOS, (long) (BLOCK_INTERVAL_NANOS * meanJobCount / workerCount));
        while (!waiters.isEmpty()) {
            long budgetNanos = Math.min(now - nextStartNanos, BURST_BLOCK_COUNT * intervalNanos);
            long delayNanos = Math.min(-budgetNanos, waiters.getFirst().deadlineNanos() - now);
            if (delayNanos > 0 && waiters.size() <= MAX_WAITING_COUNT) {
                setTimer(delayNanos);
                return;
            }
            nextStartNanos = now - Math.max(0, budgetNanos) + intervalNanos;
            loop.execute(waiters.removeFirst().task());
        }
    }

    private void setTimer(long delayNanos) {
        if (!isTimerSet) {
            isTimerSet = true;
            loop.schedule(delayNanos, () -> {
                isTimerSet = false;
                startDueTasks();
            });
        }
    }

    private void decayMean(long now) {
        meanJobCount *= StrictMath.exp((lastDecayNanos - now) / DECAY_NANOS);
        lastDecayNanos = now;
    }
}
