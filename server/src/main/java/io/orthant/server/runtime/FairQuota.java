package io.orthant.server.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * Shares a limited resource among clients. A client must leave free a seventh of what it holds, so the one that holds the
 * most is refused first, and none can exhaust the resource. It is not thread-safe.
 */
public final class FairQuota {
    private static final int HELD_PER_FREE_UNIT = 7;

    private final Map<Long, Long> amountsByClient = new HashMap<>();
    private final MemoryPool pool;
    private long totalAmount;

    public FairQuota(long limit) {
        this(MemoryPool.ofFixedLimit(limit));
    }

    /** The amounts are bytes of {@code pool}. */
    public FairQuota(MemoryPool pool) {
        this.pool = pool;
    }

    /** Returns whether the client may take {@code amount} more. */
    public boolean hasRoom(long clientId, long amount) {
        return pool.getFreeBytes() - amount >= Math.ceilDiv(getAmount(clientId), HELD_PER_FREE_UNIT);
    }

    /** Records that the client takes {@code amount}, or returns it if it is negative. */
    public void addAmount(long clientId, long amount) {
        totalAmount += amount;
        pool.addBytes(amount);
        amountsByClient.merge(clientId, amount, Long::sum);
        amountsByClient.remove(clientId, 0L);
    }

    public long getAmount(long clientId) {
        return amountsByClient.getOrDefault(clientId, 0L);
    }

    public long getTotalAmount() {
        return totalAmount;
    }
}
