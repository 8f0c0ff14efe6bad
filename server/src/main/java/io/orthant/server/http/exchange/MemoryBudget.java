package io.orthant.server.http.exchange;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;

/** Bounds the bytes that a node holds for request bodies and large responses. Any thread may call it. */
public final class MemoryBudget {
    private final long limitBytes;
    private long reservedBytes;

    public MemoryBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /**
     * Grows a request's reservation from {@code heldBytes} by {@code extraBytes}. A request that is alone always succeeds,
     * so that every request within the API's limits can be served on a small heap.
     *
     * @throws OrthantException {@code overloaded} if the budget is used up
     */
    synchronized void reserveBytes(long heldBytes, long extraBytes) {
        if (reservedBytes + extraBytes > limitBytes && reservedBytes > heldBytes) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED,
                    "the requests in progress on this node hold " + reservedBytes + " of " + limitBytes
                            + " bytes, and this one needs " + extraBytes + " more");
        }
        reservedBytes += extraBytes;
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    public synchronized long getReservedBytes() {
        return reservedBytes;
    }
}
