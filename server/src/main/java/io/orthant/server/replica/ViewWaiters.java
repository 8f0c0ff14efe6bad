package io.orthant.server.replica;

import io.orthant.server.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads that wait for a replica to apply an index. A callback gets null after a timeout or a close. */
final class ViewWaiters {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private record Waiter(long index, long deadlineNanos, Consumer<@Nullable ReadView> callback) {}

    private final EventLoop loop;
    private final Replica replica;
    private List<Waiter> waiters = new ArrayList<>();

    ViewWaiters(EventLoop loop, Replica replica) {
        this.loop = loop;
        this.replica = replica;
    }

    void awaitIndex(long index, Consumer<@Nullable ReadView> callback) {
        if (replica.isClosed()) {
            callback.accept(null);
        } else if (replica.getAppliedIndex() >= index) {
            callback.accept(replica.getView());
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
            if (replica.isClosed() || nowNanos - waiter.deadlineNanos() > 0) {
                waiter.callback().accept(null);
            } else if (replica.getAppliedIndex() >= waiter.index()) {
                waiter.callback().accept(replica.getView());
            } else {
                waiters.add(waiter);
            }
        }
    }
}
