package io.orthant.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.FunctionTimer;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.LongToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Runs a node's work in slices of about 1 ms. Within a class of work the clients take turns, and bulk work and maintenance
 * slow down as counts queue. Any thread may call it. See journal/one-scheduler.md.
 */
public final class Scheduler {
    /** Work that can pause. Its slices run one at a time, on any worker. */
    public interface Task {
        /** Works for about 1 ms, and returns whether the task has ended. */
        boolean runSlice();

        /** Returns the reservation whose grant the next slice must wait for, if any. The task counts as started meanwhile. */
        default TaskMemory.@Nullable Reservation findAwaitedMemory() {
            return null;
        }

        /** Returns a future whose completion the next slice must wait for, if any. The task counts as started meanwhile. */
        default @Nullable CompletableFuture<?> findAwaitedFuture() {
            return null;
        }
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

    public static final long SLICE_NANOS = MILLISECONDS.toNanos(1);

    /** The fraction of the cores that bulk work gets however many counts wait. */
    private static final double MIN_BULK_SHARE = 0.03;

    /** The same for maintenance. Checkpoints must keep up with the updates, and repair must end. */
    private static final double MIN_BACKGROUND_SHARE = 0.1;

    /** A node that takes part in this many counts per second has a load of at least {@link #MIN_BUSY_LOAD}. */
    private static final double BUSY_COUNTS_PER_SECOND = 100;

    /** It leaves bulk work a tenth of the cores. */
    private static final double MIN_BUSY_LOAD = 0.72;

    /** What it costs to hand a slice to a worker. */
    private static final long MIN_COST_NANOS = 5_000;

    private static final int MAX_IDLE_ACCOUNT_COUNT = 1_024;

    private static final class WorkClass {
        final Priority priority;
        final ClassQueue queue;
        final TaskMemory memory;
        final @Nullable CpuBudget budget;
        final Map<Long, Account> sharedAccounts = new HashMap<>();
        int runningCount;
        boolean isTimerSet;

        // Metrics read these without the lock.
        long sliceCount;
        long waitNanos;
        long chargedNanos;

        WorkClass(Priority priority, ClassQueue queue, TaskMemory memory, @Nullable CpuBudget budget) {
            this.memory = memory;
            this.budget = budget;
            this.priority = priority;
            this.queue = queue;
        }

        /** Running slices are not charged yet, and without this estimate a class would take all cores at once. */
        long getPendingNanos() {
            return runningCount * SLICE_NANOS;
        }
    }

    private final Platform platform;
    private final LoadAverage countLoad;
    private final DecayingSum countsPerSecond;
    private final List<WorkClass> classes = new ArrayList<>();

    private final Map<Long, Account> wideAccounts = new HashMap<>();
    private volatile boolean isDraining;

