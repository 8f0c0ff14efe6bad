package io.orthant.server.runtime;

import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.netty.util.concurrent.ScheduledFuture;
import java.lang.management.ManagementFactory;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The real event loop. The transport's sockets run on the same thread, so a message needs no thread hand-off. */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
    /** Netty's default would let a chain of tasks keep the sockets unread for a second. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    /**
     * Nine times a normal thread's CPU share. Beside workers, compilers and the collector, the loop of a small machine
     * would get a third of a core, and its peers would take the node for failed. See journal/scale-runs.md.
     */
    private static final int NICENESS_WITH_FEW_CPUS = -10;

    /** Twice a normal thread's share. More would starve a worker on the same CPU. See journal/bursts.md. */
    private static final int NICENESS_WITH_MANY_CPUS = -3;

    private final IoEventLoop ioLoop;
    private final Consumer<Throwable> fatalErrorHandler;
    private volatile boolean isClosed;

    public NettyEventLoop(Consumer<Throwable> fatalErrorHandler) {
        this.fatalErrorHandler = fatalErrorHandler;
        ioLoop = new SingleThreadIoEventLoop(
                null,
                new DefaultThreadFactory("orthant-loop"),
                Sockets.createHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        // Starts the thread now, so that it cannot inherit the priority of a background thread.
        ioLoop.execute(() -> ThreadPriority.addNiceness(
                CpuAffinity.hasManyCpus() ? NICENESS_WITH_MANY_CPUS : NICENESS_WITH_FEW_CPUS));
    }

    public IoEventLoop getIoLoop() {
        return ioLoop;
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getCpuNanos() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    @Override
    public void execute(Runnable task) {
        try {
            ioLoop.execute(() -> runTask(task));
        } catch (RejectedExecutionException e) {
            if (!isClosed) {
                throw e;
            }
        }
    }

    @Override
    public Timer schedule(long delayNanos, Runnable task) {
        ScheduledFuture<?> future = ioLoop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    /** Runs {@code task} now, on the loop. Netty would log an exception and continue with inconsistent state. */
    public void runTask(Runnable task) {
        try {
            if (!isClosed) {
                task.run();
            }
        } catch (Throwable e) {
            fatalErrorHandler.accept(e);
        }
    }

    /** Discards all tasks that have not begun, and all later ones. Any thread may call it. */
    public void discardTasks() {
        isClosed = true;
    }

    /** Discards the remaining tasks, closes the sockets and waits for the thread. */
    @Override
    public void close() {
        discardTasks();
        ioLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
