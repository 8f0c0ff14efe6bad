package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a node starts the steps of exports and imports. The rate is in cores, as estimated CPU time per
 * second. It halves when a count is slow, grows while counts are fast, and has no effective limit without counts. Thread
 * priority cannot do this, since most of the cost is in HTTP, transport, garbage collection and other nodes. See
 * journal/bulk-pacing.md. Only the event loop may call it, except for {@link #awaitTurn}.
 */
public final class BulkPacer {
    /** The kinds that have waiting steps get equal shares of the rate. */
    public enum Kind {
        /** Its wait counts against the client's query timeout. */
        EXPORT_PLAN(SECONDS.toNanos(2)),
        EXPORT_START(MAX_WAIT_NANOS),
        /** A later block of a stream, which would otherwise queue behind all new requests each time. */
        EXPORT_BLOCK(MAX_WAIT_NANOS),
        IMPORT_BATCH(MAX_WAIT_NANOS);

        private final long maxWaitNanos;

        Kind(long maxWaitNanos) {
            this.maxWaitNanos = maxWaitNanos;
        }
    }

    /** Far below the transfer timeouts of the clients and the expiry of a pin. */
    static final long MAX_WAIT_NANOS = SECONDS.toNanos(4);

    /** Leaves room below the goal of 75 ms for the client's side, and for the time until the rate has fallen. */
    static final long SLOW_COUNT_NANOS = MILLISECONDS.toNanos(30);

    /** At this latency, 300 analysts can no longer send 2,000 counts per second, so a backlog would not drain. */
    static final long OVERLOADED_COUNT_NANOS = MILLISECONDS.toNanos(150);

    /** For this long after such a count, the rate is divided by {@link #OVERLOAD_DIVISOR}, also below its minimum. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(500);

    static final int OVERLOAD_DIVISOR = 4;

    /** Longer than a slow count, so that one stall halves the rate once. */
    private static final long PERIOD_NANOS = MILLISECONDS.toNanos(100);

    /** Doubles the rate in a second; it settles where about one period in eleven has a slow count. */
    private static final double GROWTH_FACTOR = 1.07;

    /** Keeps bulk work going while counts are slow for another reason. On small VMs a step costs several times its estimate. */
    static final double MIN_CORES_PER_WORKER = 0.005;

    /** Unused rate is not kept above this, or twice the used one, so hundreds of exports cannot start at once. */
    private static final double START_CORES_PER_WORKER = 2 * MIN_CORES_PER_WORKER;

    /** A node without a count for this long has no interactive load. */
    private static final long IDLE_NANOS = SECONDS.toNanos(1);

    /** The budget accumulates up to this, so that a small export does not wait. */
    private static final long MIN_BURST_COST_NANOS = MILLISECONDS.toNanos(8);

    /** The longest timer, so a new rate or deadline takes effect soon. The budget also accumulates for this long. */
    private static final long MAX_TIMER_NANOS = MILLISECONDS.toNanos(10);

    /** Above 300 exports with 8 requests each (I8). The excess starts at once, and meets the limit of exports. */
    private static final int MAX_WAITING_COUNT = 4_096;

    private record Step(long costNanos, long deadlineNanos, Runnable task) {}

    private static final class StepQueue {
        final ArrayDeque<Step> steps = new ArrayDeque<>();

        /** The virtual time of start-time fair queueing. */
        long servedNanos;

        long lastStartNanos;

        /** Spreads the steps evenly up to the last deadline; those of a burst would otherwise expire as a burst. */
        long getForcedStartNanos() {
            long spanNanos = steps.getLast().deadlineNanos() - lastStartNanos;
            return lastStartNanos
                    + Math.min(spanNanos / steps.size(), steps.getFirst().deadlineNanos() - lastStartNanos);
        }
    }

    private final EventLoop loop;
    private final double minCores;
    private final double startCores;
    private final double maxCores;
    private final List<StepQueue> queues =
            Stream.of(Kind.values()).map(_ -> new StepQueue()).toList();

    private double cores;
    private double budgetNanos;
    private long lastRefillNanos;
    private long servedNanos;
    private boolean isTimerSet;
    private long lastCountNanos;
    private long overloadEndNanos;

    // The current period.
    private long periodStartNanos;
    private long startedCostNanos;
    private boolean hasDelayedStep;
    private boolean hasSlowCount;

    BulkPacer(EventLoop loop, int workerCount, MeterRegistry metrics) {
        this.loop = loop;
        minCores = MIN_CORES_PER_WORKER * workerCount;
        startCores = START_CORES_PER_WORKER * workerCount;
        // The estimates may be too high, so an idle node allows more than it has.
        maxCores = 4.0 * workerCount;
        cores = maxCores;
        periodStartNanos = loop.getNanoTime();
        lastRefillNanos = periodStartNanos;
        overloadEndNanos = periodStartNanos;
        lastCountNanos = periodStartNanos - IDLE_NANOS;
        metrics.gauge("orthant.bulk.limit.cores", this, pacer -> pacer.cores);
    }

    /** Returns a future that completes on the event loop when a step may start. Any thread may call it. */
    public CompletableFuture<Void> awaitTurn(Kind kind, long costNanos) {
        CompletableFuture<Void> turn = new CompletableFuture<>();
        loop.execute(() -> submitStep(kind, costNanos, () -> turn.complete(null)));
        return turn;
    }

    /** Runs {@code task} in a later task of the loop, after the earlier steps of its kind. */
    void submitStep(Kind kind, long costNanos, Runnable task) {
        StepQueue queue = queues.get(kind.ordinal());
        if (queue.steps.isEmpty()) {
            queue.servedNanos = Math.max(queue.servedNanos, servedNanos);
            queue.lastStartNanos = loop.getNanoTime();
        }
        queue.steps.add(new Step(costNanos, loop.getNanoTime() + kind.maxWaitNanos, task));
        startDueSteps();
    }

    /**
     * Like {@link #submitStep}, for a step that also costs many other nodes {@code clusterCostNanos} in all. Each node has few
     * of those, so its budget cannot keep hundreds of nodes from starting theirs at once; a random delay does.
     */
    void submitWideStep(Kind kind, long costNanos, long clusterCostNanos, RandomGenerator random, Runnable task) {
        updateRate(loop.getNanoTime());
        long maxDelayNanos = Math.min(kind.maxWaitNanos, (long) ((double) clusterCostNanos / cores));
        loop.schedule(random.nextLong(maxDelayNanos + 1), () -> submitStep(kind, costNanos, task));
    }

    /** Records the time of a count that this node has coordinated, or of its share of one. */
    void recordCountLatency(long latencyNanos) {
        lastCountNanos = loop.getNanoTime();
        if (latencyNanos > OVERLOADED_COUNT_NANOS) {
            overloadEndNanos = lastCountNanos + OVERLOAD_NANOS;
        }
        if (latencyNanos > SLOW_COUNT_NANOS && !hasSlowCount) {
            hasSlowCount = true;
            cores = Math.max(minCores, cores / 2);
        }
        updateRate(lastCountNanos);
    }

    private void updateRate(long now) {
        long elapsedNanos = now - periodStartNanos;
        if (elapsedNanos < PERIOD_NANOS) {
            return;
        }
        if (now - lastCountNanos >= IDLE_NANOS) {
            cores = maxCores;
        } else if (!hasDelayedStep) {
            cores = Math.clamp(
                    2.0 * (double) startedCostNanos / (double) elapsedNanos, startCores, Math.max(startCores, cores));
        } else if (!hasSlowCount) {
            cores = Math.min(maxCores, cores * GROWTH_FACTOR);
        }
        periodStartNanos = now;
        startedCostNanos = 0;
        hasDelayedStep = false;
        hasSlowCount = false;
    }

    private void startDueSteps() {
        long now = loop.getNanoTime();
        updateRate(now);
        budgetNanos = Math.min(
                budgetNanos
                        + (double) (now - lastRefillNanos)
                                * cores
                                / (now - overloadEndNanos < 0 ? OVERLOAD_DIVISOR : 1),
                Math.max((double) MIN_BURST_COST_NANOS, (double) MAX_TIMER_NANOS * cores));
        lastRefillNanos = now;
        for (StepQueue queue = findDueQueue(now); queue != null; queue = findDueQueue(now)) {
            queue.lastStartNanos = now - Math.max(0, now - queue.getForcedStartNanos());
            Step step = queue.steps.remove();
            servedNanos = Math.max(servedNanos, queue.servedNanos);
            queue.servedNanos += step.costNanos();
            // A forced step adds no debt, which could otherwise grow without bound.
            budgetNanos -= budgetNanos < 0 ? 0 : (double) step.costNanos();
            startedCostNanos += step.costNanos();
            loop.execute(step.task());
        }
        if (queues.stream().anyMatch(queue -> !queue.steps.isEmpty())) {
            hasDelayedStep = true;
            setTimer(Math.min(MAX_TIMER_NANOS, (long) (-budgetNanos / cores) + 1));
        }
    }

    private @Nullable StepQueue findDueQueue(long now) {
        return queues.stream()
                .filter(queue -> !queue.steps.isEmpty()
                        && (budgetNanos >= 0
                                || now - queue.getForcedStartNanos() >= 0
                                || queue.steps.size() > MAX_WAITING_COUNT))
                .min(Comparator.comparingLong(queue -> queue.servedNanos))
                .orElse(null);
    }

    private void setTimer(long delayNanos) {
        if (!isTimerSet) {
            isTimerSet = true;
            loop.schedule(delayNanos, () -> {
                isTimerSet = false;
                startDueSteps();
            });
        }
    }
}
