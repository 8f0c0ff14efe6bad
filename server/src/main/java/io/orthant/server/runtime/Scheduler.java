package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Hands out a node's cores in slices of about 1 ms: to the class of work that is furthest below its share, and within it to
 * the clients in turn. Any thread may call it. See journal/one-scheduler.md.
 */
public final class Scheduler {
    /** Work that can pause. Its slices run one at a time, on any worker. */
    public interface Task {
        /** Works for about 1 ms, and returns whether the task has ended. */
        boolean runSlice();
    }

    /** The threads and clocks, which the simulator substitutes. */
    public interface Platform {
        /** Runs {@code task} on an idle worker of the class. */
        void runOnWorker(Priority priority, Runnable task);

        /** Runs {@code task} on any thread after {@code delayNanos}. */
        void scheduleTask(long delayNanos, Runnable task);

        long getNanoTime();

        long getThreadCpuNanos();

        /** Returns whether a worker may wait in the middle of a task. */
        boolean canBlock();
    }

    static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** A slice loses its core after this time, so one that blocks on the disk or cannot pause delays no other class. */
    private static final long EXPIRY_NANOS = 2 * SLICE_NANOS;

    /** What it costs to hand a slice to a worker. */
    private static final long MIN_COST_NANOS = 5_000;

    private static final int MAX_IDLE_ACCOUNT_COUNT = 1_024;

    private static final class WorkClass {
        final Priority priority;
        final ClassQueue queue;
        final Map<Long, Account> sharedAccounts = new HashMap<>();
        int runningCount;

        // Metrics read these without the lock.
        long sliceCount;
        long waitNanos;
        long chargedNanos;

        WorkClass(Priority priority, ClassQueue queue) {
            this.priority = priority;
            this.queue = queue;
        }
    }

    private final Platform platform;
    private final int coreCount;
    private final CpuShares shares;
    private final List<WorkClass> classes = new ArrayList<>();

    /** The slices that have a core, oldest first. */
    private final ArrayDeque<Slice> runningSlices = new ArrayDeque<>();

    private long timerNanos;
    private boolean isDraining;

    public Scheduler(Platform platform, int coreCount, long heapBytes, MeterRegistry metrics) {
        this.platform = platform;
        this.coreCount = coreCount;
        timerNanos = platform.getNanoTime();
        shares = new CpuShares(coreCount, timerNanos);
        for (Priority priority : List.of(Priority.INTERACTIVE, Priority.WRITE, Priority.BULK, Priority.BACKGROUND)) {
            classes.add(new WorkClass(priority, new ClassQueue(priority.getWorkerCount(coreCount), heapBytes)));
            registerMetrics(classes.getLast(), metrics);
        }
    }

    /** Returns an account for one request, which takes turns with the other accounts of its client. */
    public Account createAccount(Priority priority, long clientId) {
        return new Account(this, priority, clientId);
    }

    /**
     * Returns the account for those tasks of a client that run in order of arrival. Idle accounts are replaced from time to
     * time, so a caller should not keep it.
     */
    public synchronized Account getSharedAccount(Priority priority, long clientId) {
        Map<Long, Account> accounts = getWorkClass(priority).sharedAccounts;
        if (accounts.size() >= MAX_IDLE_ACCOUNT_COUNT && !accounts.containsKey(clientId)) {
            accounts.values().removeIf(account -> !account.isQueued);
        }
        return accounts.computeIfAbsent(clientId, _ -> createAccount(priority, clientId));
    }

    /** Lifts the limits, so that the threads that wait for a slice finish soon. */
    void startDraining() {
        synchronized (this) {
            isDraining = true;
        }
        dispatchSlices();
    }

    void submitSlice(Slice slice) {
        enqueueSlice(slice);
        dispatchSlices();
    }

    /** {@code next} continues the task, or is null if that has ended. */
    void finishSlice(Slice slice, @Nullable Slice next, boolean releasesWorker) {
        synchronized (this) {
            WorkClass workClass = getWorkClass(slice.account.priority);
            if (next != null) {
                enqueueSlice(next);
            }
            slice.costNanos = Math.max(MIN_COST_NANOS, slice.costNanos);
            workClass.runningCount -= runningSlices.remove(slice) ? 1 : 0;
            workClass.chargedNanos += slice.costNanos;
            workClass.queue.finishSlice(slice, next == null, releasesWorker);
            shares.chargeTime(workClass.priority, slice.costNanos, platform.getNanoTime());
        }
        dispatchSlices();
    }

