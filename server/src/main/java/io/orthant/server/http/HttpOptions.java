package io.orthant.server.http;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;

/**
 * The configuration of the HTTP server.
 *
 * @param slowQueryThreshold requests that take at least this long are logged
 */
public record HttpOptions(InetSocketAddress bindAddress, Path auditLogPath, Duration slowQueryThreshold) {
    /** The latency that no interactive count should ever reach. */
    public static final Duration DEFAULT_SLOW_QUERY_THRESHOLD = Duration.ofSeconds(1);
}
