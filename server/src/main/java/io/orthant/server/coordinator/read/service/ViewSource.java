package io.orthant.server.coordinator.read.service;

import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Gives a worker the version that it evaluates. */
interface ViewSource {
    /** Must be called exactly once. Yields null if the range cannot be evaluated any more. See {@link LocalReplica#leaseView}. */
    CompletableFuture<@Nullable ViewLease> leaseView();

    /** Replaces the call of {@link #leaseView}. No update waits for its lease. */
    default CompletableFuture<@Nullable ViewLease> leaseViewWithoutLock() {
        return leaseView().<@Nullable ViewLease>thenApply(lease -> {
            if (lease != null) {
                lease.releaseLock();
            }
            return lease;
        });
    }

    /**
     * Returns a source of the version that is the newest when the worker starts, so that a waiting task delays no update. That
     * version is at least as fresh as {@code freshView}, and has the same descriptor.
     */
    static ViewSource ofNewest(LocalReplica replica, ReadView freshView) {
        return () -> replica.leaseView(freshView.leaderTerm()).<@Nullable ViewLease>thenApply(lease -> {
            if (lease != null
                    && lease.getView().descriptor().getGeneration()
                            != freshView.descriptor().getGeneration()) {
                lease.close();
                return null;
            }
            return lease;
        });
    }

    /** Like {@link #ofNewest}, but takes the version as soon as possible. No update waits for its lease. */
    static ViewSource ofEarliest(LocalReplica replica, ReadView freshView) {
        CompletableFuture<@Nullable ViewLease> earliest =
                ofNewest(replica, freshView).leaseViewWithoutLock();
        return () -> earliest;
    }

    /** Retains the data of {@code view} now. */
    static ViewSource ofExact(ReadView view) {
        view.data().retain();
        return () -> CompletableFuture.<@Nullable ViewLease>completedFuture(ViewLease.of(view));
    }
}
