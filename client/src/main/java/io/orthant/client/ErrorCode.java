package io.orthant.client;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The stable error codes of the HTTP API, and one that only a client reports. */
public enum ErrorCode {
    INVALID_REQUEST(400),
    INVALID_EXPRESSION(400),
    UNKNOWN_TAG(400),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    NOT_FOUND(404),
    CONFLICT(409),
    LIMIT_EXCEEDED(413),
    OVERLOADED(429),
    INTERNAL(500),
    RANGE_UNAVAILABLE(503),
    /** A query met a save, replace or drop that had reached only some ranges. */
    TAG_INCOMPLETE(503),
    TIMEOUT(504),
    /** Client only: no node sent a complete response. The outcome of a write is unknown. */
    TRANSPORT(502),
    /** An admin command must be prepared again. The clients do that by themselves. */
    STALE_FENCING_TOKEN(409),
    /** The node belongs to another cluster than the request names. */
    WRONG_CLUSTER(421);

    private final int httpStatus;

    ErrorCode(int httpStatus) {
        this.httpStatus = httpStatus;
    }

    public int getHttpStatus() {
        return httpStatus;
    }

    /** Returns the value of the {@code code} field, such as {@code unknown_tag}. */
    public String getWireName() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** Returns whether the same request can succeed later or through another node. */
    public boolean isRetryable() {
        return this == OVERLOADED
                || this == RANGE_UNAVAILABLE
                || this == TAG_INCOMPLETE
                || this == TIMEOUT
                || this == TRANSPORT;
    }

    /** Parses the {@code code} field. A code that a later server version adds becomes {@link #INTERNAL}. */
    public static ErrorCode fromWireName(@Nullable String wireName) {
        for (ErrorCode code : values()) {
            if (code.getWireName().equals(wireName)) {
                return code;
            }
        }
        return INTERNAL;
    }
}
