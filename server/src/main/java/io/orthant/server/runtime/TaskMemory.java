package io.orthant.server.runtime;

import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.MemoryUnavailableException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;

/**
 * The memory of the started tasks of one class. A task that cannot get more gives up all that it has, waits for a larger grant,
 * and starts again. So no task waits while it holds memory. Any thread may call it.
 */
public final class TaskMemory {
    /** Each task may use this much without a grant, so a typical count takes no lock. {@link ClassQueue} bounds the tasks. */
    public static final long EXEMPT_BYTES = 256 << 10;

    private static final long GRANT_UNIT_BYTES = 512 << 10;

    private final FairQuota grants;

    /** A task with this grant may exceed it. It is above half of the limit, so there is only one such task. */
    private final long maxGrantBytes;

    /** The rest of the limit. Other clients may take it ahead of a waiting task, which they thus cannot starve. */
    private final long maxOvertakingBytes;

    /** What the task that exceeds its grant may hold on the heap. Its native memory, such as cold tags, has no limit. */
    private final long maxHeapBytes;

    private final ArrayDeque<Reservation> waiters = new ArrayDeque<>();
    private long totalOvertakingBytes;

    public TaskMemory(MemoryPool pool) {
        long limitBytes = pool.getMaxBytes();
        grants = new FairQuota(pool);
        maxHeapBytes = limitBytes > Long.MAX_VALUE / 2 ? Long.MAX_VALUE : 2 * limitBytes;
        maxOvertakingBytes = limitBytes / 4;
        maxGrantBytes = limitBytes - maxOvertakingBytes;
    }

    public Reservation createReservation(long clientId) {
        return new Reservation(clientId);
    }

    public synchronized long getGrantedBytes() {
        return grants.getTotalAmount();
    }

    synchronized int getWaitingCount() {
        return waiters.size();
    }

    private synchronized boolean tryGrow(Reservation reservation, long byteCount) {
        // A task that has a grant does not queue, since it ends soonest if it continues.
        boolean isOvertaking = reservation.grantedBytes == 0 && !waiters.isEmpty();
        return (!isOvertaking || waiters.stream().noneMatch(waiter -> waiter.clientId == reservation.clientId))
                && tryGrant(reservation, byteCount, isOvertaking);
    }

    private boolean tryGrant(Reservation reservation, long byteCount, boolean isOvertaking) {
        long addedBytes = byteCount - reservation.grantedBytes;
        // The limit may have fallen below the request. Then it waits only for the tasks that were ahead of it.
        boolean isFirst = !isOvertaking
                && grants.getTotalAmount() - reservation.grantedBytes
                        <= totalOvertakingBytes - reservation.overtakingBytes;
        if (!(isFirst || grants.hasRoom(reservation.clientId, addedBytes))
                || (isOvertaking && totalOvertakingBytes + addedBytes > maxOvertakingBytes)) {
            return false;
        }
        grants.addAmount(reservation.clientId, addedBytes);
        reservation.grantedBytes = byteCount;
        if (isOvertaking) {
            reservation.overtakingBytes = addedBytes;
            totalOvertakingBytes += addedBytes;
        }
        return true;
    }

    private void resumeWaiters() {
        List<Runnable> resumeActions = new ArrayList<>(0);
        synchronized (this) {
            Set<Long> blockedClientIds = new HashSet<>();
            for (Iterator<Reservation> candidates = waiters.iterator(); candidates.hasNext(); ) {
                Reservation waiter = candidates.next();
                if (!blockedClientIds.contains(waiter.clientId)
                        && tryGrant(waiter, waiter.requestedBytes, !blockedClientIds.isEmpty())) {
                    candidates.remove();
                    waiter.requestedBytes = 0;
                    resumeActions.add(waiter.resumeAction);
                } else {
                    blockedClientIds.add(waiter.clientId);
                }
            }
        }
        resumeActions.forEach(Runnable::run);
    }

    /** The memory of one task. Its grant only grows until {@link #releaseAll}. */
    public final class Reservation implements MemoryAccount {
        private final long clientId;
        private long usedBytes;
        private long grantedBytes;
        private long overtakingBytes;
        private long requestedBytes;
        private Runnable resumeAction = () -> {};

        private Reservation(long clientId) {
            this.clientId = clientId;
        }

        @Override
        public void reserveBytes(long byteCount) {
            long neededBytes = usedBytes + byteCount - EXEMPT_BYTES;
            if (neededBytes > grantedBytes && grantedBytes < maxGrantBytes) {
                long targetBytes =
                        Math.min(maxGrantBytes, Math.ceilDiv(neededBytes, GRANT_UNIT_BYTES) * GRANT_UNIT_BYTES);
                if (!tryGrow(this, targetBytes)) {
                    // Doubling bounds the number of restarts.
                    requestedBytes = Math.clamp(2 * grantedBytes, targetBytes, maxGrantBytes);
                    throw new MemoryUnavailableException(byteCount);
                }
            }
            usedBytes += byteCount;
        }

        @Override
        public void releaseBytes(long byteCount) {
            usedBytes -= byteCount;
        }

        @Override
        public long getMaxHeapBytes() {
            return maxHeapBytes;
        }

        /** Returns the grant. The task must have freed its memory. */
        public void releaseAll() {
            usedBytes = 0;
            if (grantedBytes > 0) {
                synchronized (TaskMemory.this) {
                    grants.addAmount(clientId, -grantedBytes);
                    totalOvertakingBytes -= overtakingBytes;
                    grantedBytes = 0;
                    overtakingBytes = 0;
                }
                resumeWaiters();
            }
        }

        /** Returns whether {@link #reserveBytes} has thrown, and no grant has followed. */
        public boolean needsGrant() {
            return requestedBytes > 0;
        }

        /** Runs {@code action} on any thread once the refused bytes are granted. It must follow {@link #releaseAll}. */
        public void awaitGrant(Runnable action) {
            synchronized (TaskMemory.this) {
                resumeAction = action;
                waiters.add(this);
            }
            resumeWaiters();
        }
    }
}
