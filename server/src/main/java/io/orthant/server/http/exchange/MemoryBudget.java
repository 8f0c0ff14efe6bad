package io.orthant.server.http.exchange;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.runtime.FairQuota;

/** Bounds the bytes that a node holds for request bodies and large responses. Any thread may call it. */
public final class MemoryBudget {
    private final long limitBytes;
    private final FairQuota quota;

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
        quota = new FairQuota(limitBytes);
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
                    "the requests in progress on this node hold " + reservedBytes + " of " + limitBytes
                            + " bytes, and this one needs " + extraBytes + " more");
        }
        quota.addAmount(clientId, extraBytes);
    }

    synchronized void releaseBytes(long clientId, long byteCount) {
        quota.addAmount(clientId, -byteCount);
    }

    public synchronized long getReservedBytes() {
        return quota.getTotalAmount();
    }
}
