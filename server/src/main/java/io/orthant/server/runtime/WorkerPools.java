package io.orthant.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * The real threads on which the {@link Scheduler} runs its slices. Each class has its own, so that a blocked task takes no
 * thread from another class, and the kernel prefers the event loop and counts to bulk work.
 */
public final class WorkerPools implements Workers, Scheduler.Platform, AutoCloseable {
    /** A third of a normal thread's CPU share. A starved thread would delay every safepoint, so it is not lower. */
    private static final int LOW_PRIORITY_NICENESS = 5;

    private static final ThreadMXBean THREAD_CLOCKS = ManagementFactory.getThreadMXBean();

    private final Map<Priority, ThreadPoolExecutor> pools = new EnumMap<>(Priority.class);
    private final ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("orthant-scheduler").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final Scheduler scheduler;
    private final int parallelism;

    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean isClosed;

    public WorkerPools(
            int parallelism, MemoryPools memory, MeterRegistry metrics, Consumer<Throwable> fatalErrorHandler) {
        this.parallelism = parallelism;
        this.fatalErrorHandler = fatalErrorHandler;
        timer.prestartAllCoreThreads();
        for (Priority priority : Priority.values()) {
            pools.put(priority, startPool(priority));
        }
        scheduler = new Scheduler(this, parallelism, memory, metrics);
    }

    @Override
    public void execute(Priority priority, Runnable task) {
        if (priority == Priority.LOG || priority == Priority.APPLY) {
            runOnWorker(priority, task);
        } else {
            scheduler.createAccount(priority, 0).execute(task);
        }
    }

    @Override
    public Scheduler getScheduler() {
        return scheduler;
    }

    @Override
    public void runOnWorker(Priority priority, Runnable task) {
        getPool(priority).execute(() -> {
            if (!isClosed) {
                runTask(task);
            }
        });
    }

    @Override
    public void scheduleTask(long delayNanos, Runnable task) {
        ScheduledFuture<?> _ = timer.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getThreadCpuNanos() {
        return THREAD_CLOCKS.getCurrentThreadCpuTime();
    }

    @Override
    public boolean canBlock() {
        return true;
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    /** Discards the queued tasks and waits for the running ones. */
    @Override
    public void close() {
        isClosed = true;
        scheduler.startDraining();
        pools.values().forEach(ThreadPoolExecutor::close);
        timer.shutdownNow();
    }

    private ThreadPoolExecutor getPool(Priority priority) {
        return Objects.requireNonNull(pools.get(priority));
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (Throwable e) {
            fatalErrorHandler.accept(e);
        }
    }

    private ThreadPoolExecutor startPool(Priority priority) {
        int threadCount = priority.getWorkerCount(parallelism);
        Thread.Builder threads =
                Thread.ofPlatform().daemon().name("orthant-" + priority.name().toLowerCase(Locale.ROOT) + "-", 0);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                worker -> threads.unstarted(() -> {
                    if (priority.isDeferrable()) {
                        ThreadPriority.addNiceness(LOW_PRIORITY_NICENESS);
                    }
                    worker.run();
                }),
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread inherits the niceness of its creator, so none may be created later by a low-priority one.
        pool.prestartAllCoreThreads();
        return pool;
    }
}
