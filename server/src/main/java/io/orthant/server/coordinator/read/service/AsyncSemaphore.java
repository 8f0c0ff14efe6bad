package io.orthant.server.coordinator.read.service;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayDeque;

/** Runs tasks in order of arrival, a limited number at a time. Callers bound the queue. Only the event loop may call it. */
public final class AsyncSemaphore {
    private final EventLoop loop;
    private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
    private int permitCount;

    public AsyncSemaphore(EventLoop loop, int permitCount) {
        this.loop = loop;
        this.permitCount = permitCount;
    }

    /** Runs {@code task} once a permit is free. The task must lead to one call of {@link #releasePermit}. */
    public void acquirePermit(Runnable task) {
        if (permitCount > 0) {
            permitCount--;
            task.run();
        } else {
            waitingTasks.add(task);
        }
    }

    public void releasePermit() {
        if (waitingTasks.isEmpty()) {
            permitCount++;
        } else {
            loop.execute(waitingTasks.remove());
        }
    }
}
