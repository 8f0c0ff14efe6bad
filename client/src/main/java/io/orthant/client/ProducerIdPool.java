package io.orthant.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.UUID;

/** Lends producer IDs so that each has one request in flight. Reuse keeps the ranges' producer tables small. */
final class ProducerIdPool {
    /** A producer ID and the sequence of its next request. */
    record Lease(String producerId, long sequence) {}

    private final Deque<Lease> idle = new ArrayDeque<>();

    synchronized Lease acquire() {
        Lease lease = idle.pollFirst();
        return lease != null ? lease : new Lease(UUID.randomUUID().toString(), 1);
    }

    synchronized void release(Lease lease) {
        idle.addFirst(new Lease(lease.producerId, lease.sequence + 1));
    }
}
