package io.orthant.client;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP request that may be sent to several nodes.
 *
 * @param target the path and query string
 * @param body null for GET
 */
record Request(String target, String contentType, byte @Nullable [] body, Duration timeout, RequestKind kind) {
    static final String JSON = "application/json";
    static final String BINARY = "application/octet-stream";
}
