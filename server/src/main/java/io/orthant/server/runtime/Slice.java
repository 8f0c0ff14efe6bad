package io.orthant.server.runtime;

/** One turn of a task on a core. The scheduler's lock guards its times. */
final class Slice {
    enum Kind {
        /** Starts a task that may pause, and that holds memory until it ends. */
        FIRST,
        /** Continues such a task. */
        LATER,
        /** Starts a task that keeps its thread until it ends. */
        ACTION,
        /** Wakes a waiting thread, so it needs no worker. */
        WAKE_UP
    }

    final Account account;
    final Kind kind;
    final Scheduler.Task task;
    long submitNanos;
    long startNanos;

    /** Only the thread that runs the slice changes it. */
    long costNanos;

    Slice(Account account, Kind kind, Scheduler.Task task) {
        this.account = account;
        this.kind = kind;
        this.task = task;
    }
}
