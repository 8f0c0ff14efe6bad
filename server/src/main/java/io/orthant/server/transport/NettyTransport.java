package io.orthant.server.transport;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.orthant.server.runtime.NettyEventLoop;
import io.orthant.server.runtime.Sockets;
import io.orthant.server.runtime.ThreadPriority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real transport: chooses, opens and replaces the connections to each peer. */
public final class NettyTransport implements Transport {
    static final ByteBufAllocator ALLOCATOR = PooledByteBufAllocator.DEFAULT;

    private static final Logger LOG = LoggerFactory.getLogger(NettyTransport.class);

    /** Covers one retransmitted SYN. A new attempt then starts, so a healed cut is noticed within about a second. */
    private static final int CONNECT_TIMEOUT_MILLIS = 2000;

    private static final long MIN_RECONNECT_DELAY_NANOS = 20_000_000;

    /** A node that starts connects to its peers, which ends their delay early. */
    private static final long MAX_RECONNECT_DELAY_NANOS = 320_000_000;

    /** Connections that are opened within a second of each other count as opened simultaneously. */
    private static final int SIMULTANEOUS_OPEN_TICKS = 4;

    /** Three lanes and their duplicates for well over 1,000 peers. */
    private static final int MAX_CONNECTION_COUNT = 16_384;

    /** A misconfigured peer retries several times per second. */
    private static final long REJECTION_LOG_INTERVAL_NANOS = 5_000_000_000L;

    /** A few system calls per snapshot chunk; Netty shrinks the buffer again for small messages. */
    private static final int MAX_READ_BYTES = 256 << 10;

    /** A duplicate sends many messages until it has exited. */
    private static final long DUPLICATE_PROBE_INTERVAL_NANOS = 500_000_000;

    private static final class Peer {
        final @Nullable Connection[] connectionsByLane = new Connection[Lane.values().length];
        final String address;
        boolean isProbing;
        long reconnectDelayNanos;
        long reconnectTime;

        Peer(String address) {
            this.address = address;
        }
    }

    private final NettyEventLoop loop;
    private final TransportOptions options;
    private final MessageDispatcher dispatcher = new MessageDispatcher();
    private final List<TransportMetrics> metricsByLane;
    private final Map<String, Peer> peersByNodeId = new HashMap<>();
    private final Map<String, Connection> seedConnectionsByAddress = new HashMap<>();
    private final Set<Connection> connections = new HashSet<>();
    private final ArrayDeque<Connection> unflushedConnections = new ArrayDeque<>();
    private final ConnectQueue connectQueue;
    private final String probeId;
    private DuplicateListener duplicateListener = (_, _, _) -> {};
    private boolean isSuspended;
    private @Nullable Record greeting;
    private @Nullable Succession succession;
    private long clusterId;
    private long queuedBytes;
    private long nextRejectionLogTime = System.nanoTime();

    public NettyTransport(NettyEventLoop loop, TransportOptions options, MeterRegistry metrics) {
        this.loop = loop;
        this.options = options;
        connectQueue = new ConnectQueue(loop);
        probeId = options.nodeId() + Hello.PROBE_SEPARATOR + UUID.randomUUID();
        metricsByLane = Arrays.stream(Lane.values())
                .map(lane -> new TransportMetrics(metrics, lane))
                .toList();
        metrics.gauge("orthant.transport.connections", connections, Set::size);
        metrics.gauge("orthant.transport.queued.bytes", this, transport -> transport.queuedBytes);
        loop.execute(() -> loop.repeat(
                Connection.TICK_NANOS, () -> List.copyOf(connections).forEach(Connection::handleTick)));
    }

