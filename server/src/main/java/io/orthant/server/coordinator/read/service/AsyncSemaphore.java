package io.orthant.server.coordinator.read.service;

import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.FairQuota;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * Runs tasks in order of arrival, a limited number at a time. No client gets all of several permits. Callers bound the queue.
 * Only the event loop may call it.
 */
public final class AsyncSemaphore {
    private record Waiter(long clientId, Runnable task) {}

    private final EventLoop loop;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
    private final FairQuota permits;

    public AsyncSemaphore(EventLoop loop, int permitCount) {
        this.loop = loop;
        permits = new FairQuota(permitCount);
    }

    /** Runs {@code task} once a permit is free. The task must lead to one call of {@link #releasePermit}. */
    public void acquirePermit(long clientId, Runnable task) {
        if (tryAcquirePermit(clientId)) {
            task.run();
        } else {
            waiters.add(new Waiter(clientId, task));
        }
    }

    public void releasePermit(long clientId) {
        permits.addAmount(clientId, -1);
        for (Iterator<Waiter> candidates = waiters.iterator(); candidates.hasNext(); ) {
            Waiter waiter = candidates.next();
            if (tryAcquirePermit(waiter.clientId())) {
                candidates.remove();
                loop.execute(waiter.task());
            }
        }
    }

    private boolean tryAcquirePermit(long clientId) {
        boolean hasRoom = permits.hasRoom(clientId, 1);
        if (hasRoom) {
            permits.addAmount(clientId, 1);
        }
        return hasRoom;
    }
}
