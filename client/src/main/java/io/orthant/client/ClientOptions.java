package io.orthant.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The validated settings of a {@link ClientBuilder}. Not a record, so that no {@code toString} prints the token. */
final class ClientOptions {
    final List<URI> urls;
    final @Nullable String token;
    final @Nullable SSLContext sslContext;
    final Duration queryTimeout;
    final Duration writeTimeout;
    final boolean isHedging;
    final boolean isDiscovering;
    final boolean isRetrying;

    ClientOptions(
            List<URI> urls,
            @Nullable String token,
            @Nullable SSLContext sslContext,
            Duration queryTimeout,
            Duration writeTimeout,
            boolean isHedging,
            boolean isDiscovering,
            boolean isRetrying) {
        this.isRetrying = isRetrying;
        this.urls = List.copyOf(urls);
        this.token = token;
        this.sslContext = sslContext;
        this.queryTimeout = queryTimeout;
        this.writeTimeout = writeTimeout;
        this.isHedging = isHedging;
        this.isDiscovering = isDiscovering;
    }
}
