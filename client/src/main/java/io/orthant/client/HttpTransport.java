package io.orthant.client;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to one node, with Netty, which takes a fraction of the CPU time of the JDK's HTTP client (see
 * journal/client-transport.md). Every failure of the node or the network is an {@link OrthantException}.
 */
final class HttpTransport implements AutoCloseable {
    /** Large enough that a hand-off to the event loop is cheap per byte. */
    private static final int UPLOAD_CHUNK_BYTES = 1 << 18;

    /** A fifth of a core. Hundreds of exports gain nothing from opening their connections sooner, since nodes pace them. */
    private static final Duration BULK_HANDSHAKE_INTERVAL = Duration.ofMillis(40);

    private static final Request MEMBER_CHECK =
            new Request("/healthz", Request.JSON, null, Duration.ofSeconds(5), RequestKind.SCAN);

    private final ConnectionPool interactivePool;

    /** Long requests would otherwise take the open connections, and leave counts to open new ones. */
    private final ConnectionPool bulkPool;

    private final @Nullable String authorization;
    private final ClusterPin cluster;

    HttpTransport(ClientOptions options) {
        HostResolver resolver = new HostResolver(InetAddress::getAllByName);
        interactivePool = new ConnectionPool(options.sslContext, SharedEventLoops.INTERACTIVE, Duration.ZERO, resolver);
        bulkPool = new ConnectionPool(options.sslContext, SharedEventLoops.BULK, BULK_HANDSHAKE_INTERVAL, resolver);
        authorization = options.token == null ? null : "Bearer " + options.token;
        cluster = new ClusterPin(options.urls);
    }

    /** Returns the body of a 200 response. */
    CompletableFuture<byte[]> send(URI url, Request request, Duration timeout) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        send(url, request, timeout, null, result);
        return result;
    }

    /** Completes {@code result}, whose cancellation aborts the request. A 200 response goes to {@code spool} if there is one. */
    void send(
            URI url, Request request, Duration timeout, @Nullable SpooledBody spool, CompletableFuture<byte[]> result) {
        ConnectionPool pool = request.kind().isInteractive() ? interactivePool : bulkPool;
        pool.acquire(url, timeout).whenComplete((connection, failure) -> {
            if (failure != null) {
                result.completeExceptionally(failure);
                return;
            }
            try {
                connection.start(
                        new Connection.Exchange(createRequest(url, request), cluster, timeout, null, spool, result));
            } catch (IllegalArgumentException e) {
                connection.getChannel().close();
                result.completeExceptionally(
                        new OrthantException(ErrorCode.INVALID_REQUEST, "invalid target " + request.target(), e));
            }
        });
    }

    /** Posts a body of any length, and returns the response's body. {@code timeout} limits each wait for the node. */
    byte[] upload(URI url, String target, InputStream body, Duration timeout) throws IOException {
        // Another cluster would refuse the upload only after a part of the body is consumed, which prevents a retry.
        if (cluster.isVerifiableMember(url)) {
            verifyMember(url);
        }
        HttpRequest request = addHeaders(
                url,
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, url.getRawPath() + target),
                Request.BINARY);
        HttpUtil.setTransferEncodingChunked(request, true);
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        Connection connection = bulkPool.awaitConnection(url, timeout);
        Channel channel = connection.getChannel();
        try {
            byte[] chunk = body.readNBytes(UPLOAD_CHUNK_BYTES);
            connection.start(new Connection.Exchange(request, cluster, null, null, null, result));
            // A node can answer with an error before it has read everything; the connection is then closed.
            while (chunk.length > 0 && !result.isDone()) {
                ChannelFuture written = channel.writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(chunk)));
                chunk = body.readNBytes(UPLOAD_CHUNK_BYTES);
                if (!written.await(timeout.toMillis())) {
                    throw createStallFailure(url, timeout);
                }
                if (!written.isSuccess()) {
                    return awaitWithin(url, result, timeout);
                }
            }
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            channel.writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
            return awaitWithin(url, result, timeout);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("interrupted while uploading to " + url);
        } finally {
            connection.abortConnection();
        }
    }

    /** Throws a connect failure unless the node at {@code url} answers for this client's cluster. */
    private void verifyMember(URI url) {
        try {
            Dispatcher.await(send(url, MEMBER_CHECK, MEMBER_CHECK.timeout()));
        } catch (OrthantException e) {
            throw e.getCode() == ErrorCode.TRANSPORT
                    ? new OrthantException(ErrorCode.TRANSPORT, e.getDetail(), new ConnectException(e.getDetail()))
                    : e;
        }
    }

    /** Returns the body of a 200 response as it arrives. Reading throws if the response stalls or is cut short. */
    InputStream download(URI url, Request request) {
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        ResponseStream stream = new ResponseStream(result, request.timeout());
        Connection connection = bulkPool.awaitConnection(url, request.timeout());
        try {
            connection.start(new Connection.Exchange(createRequest(url, request), cluster, null, stream, null, result));
            awaitWithin(url, stream.getOpened(), request.timeout());
            return stream;
        } catch (RuntimeException e) {
            connection.getChannel().close();
            throw e;
        }
    }

    /** Returns whether the request that failed with {@code failure} never reached the node. */
    static boolean isConnectFailure(OrthantException failure) {
        return failure.getCause() instanceof ConnectException;
    }

    @Override
    public void close() {
        interactivePool.close();
        bulkPool.close();
    }

    private HttpRequest createRequest(URI url, Request request) {
        byte[] body = request.body();
        String target = url.getRawPath() + request.target();
        if (body == null) {
            return addHeaders(
                    url,
                    new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, target, Unpooled.EMPTY_BUFFER),
                    null);
        }
        HttpRequest post =
                new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, target, Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(post, body.length);
        return addHeaders(url, post, request.contentType());
    }

    private HttpRequest addHeaders(URI url, HttpRequest request, @Nullable String contentType) {
        request.headers().add(HttpHeaderNames.HOST, url.getRawAuthority());
        if (contentType != null) {
            request.headers().add(HttpHeaderNames.CONTENT_TYPE, contentType);
        }
        if (authorization != null) {
            request.headers().add(HttpHeaderNames.AUTHORIZATION, authorization);
        }
        cluster.addHeader(request);
        return request;
    }

    private static <T> T awaitWithin(URI url, CompletableFuture<T> future, Duration timeout) {
        return Dispatcher.await(
                future.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).exceptionally(failure -> {
                    throw failure instanceof TimeoutException
                            ? createStallFailure(url, timeout)
                            : OrthantException.from(failure);
                }));
    }

    private static OrthantException createStallFailure(URI url, Duration timeout) {
        return new OrthantException(ErrorCode.TRANSPORT, url + ": no progress for " + timeout.toMillis() + " ms");
    }
}