    public Scheduler(Platform platform, int coreCount, MemoryPools memory, MeterRegistry metrics) {
        this.platform = platform;
        long now = platform.getNanoTime();
        countLoad = new LoadAverage(2 * coreCount, now);
        countsPerSecond = new DecayingSum(SECONDS.toNanos(1), now);
        LongToDoubleFunction ownLoad = nanos -> countLoad.getAverage(nanos) / coreCount;
        LongToDoubleFunction bulkLoad = nanos -> Math.max(
                ownLoad.applyAsDouble(nanos),
                MIN_BUSY_LOAD * Math.min(1, countsPerSecond.getSum(nanos) / BUSY_COUNTS_PER_SECOND));
        for (Priority priority : List.of(Priority.INTERACTIVE, Priority.WRITE, Priority.BULK, Priority.BACKGROUND)) {
            CpuBudget budget = switch (priority) {
                case BULK -> new CpuBudget(coreCount, MIN_BULK_SHARE, bulkLoad, now);
                case BACKGROUND -> new CpuBudget(coreCount, MIN_BACKGROUND_SHARE, ownLoad, now);
                default -> null;
            };
            classes.add(new WorkClass(
                    priority,
                    new ClassQueue(priority.getWorkerCount(coreCount), memory.getHeapBytes()),
                    new TaskMemory(memory.getPool(
                            priority == Priority.INTERACTIVE
                                    ? MemoryUse.INTERACTIVE_EVALUATIONS
                                    : MemoryUse.BULK_EVALUATIONS)),
                    budget));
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
        return getAccount(getWorkClass(priority).sharedAccounts, priority, clientId);
    }

    /** Like {@link #getSharedAccount}, for the client's wide counts. Together they get as many turns as its narrow ones. */
    public synchronized Account getWideAccount(long clientId) {
        return getAccount(wideAccounts, Priority.INTERACTIVE, clientId);
    }

    private Account getAccount(Map<Long, Account> accounts, Priority priority, long clientId) {
        if (accounts.size() >= MAX_IDLE_ACCOUNT_COUNT && !accounts.containsKey(clientId)) {
            accounts.values().removeIf(account -> !account.isQueued);
        }
        return accounts.computeIfAbsent(clientId, _ -> createAccount(priority, clientId));
    }

    /**
     * Reports a count that this node coordinates or attests. Leaders evaluate, so the others have no count slices, but
     * counts still wait for their event loops.
     */
    public synchronized void recordCount() {
        countsPerSecond.addValue(1, platform.getNanoTime());
    }

    /** Lifts the limits, so that the threads that wait for a slice finish soon. */
    void startDraining() {
        isDraining = true;
        classes.forEach(workClass -> dispatchSlices(workClass.priority, false));
    }

    void submitSlice(Slice slice) {
        enqueueSlice(slice);
        dispatchSlices(slice.account.priority, false);
    }

    TaskMemory getTaskMemory(Priority priority) {
        return getWorkClass(priority).memory;
    }

    /** {@code next} continues the task, or is null if that has ended or waits. The caller must call {@link #dispatchSlices} next. */
    synchronized void finishSlice(Slice slice, @Nullable Slice next, boolean hasTaskEnded, boolean releasesWorker) {
        WorkClass workClass = getWorkClass(slice.account.priority);
        if (next != null) {
            enqueueSlice(next);
        }
        slice.costNanos = Math.max(MIN_COST_NANOS, slice.costNanos);

        workClass.chargedNanos += slice.costNanos;
        workClass.queue.finishSlice(slice, hasTaskEnded, releasesWorker);
        long now = platform.getNanoTime();
        if (workClass.budget != null) {
            workClass.budget.chargeTime(slice.account.clientId, slice.costNanos, workClass.getPendingNanos(), now);
        } else if (workClass.priority == Priority.INTERACTIVE) {
            countLoad.addSlices(-1, now);
        }
        workClass.runningCount--;
    }

    /**
     * Starts the slices of a class that may run now. If the caller is an idle worker of that class, it may get one of them
     * back to run, which saves waking another thread. Threads are woken outside the lock, because they may preempt this one.
     */
    @Nullable
    Slice dispatchSlices(Priority priority, boolean isIdleWorker) {
        Slice ownSlice = null;
        for (Slice next = takeSlice(priority); next != null; next = takeSlice(priority)) {
            Slice slice = next;
            if (slice.kind == Slice.Kind.WAKE_UP) {
                slice.task.runSlice();
            } else if (ownSlice == null && isIdleWorker && !isDraining && platform.canBlock()) {
                ownSlice = slice;
            } else {
                platform.runOnWorker(priority, () -> new SlicedThread(this).runOnWorker(slice));
            }
        }
        return ownSlice;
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
        if (slice.account.priority == Priority.INTERACTIVE) {
            countLoad.addSlices(1, slice.submitNanos);
        }
    }

    private synchronized @Nullable Slice takeSlice(Priority priority) {
        WorkClass workClass = getWorkClass(priority);
        if (priority == Priority.BULK) {
            workClass.queue.setCoreLimit(getCoreLimit(Objects.requireNonNull(workClass.budget)));
        }
        LongPredicate isEligible = _ -> true;
        if (!workClass.queue.hasRunnableSlice(isEligible)) {
            return null;
        }
        long now = platform.getNanoTime();
        CpuBudget budget = isDraining ? null : workClass.budget;
        long delayNanos = budget == null ? 0 : budget.getDelayNanos(workClass.getPendingNanos(), now);
        if (budget != null && delayNanos > 0) {
            isEligible = clientId -> budget.isExempt(clientId, now);
            if (!workClass.queue.hasRunnableSlice(isEligible)) {
                setTimer(workClass, delayNanos);
                return null;
            }
        }
        Slice slice = workClass.queue.takeSlice(isEligible);
        slice.startNanos = now;
        workClass.runningCount++;
        workClass.sliceCount++;
        workClass.waitNanos += now - slice.submitNanos;
        return slice;
    }

    private void setTimer(WorkClass workClass, long delayNanos) {
        if (!workClass.isTimerSet) {
            workClass.isTimerSet = true;
            platform.scheduleTask(Math.max(SLICE_NANOS, delayNanos), () -> {
                synchronized (this) {
                    workClass.isTimerSet = false;
                }
                dispatchSlices(workClass.priority, false);
            });
        }
    }

    private synchronized double getCoreLimit(CpuBudget budget) {
        return budget.getCoreLimit(platform.getNanoTime());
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
        if (workClass.priority == Priority.INTERACTIVE || workClass.priority == Priority.BULK) {
            metrics.gauge("orthant.read.memory.bytes", tags, workClass.memory, TaskMemory::getGrantedBytes);
            metrics.gauge("orthant.read.memory.waiting.tasks", tags, workClass.memory, TaskMemory::getWaitingCount);
        }
        if (workClass.priority == Priority.BULK) {
            metrics.gauge("orthant.bulk.limit.cores", Objects.requireNonNull(workClass.budget), this::getCoreLimit);
        }
    }
}
