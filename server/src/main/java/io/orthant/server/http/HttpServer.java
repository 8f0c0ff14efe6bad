package io.orthant.server.http;

import com.sun.management.UnixOperatingSystemMXBean;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.streams.StreamCoordinator;
import io.orthant.server.http.endpoint.BackupEndpoints;
import io.orthant.server.http.endpoint.ClusterEndpoints;
import io.orthant.server.http.endpoint.ConsoleEndpoints;
import io.orthant.server.http.endpoint.DefinitionEndpoints;
import io.orthant.server.http.endpoint.MonitoringEndpoints;
import io.orthant.server.http.endpoint.QueryEndpoints;
import io.orthant.server.http.endpoint.RecoveryEndpoints;
import io.orthant.server.http.endpoint.RetentionEndpoints;
import io.orthant.server.http.endpoint.TokenEndpoints;
import io.orthant.server.http.endpoint.WriteEndpoints;
import io.orthant.server.http.exchange.AccessControl;
import io.orthant.server.http.exchange.ConnectionHandler;
import io.orthant.server.http.exchange.Endpoint;
import io.orthant.server.http.exchange.EndpointRouter;
import io.orthant.server.http.exchange.HeaderMemory;
import io.orthant.server.http.exchange.RequestBodyBudget;
import io.orthant.server.http.exchange.RequestRecorder;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.runtime.Sockets;
import io.orthant.server.runtime.ThreadPriority;
import io.orthant.server.runtime.Workers;
import io.orthant.server.security.AuditLog;
import io.orthant.server.security.NodeSecurity;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Listens for clients. It has its own threads, so that no client can delay the node's event loop. */
public final class HttpServer implements AutoCloseable {
    /** An estimate for a connection's buffers, request line, first headers and small body. They can take up to three times as much. */
    private static final int BYTES_PER_CONNECTION = 16 << 10;

    /** A console link carries its expression in the fragment, so no legitimate line comes near this. */
    private static final int MAX_HEADER_BYTES = 16 << 10;

    /** As large as one socket read, so that a bulk body is not cut into more objects than necessary. */
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    /** The threads only move bytes and parse small bodies, so a few serve any number of evaluating cores. */
    private static final int MAX_THREAD_COUNT = 4;

    /** With Netty's default of 16, a new connection waited 15 s behind those that an overloading client had opened. */
    private static final int MAX_ACCEPTS_PER_BATCH = 512;

    private final EventLoopGroup threads;
    private final Channel listener;
    private final EndpointRouter dispatcher;

    private HttpServer(EventLoopGroup threads, Channel listener, EndpointRouter dispatcher) {
        this.threads = threads;
        this.listener = listener;
        this.dispatcher = dispatcher;
    }

    /** Serves the whole API; returns once the address is bound. */
    public static HttpServer start(
            HttpOptions options,
            Environment environment,
            PrometheusMeterRegistry metrics,
            NodeSecurity security,
            NodeServices services)
            throws IOException {
        security.checkBindAddress(options.bindAddress().getAddress());
        RequestBodyBudget budget = new RequestBodyBudget(environment.getPool(MemoryUse.HTTP_BODIES));
        Gauge.builder("orthant.http.reserved", budget, RequestBodyBudget::getReservedBytes)
                .description("Memory that requests in progress hold")
                .baseUnit("bytes")
                .register(metrics);
        Instant certificateExpiry = security.getCertificateExpiry();
        if (certificateExpiry != null) {
            Gauge.builder("orthant.certificate.expiry", certificateExpiry::getEpochSecond)
                    .description("The Unix time at which this node's certificate expires")
                    .baseUnit("seconds")
                    .register(metrics);
        }
        AccessControl accessControl = new AccessControl(services.tokens(), security.isEnabled(), options.bindAddress());
        AuditLog auditLog = new AuditLog(options.auditLogPath());
        EndpointRouter dispatcher = new EndpointRouter(
                listEndpoints(services, metrics),
                accessControl,
                services.view()::getClusterId,
                services.view()::getPreviousClusterIds,
                new RequestRecorder(auditLog, metrics, options.slowQueryThreshold()),
                budget,
                clientId -> environment.workers().getScheduler().createAccount(Workers.Priority.WRITE, clientId),
                services.voterReporter()::explainError);
        return listen(
                options.bindAddress(),
                security.getHttpContext(),
                dispatcher,
                environment.memory(),
                getMaxConnectionCount(),
                metrics);
    }

