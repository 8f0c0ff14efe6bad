package io.orthant.server.http.exchange;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;

/**
 * Charges the decoded header fields of one connection to a budget. A short field takes 30 times its bytes on the wire,
 * and is decoded before any token is checked. Only the connection's thread calls it.
 */
public final class HeaderMemory implements HttpHeadersFactory {
    /** A map entry, two strings and their arrays. */
    private static final long FIELD_OVERHEAD_BYTES = 144;

    private final class ChargedHeaders extends DefaultHttpHeaders {
        private long byteCount;

        @Override
        public HttpHeaders add(CharSequence name, Object value) {
            long fieldBytes =
                    FIELD_OVERHEAD_BYTES + name.length() + value.toString().length();
            setUsedBytes(usedBytes + fieldBytes);
            byteCount += fieldBytes;
            return super.add(name, value);
        }
    }

    private final RequestBodyBudget budget;
    private final long clientId;
    private long usedBytes;
    private long reservedBytes;
    private boolean isClosed;

    public HeaderMemory(RequestBodyBudget budget, long clientId) {
        this.budget = budget;
        this.clientId = clientId;
    }

    /** Adding a field to the result throws {@code overloaded} if the budget is used up. */
    @Override
    public HttpHeaders newHeaders() {
        return new ChargedHeaders();
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return newHeaders();
    }

    void releaseHeaders(HttpHeaders headers) {
        if (headers instanceof ChargedHeaders charged) {
            setUsedBytes(usedBytes - charged.byteCount);
            charged.byteCount = 0;
        }
    }

    void close() {
        setUsedBytes(0);
        isClosed = true;
    }

    private void setUsedBytes(long byteCount) {
        long neededBytes = isClosed ? 0 : Math.max(0, byteCount - Request.SMALL_REQUEST_BYTES);
        if (neededBytes > reservedBytes) {
            budget.reserveBytes(clientId, reservedBytes, neededBytes - reservedBytes);
        } else if (neededBytes < reservedBytes) {
            budget.releaseBytes(clientId, reservedBytes - neededBytes);
        }
        reservedBytes = neededBytes;
        usedBytes = byteCount;
    }
}
