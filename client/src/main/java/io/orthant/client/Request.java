package io.orthant.client;

import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request that may be sent to several nodes.
 *
 * @param target the path and query string
 * @param body null for GET
 * @param bodyEncoder if not null, encodes the body of each attempt from the time that remains
 */
record Request(
        String target,
        String contentType,
        byte @Nullable [] body,
        Duration timeout,
        RequestKind kind,
        @Nullable Function<Duration, byte[]> bodyEncoder) {
    static final String JSON = "application/json";
    static final String BINARY = "application/octet-stream";

    Request(String target, String contentType, byte @Nullable [] body, Duration timeout, RequestKind kind) {
        this(target, contentType, body, timeout, kind, null);
    }

    Request withRemainingTime(Duration remaining) {
        return bodyEncoder == null
                ? this
                : new Request(target, contentType, bodyEncoder.apply(remaining), timeout, kind);
    }
}
