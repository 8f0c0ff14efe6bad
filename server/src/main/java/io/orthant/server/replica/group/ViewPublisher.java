package io.orthant.server.replica.group;

import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Passes the applied versions of a range from the event loop to the workers that count (I3). Reference counts alone keep
 * a leased version intact; the count of leases only tells the loop when it could edit without copying.
 */
final class ViewPublisher {
    private static final class Publication {
        final ReadView view;
        final AtomicInteger leaseCount = new AtomicInteger();
        final CompletableFuture<Boolean> replacement = new CompletableFuture<>();
        final AtomicReference<@Nullable Runnable> idleListener = new AtomicReference<>();

        Publication(ReadView view) {
            this.view = view;
        }

        void endLease() {
            Runnable listener = leaseCount.decrementAndGet() == 0 ? idleListener.getAndSet(null) : null;
            if (listener != null) {
                listener.run();
            }
        }
    }

    private volatile Publication current;
    private volatile boolean isClosed;

    ViewPublisher(ReadView view) {
        current = new Publication(view);
    }

    ReadView getView() {
        return current.view;
    }

    /** Must follow every change of the store on the event loop, in the same task. */
    void publishView(ReadView view) {
        Publication previous = current;
        current = new Publication(view);
        previous.replacement.complete(true);
    }

    /** Returns whether the current view is leased; if so, the thread that closes the last lease runs {@code idleListener}. */
    boolean isLeased(Runnable idleListener) {
        if (current.leaseCount.get() == 0) {
            return false;
        }
        current.idleListener.set(idleListener);
        return current.leaseCount.get() > 0;
    }

    /** Returns the newest view, or null after {@link #close}. It waits while the event loop edits in place. */
    @Nullable
    ViewLease leaseView(long leaderTerm) {
        for (Publication publication = current; !isClosed; publication = current) {
            publication.leaseCount.incrementAndGet();
            if (publication.view.data().tryRetain()) {
                return new ViewLease(publication.view.withLeaderTerm(leaderTerm), publication::endLease);
            }
            publication.endLease();
            publication.replacement.join();
        }
        return null;
    }

    void close() {
        isClosed = true;
        current.replacement.complete(true);
    }
}
