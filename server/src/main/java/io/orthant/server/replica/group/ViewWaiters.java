package io.orthant.server.replica.group;

import io.orthant.server.replica.range.ReadView;
import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The reads that wait for a replica to apply an index. A callback gets null after a timeout or a close. */
final class ViewWaiters {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Waiter(long index, long deadlineNanos, Consumer<@Nullable ReadView> callback) {}

    private final EventLoop loop;
    private final Supplier<@Nullable ReadView> currentView;
    private List<Waiter> waiters = new ArrayList<>();

    /** @param currentView returns null once the replica is closed */
    ViewWaiters(EventLoop loop, Supplier<@Nullable ReadView> currentView) {
        this.loop = loop;
        this.currentView = currentView;
    }

    void awaitIndex(long index, Consumer<@Nullable ReadView> callback) {
        ReadView view = currentView.get();
        if (view == null || view.appliedIndex() >= index) {
            callback.accept(view);
        } else {
            waiters.add(new Waiter(index, loop.getNanoTime() + TIMEOUT_NANOS, callback));
        }
    }

    void releaseWaiters() {
        if (waiters.isEmpty()) {
            return;
        }
        List<Waiter> checked = waiters;
        waiters = new ArrayList<>();
        long nowNanos = loop.getNanoTime();
        for (Waiter waiter : checked) {
            ReadView view = currentView.get();
            if (view == null || nowNanos - waiter.deadlineNanos() > 0) {
                waiter.callback().accept(null);
            } else if (view.appliedIndex() >= waiter.index()) {
                waiter.callback().accept(view);
            } else {
                waiters.add(waiter);
            }
        }
    }
}
