package io.orthant.server.coordinator.read.service;

import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import org.jspecify.annotations.Nullable;

/** Gives a worker the version that it evaluates. */
interface ViewSource {
    /** Must be called exactly once. Returns null if the range cannot be evaluated any more. */
    @Nullable
    ViewLease leaseView();

    /**
     * Returns a source of the version that is the newest when the worker starts, so that a waiting task delays no update. That
     * version is at least as fresh as {@code freshView}, and has the same descriptor.
     */
    static ViewSource ofNewest(LocalReplica replica, ReadView freshView) {
        return () -> {
            ViewLease lease = replica.leaseView(freshView.leaderTerm());
            if (lease != null
                    && lease.getView().descriptor().getGeneration()
                            != freshView.descriptor().getGeneration()) {
                lease.close();
                return null;
            }
            return lease;
        };
    }

    /** Retains {@code view} now. */
    static ViewSource ofExact(ReadView view) {
        view.data().retain();
        return () -> ViewLease.of(view);
    }
}