    /** Returns everything that a node serves. */
    public static List<Endpoint> listEndpoints(NodeServices services, PrometheusMeterRegistry metrics) {
        return Stream.of(
                        new DefinitionEndpoints(services.definitions()).listEndpoints(),
                        new QueryEndpoints(
                                        services.queries(), services.definitions(), services.writes(), services.view())
                                .listEndpoints(),
                        new WriteEndpoints(
                                        services.view(),
                                        services.writes(),
                                        new StreamCoordinator(services.view(), services.writes(), services.queries()),
                                        services.queries(),
                                        services.tagOperations(),
                                        services.definitions(),
                                        services.importer())
                                .listEndpoints(),
                        new ClusterEndpoints(services.view(), services.admin()).listEndpoints(),
                        new TokenEndpoints(services.tokens(), services.admin()).listEndpoints(),
                        RecoveryEndpoints.listEndpoints(services.recovery()),
                        BackupEndpoints.listEndpoints(services.backups()),
                        RetentionEndpoints.listEndpoints(
                                new RetentionRules(services.view(), services.admin()),
                                services.admin(),
                                services.queries()),
                        new MonitoringEndpoints(services.view(), metrics).listEndpoints(),
                        ConsoleEndpoints.listEndpoints())
                .flatMap(List::stream)
                .toList();
    }

    /** The node stops if it cannot open a log file, so clients get at most half of the process's file descriptors. */
    private static long getMaxConnectionCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount() / 2
                : Long.MAX_VALUE;
    }

    static HttpServer listen(
            InetSocketAddress address,
            @Nullable SslContext tls,
            EndpointRouter dispatcher,
            MemoryPools memory,
            long maxConnectionCount,
            MeterRegistry metrics)
            throws IOException {
        EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
                Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT),
                new DefaultThreadFactory("http", true),
                Sockets.createHandlerFactory());
        threads.forEach(thread -> thread.execute(() -> ThreadPriority.addNiceness(EndpointRouter.HTTP_NICENESS)));
        ChannelFuture binding = new ServerBootstrap()
                .group(threads)
                .channel(Sockets.SERVER_CHANNEL)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(MAX_ACCEPTS_PER_BATCH))
                .childHandler(new ConnectionInitializer(tls, dispatcher, memory, maxConnectionCount, metrics))
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            threads.shutdownGracefully(0, 0, TimeUnit.SECONDS);
            throw new IOException(
                    "cannot listen for HTTP on " + NetUtil.toSocketAddressString(address) + ": "
                            + binding.cause().getMessage(),
                    binding.cause());
        }
        return new HttpServer(threads, binding.channel(), dispatcher);
    }

    public InetSocketAddress getAddress() {
        return (InetSocketAddress) listener.localAddress();
    }

    /** Refuses new connections, and returns whether the requests in progress have ended within {@code timeout}. */
    public boolean drainRequests(Duration timeout) throws InterruptedException {
        listener.close().await();
        return dispatcher.drainRequests(timeout);
    }

    /** Closes all connections. Clients see a transport error for the requests in progress. */
    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    static void addHttpHandlers(Channel channel, EndpointRouter dispatcher, RequestBodyBudget headerBudget) {
        HeaderMemory headerMemory = new HeaderMemory(
                headerBudget,
                ((InetSocketAddress) channel.remoteAddress()).getAddress().hashCode());
        HttpDecoderConfig limits = new HttpDecoderConfig()
                .setHeadersFactory(headerMemory)
                .setTrailersFactory(headerMemory)
                .setMaxInitialLineLength(MAX_HEADER_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES);
        channel.pipeline()
                .addLast(new HttpServerCodec(limits), new ConnectionHandler(channel, dispatcher, headerMemory));
    }

    private static final class ConnectionInitializer extends ChannelInitializer<Channel> {
        private final @Nullable SslContext tls;
        private final EndpointRouter dispatcher;
        private final TrafficMeter trafficMeter;
        private final MemoryPool connectionMemory;
        private final long maxConnectionCount;
        private final RequestBodyBudget headerBudget;

        ConnectionInitializer(
                @Nullable SslContext tls,
                EndpointRouter dispatcher,
                MemoryPools memory,
                long maxConnectionCount,
                MeterRegistry metrics) {
            this.maxConnectionCount = maxConnectionCount;
            connectionMemory = memory.getPool(MemoryUse.HTTP_CONNECTIONS);
            headerBudget = new RequestBodyBudget(memory.getPool(MemoryUse.HTTP_HEADERS));
            this.tls = tls;
            this.dispatcher = dispatcher;
            this.trafficMeter = new TrafficMeter(metrics);
            metrics.gauge(
                    "orthant.http.connections",
                    connectionMemory,
                    pool -> (double) pool.getUsedBytes() / BYTES_PER_CONNECTION);
        }

        @Override
        protected void initChannel(Channel channel) {
            if (connectionMemory.getUsedBytes() / BYTES_PER_CONNECTION >= maxConnectionCount
                    || !connectionMemory.tryReserve(BYTES_PER_CONNECTION)) {
                channel.close();
                return;
            }
            channel.closeFuture().addListener(_ -> connectionMemory.addBytes(-BYTES_PER_CONNECTION));
            channel.pipeline().addLast(trafficMeter);
            if (tls != null) {
                channel.pipeline().addLast(new TlsRequiredHandler(tls));
            }
            addHttpHandlers(channel, dispatcher, headerBudget);
        }
    }
}
