package io.orthant.server.http.exchange;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.runtime.FairQuota;
import io.orthant.server.runtime.MemoryPool;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Bounds the bytes that a node holds for request bodies and large responses. Any thread may call it. */
public final class RequestBodyBudget {
    /** Stalled bodies may keep this fraction of the budget together, since their eviction would free little. */
    private static final int STALLED_SHARE_DIVISOR = 16;

    private final MemoryPool pool;
    private final FairQuota quota;
    private final Set<BodyBuffer> arrivingBodies = ConcurrentHashMap.newKeySet();

    public RequestBodyBudget(MemoryPool pool) {
        this.pool = pool;
        quota = new FairQuota(pool);
    }

    /**
     * Grows a request's reservation from {@code heldBytes} by {@code extraBytes}. A request that is alone always succeeds,
     * so that every request within the API's limits can be served on a small heap.
     *
     * @throws OrthantException {@code overloaded} if the client's part of the budget is used up
     */
    synchronized void reserveBytes(long clientId, long heldBytes, long extraBytes) {
        long reservedBytes = quota.getTotalAmount();
        if (!quota.hasRoom(clientId, extraBytes) && reservedBytes > heldBytes) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED,
                    "the requests in progress on this node hold " + reservedBytes + " of " + pool.getLimitBytes()
                            + " bytes, and this one needs " + extraBytes + " more");
        }
        quota.addAmount(clientId, extraBytes);
    }

    synchronized void releaseBytes(long clientId, long byteCount) {
        quota.addAmount(clientId, -byteCount);
    }

    void addArrivingBody(BodyBuffer body) {
        arrivingBodies.add(body);
    }

    void removeArrivingBody(BodyBuffer body) {
        arrivingBodies.remove(body);
    }

    /**
     * Evicts the largest stalled body for a request that has reserved {@code heldBytes}. Returns false if the stalled bodies
     * are within their share, unless the request would be alone without them.
     */
    boolean evictStalledBody(long heldBytes) {
        // The capacities are copied, since they may change during the sort.
        List<Map.Entry<BodyBuffer, Integer>> capacities = arrivingBodies.stream()
                .filter(BodyBuffer::isStalled)
                .map(body -> Map.entry(body, body.getCapacity()))
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .toList();
        long stalledBytes = capacities.stream().mapToLong(Map.Entry::getValue).sum();
        return (stalledBytes > pool.getLimitBytes() / STALLED_SHARE_DIVISOR
                        || getReservedBytes() <= heldBytes + stalledBytes)
                && capacities.stream().anyMatch(entry -> entry.getKey().evictIfStalled());
    }

    long getMaxBytes() {
        return pool.getMaxBytes();
    }

    public synchronized long getReservedBytes() {
        return quota.getTotalAmount();
    }
}
