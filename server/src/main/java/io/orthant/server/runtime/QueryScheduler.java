package io.orthant.server.runtime;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Iterator;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks in slices on the workers of one priority. The account that has used the least time gets the next slice, so a
 * cheap query passes an expensive one without a cost model. Any thread may call it. See journal/query-slices.md.
 */
public final class QueryScheduler {
    /** Work that can pause. Its slices run one at a time, on any worker. */
    public interface Task {
        /** Works for about 1 ms, and returns whether the task has ended. */
        boolean runSlice();
    }

    /** The tasks that are charged together. They start in the order of their submission. */
    public final class Account {
        private final long sequence;
        private final ArrayDeque<Task> newTasks = new ArrayDeque<>();
        private final ArrayDeque<Task> pausedTasks = new ArrayDeque<>();
        private int startedCount;
        private long usedNanos;

        private Account(long sequence) {
            this.sequence = sequence;
        }

        /** The caller bounds the number of unfinished tasks. */
        public void submitTask(Task task) {
            synchronized (QueryScheduler.this) {
                newTasks.add(task);
                waitingAccounts.add(this);
            }
            dispatchSlices();
        }
    }

    private record Slice(Account account, Task task) {}

    /** A paused task keeps its open tags and scratch memory: several MB for a pattern over 60,000 tags. */
    private static final long HEAP_BYTES_PER_EXTRA_TASK = 32 << 20;

    private final Executor workers;
    private final int workerCount;
    private final LongSupplier clock;

    /** From this many started tasks on, only an account that has none may start one. */
    private final int softStartedLimit;

    private final long hardStartedLimit;
    private final TreeSet<Account> waitingAccounts =
            new TreeSet<>(Comparator.<Account>comparingLong(account -> account.usedNanos)
                    .thenComparingLong(account -> account.sequence));
    private long nextSequence;
    private int startedCount;
    private int runningCount;

    public QueryScheduler(Executor workers, int workerCount, LongSupplier clock, long heapBytes) {
        this.workers = workers;
        this.workerCount = workerCount;
        this.clock = clock;
        softStartedLimit = 2 * workerCount;
        hardStartedLimit = softStartedLimit + heapBytes / HEAP_BYTES_PER_EXTRA_TASK;
    }

    public synchronized Account createAccount() {
        return new Account(nextSequence++);
    }

    /** Wakes workers outside the lock, because a woken thread may preempt this one. */
    private void dispatchSlices() {
        for (Slice next = takeSlice(); next != null; next = takeSlice()) {
            Slice slice = next;
            workers.execute(() -> {
                long startNanos = clock.getAsLong();
                boolean hasEnded = slice.task().runSlice();
                finishSlice(slice, hasEnded, clock.getAsLong() - startNanos);
                dispatchSlices();
            });
        }
    }

    private synchronized @Nullable Slice takeSlice() {
        if (runningCount == workerCount) {
            return null;
        }
        for (Iterator<Account> accounts = waitingAccounts.iterator(); accounts.hasNext(); ) {
            Account account = accounts.next();
            Task task = account.pausedTasks.poll();
            if (task == null && startedCount < (account.startedCount == 0 ? hardStartedLimit : softStartedLimit)) {
                task = account.newTasks.remove();
                account.startedCount++;
                startedCount++;
            }
            if (task != null) {
                if (!hasWaitingTasks(account)) {
                    accounts.remove();
                }
                runningCount++;
                return new Slice(account, task);
            }
        }
        return null;
    }

    private synchronized void finishSlice(Slice slice, boolean hasEnded, long elapsedNanos) {
        Account account = slice.account();
        runningCount--;
        waitingAccounts.remove(account);
        // A simulated clock does not advance during a slice.
        account.usedNanos += Math.max(1, elapsedNanos);
        if (hasEnded) {
            account.startedCount--;
            startedCount--;
        } else {
            account.pausedTasks.push(slice.task());
        }
        if (hasWaitingTasks(account)) {
            waitingAccounts.add(account);
        }
    }

    private static boolean hasWaitingTasks(Account account) {
        return !account.newTasks.isEmpty() || !account.pausedTasks.isEmpty();
    }
}
