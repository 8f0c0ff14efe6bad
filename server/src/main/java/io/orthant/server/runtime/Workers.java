package io.orthant.server.runtime;

/** The threads for work that must stay off the event loop. Callers bound the number of tasks that they submit. */
public interface Workers {
    enum Priority {
        /** Interactive counts. */
        INTERACTIVE,
        /** CPU work that a write waits for, such as applying a large entry. */
        WRITE,
        /** Exports, imports and wide breakdowns, in tasks of a few milliseconds; runs when no other class waits. */
        BULK,
        /** Long or blocking work on its own threads: checkpoints, compaction, snapshots and other file I/O. */
        BACKGROUND,
        /** Writes and fsyncs of the write-ahead log, on one dedicated thread. */
        LOG
    }

    /** Runs {@code task} on a worker, and stops the node if it throws. Any thread may call it. */
    void execute(Priority priority, Runnable task);

    /** Returns the scheduler of the queries with {@code priority}: {@code INTERACTIVE} or {@code BULK}. */
    QueryScheduler getQueryScheduler(Priority priority);

    /** Runs a long {@code task} on the calling {@code INTERACTIVE} worker, if possible on a CPU without another one. */
    default void runOnOwnCpu(Runnable task) {
        task.run();
    }

    /** Returns the number of threads that run {@code INTERACTIVE}, {@code WRITE} and {@code BULK} tasks. */
    int getParallelism();

    /** Lets the simulator charge the calling worker for a pass of {@code planCount} counts, since its ranges are nearly empty. */
    default void simulatePass(int planCount) {}
}
