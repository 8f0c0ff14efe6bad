package io.orthant.client;

import java.io.InputStream;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Sends one request to one node. Every failure is an {@link OrthantException}. */
final class HttpTransport implements AutoCloseable {
    private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);

    private final HttpClient client;
    private final @Nullable String authorization;

    HttpTransport(ClientOptions options) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(CONNECT_TIMEOUT);
        if (options.sslContext != null) {
            builder.sslContext(options.sslContext);
        }
        client = builder.build();
        authorization = options.token == null ? null : "Bearer " + options.token;
    }

    /** Returns the body of a 200 response. */
    CompletableFuture<byte[]> send(URI url, Request request, Duration timeout) {
        HttpRequest.Builder builder = createRequest(url, request.target()).timeout(timeout);
        byte[] body = request.body();
        if (body != null) {
            builder.header("Content-Type", request.contentType()).POST(BodyPublishers.ofByteArray(body));
        }
        return client.sendAsync(builder.build(), BodyHandlers.ofByteArray())
                .handle((response, failure) -> getBody(url, response, failure));
    }

    /** Posts a body of unknown length. Cancelling the result closes the connection. */
    CompletableFuture<byte[]> upload(URI url, String target, InputStream body) {
        BodyPublisher publisher = BodyPublishers.ofInputStream(() -> body);
        HttpRequest request = createRequest(url, target)
                .header("Content-Type", Request.BINARY)
                .POST(publisher)
                .build();
        return client.sendAsync(request, BodyHandlers.ofByteArray())
                .handle((response, failure) -> getBody(url, response, failure));
    }

    /** Returns the body of a 200 response as it arrives. Reading throws if the response is cut short. */
    InputStream download(URI url, Request request) {
        HttpRequest post = createRequest(url, request.target())
                .timeout(request.timeout())
                .header("Content-Type", request.contentType())
                .POST(BodyPublishers.ofByteArray(request.body()))
                .build();
        HttpResponse<InputStream> response = Dispatcher.await(
                client.sendAsync(post, BodyHandlers.ofInputStream()).exceptionally(e -> {
                    throw new OrthantException(ErrorCode.TRANSPORT, url + ": " + e, e);
                }));
        if (response.statusCode() == 200) {
            return response.body();
        }
        try (InputStream body = response.body()) {
            throw Bodies.parseError(url, response.statusCode(), body.readAllBytes());
        } catch (java.io.IOException e) {
            throw new OrthantException(ErrorCode.TRANSPORT, url + ": " + e, e);
        }
    }

    /** Returns whether the request that failed with {@code failure} never reached the node. */
    static boolean isConnectFailure(OrthantException failure) {
        Throwable cause = failure.getCause();
        return cause instanceof ConnectException
                || cause instanceof HttpConnectTimeoutException
                || cause instanceof SSLHandshakeException;
    }

    @Override
    public void close() {
        // HttpClient has no close method on Java 17; its threads are daemons and end when it is unreachable.
    }

    private HttpRequest.Builder createRequest(URI url, String target) {
        HttpRequest.Builder builder = HttpRequest.newBuilder(URI.create(url + target));
        return authorization == null ? builder : builder.header("Authorization", authorization);
    }

    private static byte[] getBody(URI url, HttpResponse<byte[]> response, @Nullable Throwable failure) {
        if (failure != null) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            String reason = cause instanceof ConnectException ? "cannot connect" : String.valueOf(cause);
            throw new OrthantException(ErrorCode.TRANSPORT, url + ": " + reason, cause);
        }
        if (response.statusCode() != 200) {
            throw Bodies.parseError(url, response.statusCode(), response.body());
        }
        return response.body();
    }
}
