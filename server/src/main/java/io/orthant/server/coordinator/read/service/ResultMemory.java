package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.memory.MemoryUnavailableException;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.TaskMemory;
import java.util.List;

/**
 * Bounds the values that evaluated ranges hold until the last range of their frame or query has ended. Frames and queries
 * need separate instances, since a query holds its lease while it waits for frames. Only the event loop may call it.
 */
public final class ResultMemory {
    /** Smaller results never wait. This covers a count on 8,192 ranges. */
    private static final long EXEMPT_BYTES = 64 << 10;

    private final EventLoop loop;
    private final TaskMemory memory;

    public ResultMemory(Environment environment, MemoryUse use) {
        loop = environment.loop();
        memory = new TaskMemory(environment.getPool(use));
    }

    /** Returns a lease, not yet acquired, for the values of {@code jobs} on {@code rangeCount} ranges. */
    public Lease createLease(long clientId, List<Job> jobs, int rangeCount) {
        long valueCount = 0;
        for (Job job : jobs) {
            valueCount += job.getValueCount();
        }
        return createLease(clientId, valueCount * rangeCount * Long.BYTES);
    }

    public Lease createLease(long clientId, long byteCount) {
        return new Lease(memory.createReservation(clientId), byteCount);
    }

    public final class Lease {
        private final TaskMemory.Reservation reservation;
        private final long byteCount;

        private Lease(TaskMemory.Reservation reservation, long byteCount) {
            this.reservation = reservation;
            this.byteCount = byteCount;
        }

        /** Returns whether the result is so small that it needs no lease. */
        public boolean isExempt() {
            return byteCount <= EXEMPT_BYTES;
        }

        /** Returns whether the lease is acquired. It may be called again only after {@link #release}. */
        public boolean tryAcquire() {
            if (isExempt()) {
                return true;
            }
            try {
                // The exemption of a task does not apply, since there are many more queries than started tasks.
                reservation.reserveBytes(TaskMemory.EXEMPT_BYTES + byteCount);
                return true;
            } catch (MemoryUnavailableException e) {
                return false;
            }
        }

        /** Runs {@code action} on the event loop once the lease is acquired. It must follow a failed {@link #tryAcquire}. */
        public void awaitGrant(Runnable action) {
            reservation.awaitGrant(() -> loop.execute(action));
        }

        /** Does nothing if the lease was not acquired. It must not be called while {@link #awaitGrant} waits. */
        public void release() {
            reservation.releaseAll();
        }
    }
}
