package io.orthant.server.runtime;

import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Tasks of one client that are charged together, and start in the order of their submission. Callers bound the number of
 * unfinished tasks. Any thread may call it.
 */
public final class Account extends RoundRobin.Member implements Executor {
    final Priority priority;
    final long clientId;

    // The scheduler's lock guards these.
    final ArrayDeque<Slice> firstSlices = new ArrayDeque<>(2);
    final ArrayDeque<Slice> laterSlices = new ArrayDeque<>(2);
    int startedCount;

    private final Scheduler scheduler;

    Account(Scheduler scheduler, Priority priority, long clientId) {
        this.scheduler = scheduler;
        this.priority = priority;
        this.clientId = clientId;
    }

    /** Returns an empty reservation for one task of this account. */
    public TaskMemory.Reservation createReservation() {
        return scheduler.getTaskMemory(priority).createReservation(clientId);
    }

    public void submitTask(Scheduler.Task task) {
        scheduler.submitSlice(new Slice(this, Slice.Kind.FIRST, task));
    }

    /** Runs {@code action} in one slice. If it is long, it must call {@link SlicedThread#yieldIfDue} regularly. */
    @Override
    public void execute(Runnable action) {
        scheduler.submitSlice(new Slice(this, Slice.Kind.ACTION, () -> {
            action.run();
            return true;
        }));
    }

    /**
     * Returns a future that completes on a worker once it is the turn of this account, which is then charged {@code
     * costNanos} for work that other threads or nodes will do.
     */
    public CompletableFuture<Void> awaitTurn(long costNanos) {
        return CompletableFuture.runAsync(() -> SlicedThread.chargeTime(costNanos), this);
    }

    /** Schedules the calling thread, which is no worker, while it runs {@code action}; see {@link SlicedThread}. */
    public void runInSlices(Runnable action) {
        SlicedThread thread = new SlicedThread(scheduler);
        thread.awaitSlice(this, null);
        thread.runTask(() -> {
            action.run();
            return true;
        });
    }
}
