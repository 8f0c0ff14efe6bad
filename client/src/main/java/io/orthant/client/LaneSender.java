package io.orthant.client;

import io.orthant.client.ProducerIdPool.Lease;
import io.orthant.client.api.Update;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the batches of one {@link Producer}. A lane whose batch has failed keeps its producer ID, and the same lane of the
 * replacement inherits it. The repeated updates then have higher sequences, so no delayed batch can apply after them.
 */
final class LaneSender implements Producer.Sender {
    /** Failures must not accumulate; a process has far fewer producers. */
    private static final int MAX_RESERVATION_COUNT = 1024;

    /** The next lease of each lane that has failed. {@code threadId} identifies the creator of their last producer. */
    private record Reservation(int laneCount, long threadId, Map<Integer, Lease> leasesByLane) {}

    /** Latest failure first. Shared, because a replacement may use a new client. */
    private static final Deque<Reservation> RESERVATIONS = new ArrayDeque<>();

    private final ProducerIdPool pool;
    private final BiFunction<Lease, List<Update>, CompletableFuture<?>> transport;
    private final Reservation reservation;
    private boolean isReleased;

    LaneSender(ProducerIdPool pool, int laneCount, BiFunction<Lease, List<Update>, CompletableFuture<?>> transport) {
        this.pool = pool;
        this.transport = transport;
        reservation = takeReservation(laneCount);
    }

    @Override
    public CompletableFuture<?> sendBatch(int laneIndex, List<Update> updates, CompletableFuture<?> cancellation) {
        Lease reserved = takeReservedLease(laneIndex);
        Lease lease = reserved != null ? reserved : pool.acquire();
        CompletableFuture<?> sent = transport.apply(lease, updates);
        Futures.propagateCancellation(cancellation, sent);
        return sent.whenComplete((response, failure) -> {
            if (failure == null && reserved == null) {
                pool.release(lease);
            } else {
                reserveLease(laneIndex, new Lease(lease.producerId(), lease.sequence() + 1));
            }
        });
    }

    @Override
    public synchronized void releaseProducerIds(boolean hasFailed) {
        if (isReleased || reservation.leasesByLane.isEmpty()) {
            return;
        }
        isReleased = true;
        synchronized (RESERVATIONS) {
            // A producer that succeeded may have been unrelated to the failed one, whose replacement is still to come.
            if (hasFailed) {
                RESERVATIONS.addFirst(reservation);
            } else {
                RESERVATIONS.addLast(reservation);
            }
            if (RESERVATIONS.size() > MAX_RESERVATION_COUNT) {
                RESERVATIONS.removeLast();
            }
        }
    }

    private synchronized @Nullable Lease takeReservedLease(int laneIndex) {
        return reservation.leasesByLane.remove(laneIndex);
    }

    private synchronized void reserveLease(int laneIndex, Lease lease) {
        reservation.leasesByLane.put(laneIndex, lease);
    }

    /** Only the thread that created a failed producer replaces it; another would take the IDs from the replacement. */
    @SuppressWarnings("deprecation") // Java 17 lacks threadId().
    private static Reservation takeReservation(int laneCount) {
        long threadId = Thread.currentThread().getId();
        synchronized (RESERVATIONS) {
            Reservation inherited = RESERVATIONS.stream()
                    .filter(candidate -> candidate.laneCount == laneCount && candidate.threadId == threadId)
                    .findFirst()
                    .orElse(new Reservation(laneCount, threadId, new HashMap<>()));
            RESERVATIONS.remove(inherited);
            return new Reservation(laneCount, threadId, inherited.leasesByLane);
        }
    }
}