    boolean mustYield(Slice slice) {
        return platform.canBlock()
                && (slice.kind == Slice.Kind.ACTION || slice.kind == Slice.Kind.WAKE_UP)
                && platform.getNanoTime() - slice.startNanos + slice.costNanos >= SLICE_NANOS;
    }

    long getThreadCpuNanos() {
        return platform.getThreadCpuNanos();
    }

    private WorkClass getWorkClass(Priority priority) {
        return classes.get(priority.ordinal());
    }

    private synchronized void enqueueSlice(Slice slice) {
        slice.submitNanos = platform.getNanoTime();
        getWorkClass(slice.account.priority).queue.addSlice(slice);
    }

    /** Wakes threads outside the lock, because a woken thread may preempt this one. */
    private void dispatchSlices() {
        for (Slice next = takeSlice(); next != null; next = takeSlice()) {
            Slice slice = next;
            if (slice.kind == Slice.Kind.WAKE_UP) {
                slice.task.runSlice();
            } else {
                platform.runOnWorker(slice.account.priority, () -> new SlicedThread(this).runOnWorker(slice));
            }
        }
    }

    private synchronized @Nullable Slice takeSlice() {
        long now = platform.getNanoTime();
        WorkClass workClass = selectClass(now);
        if (workClass == null) {
            return null;
        }
        if (runningSlices.size() == coreCount) {
            long remainingNanos = runningSlices.element().startNanos + EXPIRY_NANOS - now;
            if (remainingNanos > 0) {
                setTimer(remainingNanos, now);
                return null;
            }
            getWorkClass(runningSlices.remove().account.priority).runningCount--;
        }
        Slice slice = workClass.queue.takeSlice();

        slice.startNanos = now;
        runningSlices.add(slice);
        shares.recordStart(workClass.priority);
        workClass.runningCount++;
        workClass.sliceCount++;
        workClass.waitNanos += now - slice.submitNanos;
        return slice;
    }

    private @Nullable WorkClass selectClass(long now) {
        WorkClass selected = null;
        long lowestVirtualNanos = Long.MAX_VALUE;
        for (WorkClass workClass : classes) {
            if (workClass.queue.getWaitingCount() == 0) {
                continue;
            }
            Priority priority = workClass.priority;
            // Running slices are not charged yet, and without them one class would take all cores at once.
            long runningNanos = workClass.runningCount * SLICE_NANOS;
            long delayNanos = isDraining ? 0 : shares.getDelayNanos(priority, runningNanos, now);
            long virtualNanos = shares.getVirtualNanos(priority, runningNanos);
            if (delayNanos > 0) {
                setTimer(delayNanos, now);
            } else if (virtualNanos < lowestVirtualNanos && workClass.queue.hasRunnableSlice()) {
                selected = workClass;
                lowestVirtualNanos = virtualNanos;
            }
        }
        return selected;
    }

    private void setTimer(long delayNanos, long now) {
        if (timerNanos - now <= 0 || delayNanos + SLICE_NANOS < timerNanos - now) {
            timerNanos = now + delayNanos;
            platform.scheduleTask(delayNanos, () -> {
                synchronized (this) {
                    timerNanos = timerNanos == now + delayNanos ? now : timerNanos;
                }
                dispatchSlices();
            });
        }
    }

    private synchronized double getCoreLimit(Priority priority) {
        return shares.getCoreLimit(priority, platform.getNanoTime());
    }

    private void registerMetrics(WorkClass workClass, MeterRegistry metrics) {
        Tags tags = Tags.of("priority", workClass.priority.name().toLowerCase(Locale.ROOT));
        metrics.gauge("orthant.workers.queued.tasks", tags, workClass.queue, ClassQueue::getWaitingCount);
        FunctionCounter.builder("orthant.scheduler.charged", workClass, measured -> measured.chargedNanos / 1e9)
                .baseUnit("seconds")
                .tags(tags)
                .register(metrics);
        FunctionTimer.builder(
                        "orthant.scheduler.wait",
                        workClass,
                        measured -> measured.sliceCount,
                        measured -> (double) measured.waitNanos,
                        NANOSECONDS)
                .tags(tags)
                .register(metrics);
        if (workClass.priority == Priority.BULK) {
            Gauge.builder("orthant.bulk.limit.cores", this, scheduler -> scheduler.getCoreLimit(Priority.BULK))
                    .register(metrics);
        }
    }
}
