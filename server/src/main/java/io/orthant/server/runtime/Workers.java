package io.orthant.server.runtime;

/** Runs the work that must stay off the event loop. Callers bound the number of tasks that they submit. */
public interface Workers {
    /** The classes of work. Each has threads of its own. */
    enum Priority {
        /** Interactive counts. */
        INTERACTIVE,
        /** CPU work that a write waits for, such as applying a large entry. */
        WRITE,
        /** Exports, imports, backups and wide queries. */
        BULK,
        /** Maintenance, which may block: checkpoints, compaction, snapshots and other file I/O. */
        BACKGROUND,
        /** Short runs of ordinary updates, which must not queue behind longer work. They bypass the scheduler. */
        APPLY,
        /** Writes and fsyncs of the write-ahead log, on one dedicated thread. */
        LOG;

        /** Two checkpoints, two digests and a scrub must leave a thread for short file operations. */
        private static final int MIN_BACKGROUND_WORKER_COUNT = 6;

        /** Returns whether the class is slowed down to keep cores idle for counts. */
        boolean isDeferrable() {
            return this == BULK || this == BACKGROUND;
        }

        public int getWorkerCount(int coreCount) {
            return switch (this) {
                case INTERACTIVE, APPLY, WRITE, BULK -> coreCount;
                case BACKGROUND -> Math.max(MIN_BACKGROUND_WORKER_COUNT, coreCount / 2 + 4);
                case LOG -> 1;
            };
        }
    }

    /** Runs {@code task} on a worker, and stops the node if it throws. Any thread may call it. */
    void execute(Priority priority, Runnable task);

    /** Runs the load of a replica as {@code BACKGROUND} work. The simulator delays it, since its ranges are nearly empty. */
    default void executeLoad(Runnable task) {
        execute(Priority.BACKGROUND, task);
    }

    Scheduler getScheduler();

    /** Returns the number of cores. */
    int getParallelism();

    /** Lets the simulator charge the calling worker for a pass of {@code planCount} counts, since its ranges are nearly empty. */
    default void simulatePass(int planCount) {}
}
