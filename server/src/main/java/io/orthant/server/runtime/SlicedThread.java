package io.orthant.server.runtime;

import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A thread while it runs a slice. Work that keeps its state on the stack, such as a checkpoint, is cut into slices by calling
 * {@link #yieldIfDue}. The static methods do nothing on a thread that is not scheduled.
 */
public final class SlicedThread {
    /**
     * The cost of a byte on a disk or the network, in the kernel, TLS and I/O threads. It turns the share of a class into
     * a byte budget of 250 MB/s per core.
     */
    private static final long NANOS_PER_BYTE = 4;

    private static final ThreadLocal<@Nullable SlicedThread> CURRENT = new ThreadLocal<>();

    private final Scheduler scheduler;
    private @Nullable Slice slice;
    private long startCpuNanos;
    private boolean isWorker;

    SlicedThread(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Waits for the next slice if the current one is used up. The caller must hold no lock. */
    public static void yieldIfDue() {
        SlicedThread thread = CURRENT.get();
        if (thread != null && thread.scheduler.mustYield(thread.getSlice())) {
            thread.awaitSlice(thread.getSlice().account, thread.endSlice());
        }
    }

    /** Charges the current slice for bytes that it has read, written or passed on for sending. */
    public static void chargeBytes(long byteCount) {
        chargeTime(byteCount * NANOS_PER_BYTE);
    }

    /** Charges the current slice for work that it causes on other threads. */
    public static void chargeTime(long nanos) {
        SlicedThread thread = CURRENT.get();
        if (thread != null) {
            thread.getSlice().costNanos += nanos;
        }
    }

    void runOnWorker(Slice granted) {
        isWorker = true;
        for (Slice next = granted; next != null; next = runTask(next.task)) {
            beginSlice(next);
        }
    }

    /** Returns the slice that this worker must run next, if any. */
    @Nullable
    Slice runTask(Scheduler.Task task) {
        boolean hasEnded = true;
        boolean hasThrown = true;
        Slice next;
        CURRENT.set(this);
        try {
            hasEnded = task.runSlice();
            hasThrown = false;
        } finally {
            CURRENT.set(null);
            Slice ended = endSlice();
            Slice later = hasEnded ? null : new Slice(ended.account, Slice.Kind.LATER, task);
            TaskMemory.Reservation awaited = hasEnded ? null : task.findAwaitedMemory();
            CompletableFuture<?> future = hasEnded ? null : task.findAwaitedFuture();
            scheduler.finishSlice(ended, awaited == null && future == null ? later : null, hasEnded, isWorker);
            if (later != null && awaited != null) {
                awaited.awaitGrant(() -> scheduler.submitSlice(later));
            } else if (later != null && future != null) {
                var _ = future.thenRun(() -> scheduler.submitSlice(later));
            }
            next = scheduler.dispatchSlices(ended.account.priority, isWorker && !hasThrown);
        }
        return next;
    }

    void awaitSlice(Account account, @Nullable Slice previous) {
        CompletableFuture<Boolean> turn = new CompletableFuture<>();
        Slice next = new Slice(account, Slice.Kind.WAKE_UP, () -> turn.complete(true));
        if (previous == null) {
            scheduler.submitSlice(next);
        } else {
            scheduler.finishSlice(previous, next, false, false);
            scheduler.dispatchSlices(account.priority, false);
        }
        turn.join();
        beginSlice(next);
    }

    private void beginSlice(Slice granted) {
        slice = granted;
        startCpuNanos = scheduler.getThreadCpuNanos();
    }

    private Slice endSlice() {
        getSlice().costNanos += scheduler.getThreadCpuNanos() - startCpuNanos;
        return getSlice();
    }

    private Slice getSlice() {
        return Objects.requireNonNull(slice);
    }
}
