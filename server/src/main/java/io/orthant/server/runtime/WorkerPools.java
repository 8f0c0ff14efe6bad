package io.orthant.server.runtime;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * The real workers: one pool per priority. With a shared pool, a count on a machine of one or two cores would wait for
 * the end of a running task; between pools the kernel preempts.
 */
public final class WorkerPools implements Workers, AutoCloseable {
    /** A third of a normal thread's CPU share. A starved thread would delay every safepoint, so it is not lower. */
    private static final int LOW_PRIORITY_NICENESS = 5;

    /** Background tasks block on the disk, so one long compaction must not hold up the rest. */
    private static final int MIN_BACKGROUND_THREAD_COUNT = 4;

    /** A bulk task waits at most this long for queued counts, so that it cannot starve. */
    private static final long MAX_BULK_DEFERRAL_NANOS = 10_000_000;

    private static final long BULK_POLL_NANOS = 250_000;

    private final Map<Priority, ThreadPoolExecutor> pools = new EnumMap<>(Priority.class);
    private final Map<Priority, QueryScheduler> schedulers = new EnumMap<>(Priority.class);
    private final int parallelism;
    private final WorkerPinning pinning;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean isClosed;

    public WorkerPools(int parallelism, MeterRegistry metrics, Consumer<Throwable> fatalErrorHandler) {
        this.parallelism = parallelism;
        this.fatalErrorHandler = fatalErrorHandler;
        // The local cluster launcher sets these properties.
        pinning = new WorkerPinning(
                parallelism,
                Integer.getInteger("orthant.localNodeIndex", 0),
                Integer.getInteger("orthant.localNodeCount", 1),
                System::nanoTime);
        for (Priority priority : Priority.values()) {
            ThreadPoolExecutor pool = startPool(priority);
            pools.put(priority, pool);
            Gauge.builder(
                            "orthant.workers.queued.tasks",
                            pool,
                            executor -> executor.getQueue().size())
                    .tag("priority", priority.name().toLowerCase(Locale.ROOT))
                    .register(metrics);
        }
    }

    @Override
    public void execute(Priority priority, Runnable task) {
        getPool(priority).execute(() -> {
            try {
                if (priority == Priority.BULK) {
                    waitForInteractiveQueue();
                }
                if (!isClosed) {
                    task.run();
                }
            } catch (Throwable e) {
                fatalErrorHandler.accept(e);
            }
        });
    }

    @Override
    public void runOnOwnCpu(Runnable task) {
        pinning.runPinned(task);
    }

    @Override
    public synchronized QueryScheduler getQueryScheduler(Priority priority) {
        return schedulers.computeIfAbsent(
                priority,
                _ -> new QueryScheduler(
                        task -> execute(priority, task),
                        getParallelism(),
                        System::nanoTime,
                        Runtime.getRuntime().maxMemory()));
    }

    @Override
    public int getParallelism() {
        return parallelism;
    }

    /** Discards the queued tasks and waits for the running ones. */
    @Override
    public void close() {
        isClosed = true;
        pools.values().forEach(ThreadPoolExecutor::close);
    }

    private ThreadPoolExecutor getPool(Priority priority) {
        return Objects.requireNonNull(pools.get(priority));
    }

    private void waitForInteractiveQueue() {
        Queue<Runnable> queue = getPool(Priority.INTERACTIVE).getQueue();
        long deadline = System.nanoTime() + MAX_BULK_DEFERRAL_NANOS;
        while (!queue.isEmpty() && System.nanoTime() - deadline < 0) {
            LockSupport.parkNanos(BULK_POLL_NANOS);
        }
    }

    private ThreadPoolExecutor startPool(Priority priority) {
        int threadCount = switch (priority) {
            case INTERACTIVE, WRITE, BULK -> parallelism;
            case BACKGROUND -> Math.max(MIN_BACKGROUND_THREAD_COUNT, parallelism / 2);
            case LOG -> 1;
        };
        boolean isLowPriority = priority == Priority.BULK || priority == Priority.BACKGROUND;
        Thread.Builder threads =
                Thread.ofPlatform().daemon().name("orthant-" + priority.name().toLowerCase(Locale.ROOT) + "-", 0);
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                worker -> threads.unstarted(() -> {
                    if (isLowPriority) {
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
