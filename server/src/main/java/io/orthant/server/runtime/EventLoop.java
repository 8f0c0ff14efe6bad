package io.orthant.server.runtime;

import java.util.concurrent.Executor;

/** The thread that owns a node's replica, coordinator and placement state. Tasks on it must not block. */
public interface EventLoop extends Executor {
    /** A scheduled task. Only the loop may cancel it. */
    interface Timer {
        void cancel();
    }

    /** Returns monotonic time. Any thread may call it. */
    long getNanoTime();

    /** Returns wall-clock time, which may jump, so no safety property depends on it. Any thread may call it. */
    long getWallClockMillis();

    /** Returns the CPU time that the loop has used. Only the loop may call it. */
    long getCpuNanos();

    /** Runs {@code task} after the tasks that are already queued. Any thread may call it. */
    @Override
    void execute(Runnable task);

    /** Only the loop may call it. */
    Timer schedule(long delayNanos, Runnable task);

    /** Runs {@code task} every {@code periodNanos}; periods missed during a pause are not made up. */
    default void repeat(long periodNanos, Runnable task) {
        schedule(periodNanos, () -> {
            repeat(periodNanos, task);
            task.run();
        });
    }
}
