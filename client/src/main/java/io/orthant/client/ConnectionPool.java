package io.orthant.client;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens connections to nodes and keeps idle ones for reuse. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
    private static final int CONNECT_TIMEOUT_MILLIS = 3_000;
    private static final int MAX_CHUNK_BYTES = 1 << 16;

    /**
     * Per node. A handshake takes milliseconds of CPU, so one for each request that a short pause has delayed would prolong
     * the pause to a second (journal/one-scheduler.md).
     */
    private static final int MAX_HANDSHAKE_COUNT = 4;

    /** Pacing starts at this many open connections, plus one per node. */
    private static final int UNPACED_CONNECTION_COUNT = 24;

    /** Well below a query's default timeout. */
    private static final long MAX_HANDSHAKE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private final @Nullable SSLContext sslContext;
    private final Map<URI, NodeConnections> connectionsByUrl = new ConcurrentHashMap<>();
    private final Set<Channel> channels = ConcurrentHashMap.newKeySet();
    private final HostResolver resolver;
    private final SharedEventLoops sharedLoops;
    private final EventLoopGroup eventLoops;
    private final long handshakeIntervalNanos;
    private long nextHandshakeNanos = System.nanoTime();
    private volatile boolean isClosed;

    /**
     * @param sslContext null for the JDK's default, which is loaded only if a URL needs it
     * @param handshakeInterval between the TLS connections that a large pool opens
     */
    ConnectionPool(
            @Nullable SSLContext sslContext,
            SharedEventLoops sharedLoops,
            Duration handshakeInterval,
            HostResolver resolver) {
        this.resolver = resolver;
        handshakeIntervalNanos = handshakeInterval.toNanos();
        this.sharedLoops = sharedLoops;
        eventLoops = sharedLoops.acquire();
        this.sslContext = sslContext;
    }

    /** Returns an idle or new connection. A failure has a {@link ConnectException} as its cause. */
    CompletableFuture<Connection> acquire(URI url, Duration timeout) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createConnectFailure(url, null));
        }
        return connectionsByUrl
                .computeIfAbsent(url, this::createNodeConnections)
                .acquireConnection(timeout);
    }

    /** Like {@link #acquire}, but blocks, and fails after {@code timeout} even if an error has ended the event loops. */
    Connection awaitConnection(URI url, Duration timeout) {
        CompletableFuture<Connection> connection = acquire(url, timeout);
        CompletableFuture<Connection> result = connection
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                    throw failure instanceof TimeoutException
                            ? createTimeoutFailure(url)
                            : OrthantException.from(failure);
                });
        try {
            return Dispatcher.await(result);
        } finally {
            // After an interrupt, the next waiter gets the connection.
            connection.cancel(false);
        }
    }

    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            channels.forEach(Channel::close);
            sharedLoops.release();
        }
    }

    private NodeConnections createNodeConnections(URI url) {
        boolean isTls = url.getScheme().equals("https");
        return new NodeConnections(
                isTls ? MAX_HANDSHAKE_COUNT : Integer.MAX_VALUE,
                /* isOrderedByDeadline= */ sharedLoops.equals(SharedEventLoops.BULK),
                idleListener -> connectAfter(isTls ? reserveHandshake() : 0, url, idleListener),
                () -> createTimeoutFailure(url));
    }

    /** Returns the nanoseconds for which the caller must delay its handshake. */
    private synchronized long reserveHandshake() {
        if (channels.size() < UNPACED_CONNECTION_COUNT + connectionsByUrl.size()) {
            return 0;
        }
        long now = System.nanoTime();
        long delayNanos = Math.max(0, nextHandshakeNanos - now);
        nextHandshakeNanos = now + Math.min(MAX_HANDSHAKE_DELAY_NANOS, delayNanos + handshakeIntervalNanos);
        return delayNanos;
    }

    private CompletableFuture<Connection> connectAfter(long delayNanos, URI url, Consumer<Connection> idleListener) {
        if (delayNanos == 0) {
            return connect(url, idleListener);
        }
        return CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run))
                .thenCompose(ignored -> connect(url, idleListener));
    }

    private CompletableFuture<Connection> connect(URI url, Consumer<Connection> idleListener) {
        String host = url.getHost().replace("[", "").replace("]", "");
        return resolver.resolveHost(host)
                .exceptionally(failure -> {
                    throw createConnectFailure(url, Objects.requireNonNullElse(failure.getCause(), failure));
                })
                .thenCompose(addresses -> {
                    CompletableFuture<Connection> result = connectToAddress(url, host, addresses.get(0), idleListener);
                    for (InetAddress address : addresses.subList(1, addresses.size())) {
                        // A refused handshake explains more than the refused connection of another address.
                        result = result.exceptionallyCompose(
                                failure -> connectToAddress(url, host, address, idleListener)
                                        .exceptionallyCompose(ignored -> CompletableFuture.failedFuture(failure)));
                    }
                    return result;
                });
    }

    private CompletableFuture<Connection> connectToAddress(
            URI url, String host, InetAddress address, Consumer<Connection> idleListener) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createConnectFailure(url, null));
        }
        boolean isTls = url.getScheme().equals("https");
        int port = url.getPort() >= 0 ? url.getPort() : isTls ? 443 : 80;
        // A closed channel has an empty pipeline, so the listeners below cannot look the handlers up.
        AtomicReference<Connection> connection = new AtomicReference<>();
        AtomicReference<Future<?>> handshake = new AtomicReference<>();
        ChannelFuture connected = new Bootstrap()
                .group(eventLoops)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) throws NoSuchAlgorithmException {
                        if (isTls) {
                            SslHandler sslHandler = createSslHandler(host, port);
                            handshake.set(sslHandler.handshakeFuture());
                            channel.pipeline().addLast(sslHandler);
                        }
                        connection.set(new Connection(url, channel, idleListener));
                        channel.pipeline()
                                .addLast(
                                        new HttpClientCodec(
                                                new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES), false, false),
                                        connection.get());
                        channels.add(channel);
                        channel.closeFuture().addListener(closed -> channels.remove(channel));
                    }
                })
                .connect(address, port);
        CompletableFuture<Connection> result = new CompletableFuture<>();
        connected.addListener(done -> {
            Channel channel = connected.channel();
            Future<?> ready = connected.isSuccess() && isTls ? Objects.requireNonNull(handshake.get()) : connected;
            ready.addListener(ignored -> {
                if (ready.isSuccess() && !isClosed) {
                    result.complete(connection.get());
                    return;
                }
                if (connected.isSuccess()) {
                    channel.close();
                }
                result.completeExceptionally(createConnectFailure(url, ready.cause()));
            });
        });
        return result;
    }

    private SslHandler createSslHandler(String host, int port) throws NoSuchAlgorithmException {
        SSLEngine engine = (sslContext != null ? sslContext : SSLContext.getDefault()).createSSLEngine(host, port);
        engine.setUseClientMode(true);
        SSLParameters parameters = engine.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        engine.setSSLParameters(parameters);
        SslHandler handler = new SslHandler(engine, sharedLoops.getHandshakeExecutor());
        handler.setHandshakeTimeoutMillis(CONNECT_TIMEOUT_MILLIS);
        return handler;
    }

    private static String describeConnectFailure(@Nullable Throwable cause) {
        if (cause == null) {
            return "the client is closed";
        }
        if (cause instanceof NotSslRecordException) {
            return "the server does not use TLS";
        }
        String message = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
        return cause.getCause() instanceof CertificateException
                ? "its certificate is not trusted; check the CA file and the host name (" + message + ")"
                : message;
    }

    private static OrthantException createTimeoutFailure(URI url) {
        return createConnectFailure(url, new TimeoutException("no connection became available within the timeout"));
    }

    private static OrthantException createConnectFailure(URI url, @Nullable Throwable cause) {
        String reason = describeConnectFailure(cause);
        return new OrthantException(
                ErrorCode.TRANSPORT,
                "cannot connect to " + url + ": " + reason,
                new ConnectException().initCause(cause));
    }
}