    /** Accepts connections until the loop closes, and returns the bound address. It blocks, so not on the loop. */
    public InetSocketAddress listen(InetSocketAddress address) throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.getIoLoop())
                .channel(Sockets.SERVER_CHANNEL)
                .option(ChannelOption.SO_REUSEADDR, true)
                // Further connections wait in the kernel, for the reason that ConnectQueue gives.
                .option(
                        ChannelOption.RECVBUF_ALLOCATOR,
                        new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ConnectQueue.MAX_CONNECTS_PER_TURN))
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptChannel(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException(
                    "cannot listen on " + address + ": " + binding.cause().getMessage(), binding.cause());
        }
        return (InetSocketAddress) binding.channel().localAddress();
    }

    @Override
    public boolean send(String nodeId, Lane lane, Record message, long deadlineNanos) {
        if (nodeId.equals(options.nodeId())) {
            loop.execute(() -> dispatcher.dispatchMessage(nodeId, message));
            return true;
        }
        Connection connection = findOrOpenConnection(nodeId, lane);
        if (connection == null || !connection.enqueueMessage(message, deadlineNanos)) {
            getMetrics(lane).refusedMessageCount++;
            return false;
        }
        getMetrics(lane).sentMessageCount++;
        return true;
    }

    @Override
    public boolean isCongested(String nodeId, Lane lane) {
        Peer peer = peersByNodeId.get(nodeId);
        Connection connection = peer == null ? null : peer.connectionsByLane[lane.ordinal()];
        return connection != null && connection.isCongested();
    }

    @Override
    public <M extends Record> void register(Class<M> messageType, Handler<M> handler) {
        dispatcher.register(messageType, handler);
    }

    @Override
    public void addDisconnectListener(Consumer<String> listener) {
        dispatcher.addDisconnectListener(listener);
    }

    @Override
    public void setAddress(String nodeId, String address) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer == null || !peer.address.equals(address)) {
            // Connections to the old address become idle and close.
            peersByNodeId.put(nodeId, new Peer(address));
        }
    }

    @Override
    public void sendToAddress(String address, Record message) {
        if (!isSuspended && !address.equals(options.advertisedAddress())) {
            seedConnectionsByAddress
                    .computeIfAbsent(address, _ -> openConnection(address, null, Lane.INTERACTIVE))
                    .enqueueMessage(message, NO_DEADLINE);
        }
    }

    @Override
    public void probeNode(String nodeId, String address, Consumer<@Nullable String> callback) {
        openConnection(address, null, Lane.INTERACTIVE).setProbeCallback(hello -> {
            String runningAddress = hello != null && hello.nodeId().equals(nodeId) && hello.clusterId() == clusterId
                    ? hello.address()
                    : null;
            loop.execute(() -> callback.accept(runningAddress));
        });
    }

    @Override
    public void setSuspended(boolean isSuspended) {
        this.isSuspended = isSuspended;
    }

    @Override
    public void setDuplicateListener(DuplicateListener listener) {
        duplicateListener = listener;
    }

    @Override
    public void setClusterId(long clusterId) {
        if (this.clusterId != clusterId) {
            this.clusterId = clusterId;
            for (Connection connection : List.copyOf(connections)) {
                if (connection.isOutgoing() || connection.isEstablished()) {
                    connection.sendHello();
                }
            }
        }
    }

    @Override
    public void setSuccession(Succession succession) {
        this.succession = succession;
    }

    @Override
    public void setMessageFilter(@Nullable Predicate<Record> filter) {
        dispatcher.setFilter(filter);
    }

    @Override
    public <M extends Record & JoinMessage> void setGreeting(M message) {
        greeting = message;
        List.copyOf(connections).forEach(Connection::sendGreeting);
    }

    @Nullable
    Record getGreeting() {
        return greeting;
    }

    boolean isPreviousCluster(long peerClusterId) {
        return succession != null && succession.isPreviousCluster(peerClusterId);
    }

    void handleSuccessor(Hello successor) {
        Succession listener = succession;
        if (listener != null) {
            loop.execute(() -> listener.onSuperseded(successor.nodeId(), successor.clusterId()));
        }
    }

    boolean isSuspended() {
        return isSuspended;
    }

    /** Returns the sender that this process names in its probes, by which it recognizes its own. */
    String getProbeId() {
        return probeId;
    }

    TransportOptions getOptions() {
        return options;
    }

    long getClusterId() {
        return clusterId;
    }

    TransportMetrics getMetrics(Lane lane) {
        return metricsByLane.get(lane.ordinal());
    }

    void addQueuedBytes(long byteCount) {
        queuedBytes += byteCount;
    }

    boolean isQueueFull() {
        return queuedBytes > options.maxQueuedBytes();
    }

    /** The flush runs after the tasks that are queued now, so their messages share its system calls. */
    void scheduleFlush(Connection connection) {
        if (unflushedConnections.isEmpty()) {
            loop.execute(() -> {
                while (!unflushedConnections.isEmpty()) {
                    unflushedConnections.remove().flushFrames();
                }
            });
        }
        unflushedConnections.add(connection);
    }

    void handleMessage(Hello sender, Record message) {
        if (!MessageDispatcher.isAdmissible(message, clusterId, sender.clusterId())) {
            return;
        }
        Peer peer = peersByNodeId.get(sender.nodeId());
        if (message instanceof JoinMessage || peer == null || peer.address.equals(sender.address())) {
            loop.runTask(() -> dispatcher.dispatchMessage(sender.nodeId(), message));
        } else if (!peer.isProbing) {
            probeKnownAddress(peer, sender);
        }
    }

    /** Decides whether {@code sender} has moved, or is a second process that must not take over the traffic of {@code peer}. */
    private void probeKnownAddress(Peer peer, Hello sender) {
        peer.isProbing = true;
        probeNode(sender.nodeId(), peer.address, runningAddress -> {
            if (!peer.equals(peersByNodeId.get(sender.nodeId()))) {
                return;
            }
            if (runningAddress == null || runningAddress.equals(sender.address())) {
                setAddress(sender.nodeId(), sender.address());
            } else {
                LOG.warn("Refusing a second node {} at {}", sender.nodeId(), sender.address());
                duplicateListener.onDuplicate(sender.nodeId(), sender.address(), runningAddress);
                loop.schedule(DUPLICATE_PROBE_INTERVAL_NANOS, () -> peer.isProbing = false);
            }
        });
    }

    /**
     * Sends on the newest connection, since the older one may be half-open. After a simultaneous open both ends choose
     * the one that the lower node ID opened; the other becomes idle and closes.
     */
    void handleEstablished(Connection connection, Hello hello) {
        Peer peer = peersByNodeId.computeIfAbsent(hello.nodeId(), _ -> new Peer(hello.address()));
        if (!peer.address.equals(hello.address())) {
            return;
        }
        peer.reconnectDelayNanos = 0;
        Connection current = peer.connectionsByLane[connection.getLane().ordinal()];
        boolean keepsCurrent = current != null
                && current.isEstablished()
                && current.getAgeTicks() < SIMULTANEOUS_OPEN_TICKS
                && current.isOutgoing() != connection.isOutgoing()
                && current.isOutgoing() == (options.nodeId().compareTo(hello.nodeId()) < 0);
        if (!keepsCurrent) {
            peer.connectionsByLane[connection.getLane().ordinal()] = connection;
        }
    }

    void handleClosed(Connection connection, String reason) {
        connections.remove(connection);
        seedConnectionsByAddress.values().remove(connection);
        String nodeId = connection.getPeerNodeId();
        Peer peer = nodeId == null ? null : peersByNodeId.get(nodeId);
        if (nodeId == null
                || peer == null
                || peer.connectionsByLane[connection.getLane().ordinal()] != connection) {
            return;
        }
        peer.connectionsByLane[connection.getLane().ordinal()] = null;
        if (!connection.isEstablished()) {
            peer.reconnectDelayNanos =
                    Math.clamp(2 * peer.reconnectDelayNanos, MIN_RECONNECT_DELAY_NANOS, MAX_RECONNECT_DELAY_NANOS);
            peer.reconnectTime = loop.getNanoTime() + peer.reconnectDelayNanos;
        }
        if (!connection.isIdle()) {
            LOG.debug("The {} connection to {} closed: {}", connection.getLane(), nodeId, reason);
            loop.execute(() -> dispatcher.reportDisconnect(nodeId));
        }
    }

    void logRejection(@Nullable SocketAddress peerAddress, Throwable cause) {
        if (loop.getNanoTime() - nextRejectionLogTime >= 0) {
            nextRejectionLogTime = loop.getNanoTime() + REJECTION_LOG_INTERVAL_NANOS;
            LOG.warn("Closing the node connection with {}: {}", peerAddress, cause.toString());
        }
    }

    private @Nullable Connection findOrOpenConnection(String nodeId, Lane lane) {
        Peer peer = peersByNodeId.get(nodeId);
        if (peer == null || isSuspended) {
            return null;
        }
        if (peer.connectionsByLane[lane.ordinal()] == null
                && (peer.reconnectDelayNanos == 0 || loop.getNanoTime() - peer.reconnectTime >= 0)) {
            peer.connectionsByLane[lane.ordinal()] = openConnection(peer.address, nodeId, lane);
        }
        return peer.connectionsByLane[lane.ordinal()];
    }

    private Connection openConnection(String address, @Nullable String nodeId, Lane lane) {
        Connection connection = new Connection(this, true, nodeId, lane);
        connections.add(connection);
        // A name lookup can block for seconds.
        ThreadPriority.startBlockingTask(() -> {
            try {
                InetSocketAddress resolved = Addresses.resolveAddress(address);
                loop.execute(() -> connectQueue.submitTask(() -> connectChannel(connection, resolved)));
            } catch (IllegalArgumentException | UnknownHostException e) {
                loop.execute(() -> {
                    logRejection(null, e);
                    connection.close(e.toString());
                });
            }
        });
        return connection;
    }

    private void connectChannel(Connection connection, InetSocketAddress address) {
        if (connection.isClosed()) {
            return;
        }
        new Bootstrap()
                .group(loop.getIoLoop())
                .channel(Sockets.CLIENT_CHANNEL)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        configureChannel(channel, options.clientSslContext(), connection);
                    }
                })
                .connect(address)
                .addListener(result -> {
                    if (!result.isSuccess()) {
                        connection.close(String.valueOf(result.cause()));
                    }
                });
    }

    private void acceptChannel(Channel channel) {
        if (connections.size() >= MAX_CONNECTION_COUNT) {
            channel.close();
            return;
        }
        Connection connection = new Connection(this, false, null, Lane.INTERACTIVE);
        connections.add(connection);
        configureChannel(channel, options.serverSslContext(), connection);
    }

    private static void configureChannel(Channel channel, @Nullable SslContext sslContext, Connection connection) {
        channel.config().setAllocator(ALLOCATOR).setOption(ChannelOption.TCP_NODELAY, true);
        channel.config().setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(2048, 8192, MAX_READ_BYTES));
        if (sslContext != null) {
            SslHandler tls = sslContext.newHandler(ALLOCATOR);
            // Connection times the handshake.
            tls.setHandshakeTimeoutMillis(0);
            channel.pipeline().addLast(tls);
        }
        channel.pipeline().addLast(connection);
        connection.attachChannel(channel);
    }
}
