package io.orthant.server.replica.group;

import io.orthant.server.replica.range.AppliedPosition;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the applied versions of a range (I3), and lets the passes of counts and the runs of updates take turns, so that a run can
 * edit in place. It is a phase-fair reader-writer lock whose waiters hold no thread. Any thread may call it.
 *
 * <p>While the lock is {@code OPEN}, a reader gets a lease at once. A run that finds leases makes it {@code DRAINING}: new readers wait,
 * and the end of the last lease starts the run. During the run it is {@code EDITING}. The run's publication opens it again, and
 * first gives all waiting readers their leases, so they precede the next run. A lock that is {@code LOADING} has a view without the tags, which no reader gets.
 *
 * <p>The lock only avoids copies. Reference counts keep a leased version intact whatever the state is, so a run may stop waiting at any
 * time, and then copies what it edits. See journal/apply-lock.md.
 */
final class ApplyLock {
    private enum State {
        LOADING,
        OPEN,
        DRAINING,
        EDITING,
        CLOSED
    }

    /** The leases of one version of the tags. Several views may share it. */
    private static final class Readers {
        int leaseCount;
    }

    private record Waiter(long leaderTerm, CompletableFuture<@Nullable ViewLease> lease) {}

    /** Over half a second of runs, at 100 update requests a second. */
    private static final int MAX_POSITION_COUNT = 64;

    /** Those of the last publications, newest first. */
    private final ArrayDeque<AppliedPosition> positions = new ArrayDeque<>(0);

    private State state = State.OPEN;
    private ReadView view;
    private Readers readers = new Readers();
    private List<Waiter> waiters = new ArrayList<>(0);

    /** Starts the run that waits. Null unless the state is {@code DRAINING}. */
    private @Nullable Runnable runStarter;

    ApplyLock(ReadView view) {
        this.view = view;
        recordPosition();
    }

    /** Must precede the first lease. The next publication ends it. */
    synchronized void beginLoad() {
        state = State.LOADING;
    }

    /** Returns a lease of the newest version, or null after {@link #close}. It completes later only on the thread of a publication. */
    synchronized CompletableFuture<@Nullable ViewLease> leaseView(long leaderTerm) {
        CompletableFuture<@Nullable ViewLease> lease = new CompletableFuture<>();
        if (state == State.CLOSED) {
            lease.complete(null);
        } else if (state == State.OPEN && view.data().tryRetain()) {
            lease.complete(createLease(leaderTerm));
        } else {
            waiters.add(new Waiter(leaderTerm, lease));
        }
        return lease;
    }

    /** Returns a lease for which no run waits, or null if the newest version is being edited or loaded, or after {@link #close}. */
    synchronized @Nullable ViewLease tryLeaseView() {
        return state != State.CLOSED && state != State.LOADING && view.data().tryRetain() ? ViewLease.of(view) : null;
    }

    /** Returns whether the run may start now. If not, {@code starter} runs once, when the last lease or the wait ends. */
    synchronized boolean tryLockForRun(Runnable starter) {
        if (state == State.CLOSED) {
            return true;
        }
        if (readers.leaseCount == 0) {
            state = State.EDITING;
            return true;
        }
        state = State.DRAINING;
        runStarter = starter;
        return false;
    }

    /** Starts the waiting run despite the leases, and returns whether there was one. */
    boolean stopWaiting() {
        Runnable starter;
        synchronized (this) {
            starter = takeRunStarter();
        }
        if (starter != null) {
            starter.run();
        }
        return starter != null;
    }

    /** Must follow every change of the store. The caller has the store exclusively, and no run waits. */
    void publishView(ReadView newView) {
        List<Waiter> granted;
        List<ViewLease> leases = new ArrayList<>(0);
        synchronized (this) {
            if (state == State.CLOSED) {
                return;
            }
            if (!newView.data().equals(view.data())) {
                readers = new Readers();
            }
            view = newView;
            recordPosition();
            state = State.OPEN;
            granted = takeWaiters();
            for (Waiter waiter : granted) {
                view.data().retain();
                leases.add(createLease(waiter.leaderTerm));
            }
        }
        for (int index = 0; index < granted.size(); index++) {
            granted.get(index).lease.complete(leases.get(index));
        }
    }

    void close() {
        List<Waiter> refused;
        Runnable starter;
        synchronized (this) {
            starter = takeRunStarter();
            state = State.CLOSED;
            refused = takeWaiters();
        }
        refused.forEach(waiter -> waiter.lease.complete(null));
        if (starter != null) {
            starter.run();
        }
    }

    synchronized @Nullable AppliedPosition findPosition(long appliedIndex) {
        for (AppliedPosition position : positions) {
            if (position.appliedIndex() == appliedIndex) {
                return position;
            }
        }
        return null;
    }

    private void recordPosition() {
        if (positions.size() == MAX_POSITION_COUNT) {
            positions.removeLast();
        }
        positions.addFirst(new AppliedPosition(
                view.appliedIndex(),
                view.data().getEditPosition(),
                view.data().getTagDictionary().getEpoch()));
    }

    /** Takes over a reference to the data of the view. */
    private ViewLease createLease(long leaderTerm) {
        Readers leased = readers;
        leased.leaseCount++;
        return new ViewLease(view.withLeaderTerm(leaderTerm), () -> endLease(leased));
    }

    private void endLease(Readers leased) {
        Runnable starter;
        synchronized (this) {
            starter = --leased.leaseCount == 0 && leased.equals(readers) ? takeRunStarter() : null;
        }
        if (starter != null) {
            starter.run();
        }
    }

    private @Nullable Runnable takeRunStarter() {
        Runnable starter = runStarter;
        if (starter != null) {
            runStarter = null;
            state = State.EDITING;
        }
        return starter;
    }

    private List<Waiter> takeWaiters() {
        if (waiters.isEmpty()) {
            return List.of();
        }
        List<Waiter> taken = waiters;
        waiters = new ArrayList<>(0);
        return taken;
    }
}
