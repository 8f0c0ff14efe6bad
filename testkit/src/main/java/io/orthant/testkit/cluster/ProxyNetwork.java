package io.orthant.testkit.cluster;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.orthant.server.runtime.Sockets;
import java.io.Closeable;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A loopback TCP proxy in front of each node, which can cut or delay each direction between two nodes. A cut holds the
 * bytes back and leaves the connection open, as lost packets do.
 */
public final class ProxyNetwork implements Closeable {
    /** A connection's first frame names its sender first, after the frame header, the magic number and the version. */
    private static final int SENDER_OFFSET = 17;

    private static final int SENDER_FIELD_BYTES = 8;
    private static final Pattern NODE_ID = Pattern.compile("n\\d+");

    /** Few threads handle several sockets per wake-up, and two keep up with the reference workload. */
    private static final int THREAD_COUNT = 2;

    private record Link(String fromNodeId, String toNodeId) {}

    private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
    private final Map<String, Duration> delaysByNodeId = new ConcurrentHashMap<>();
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("proxy", true), Sockets.createHandlerFactory());

    /** Starts a proxy for the node that listens on the loopback port {@code nodePort}, and returns the proxy's port. */
    int addNode(String nodeId, int nodePort) {
        Channel server = new ServerBootstrap()
                .group(eventLoops)
                .channel(Sockets.SERVER_CHANNEL)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel source) {
                        source.pipeline().addLast(new Connector(nodeId, nodePort));
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return ((InetSocketAddress) server.localAddress()).getPort();
    }

    /** Stops what {@code fromNodeId} sends to {@code toNodeId}; the other direction is not affected. */
    public void cutLink(String fromNodeId, String toNodeId) {
        cutLinks.add(new Link(fromNodeId, toNodeId));
    }

    /** Cuts both directions between the node and each of {@code peerIds}. Clients still reach it. */
    public void isolateNode(String nodeId, Collection<String> peerIds) {
        for (String peerId : peerIds) {
            cutLink(nodeId, peerId);
            cutLink(peerId, nodeId);
        }
    }

    /** Delays what the node sends and receives by one to two times {@code delay}. */
    public void delayNode(String nodeId, Duration delay) {
        delaysByNodeId.put(nodeId, delay);
    }

    public void healAll() {
        cutLinks.clear();
        delaysByNodeId.clear();
    }

    @Override
    public void close() {
        eventLoops.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private ProxyForwarder createForwarder(Link link, Channel source, Channel target) {
        return new ProxyForwarder(
                source,
                target,
                () -> cutLinks.contains(link),
                () -> delaysByNodeId.getOrDefault(
                        link.fromNodeId, delaysByNodeId.getOrDefault(link.toNodeId, Duration.ZERO)));
    }

    /** Reads the sender's name, connects to the node, and hands both sockets to forwarders. */
    private final class Connector extends ByteToMessageDecoder {
        private final String nodeId;
        private final int nodePort;
        private boolean isConnecting;

        Connector(String nodeId, int nodePort) {
            this.nodeId = nodeId;
            this.nodePort = nodePort;
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused) {
            if (isConnecting || input.readableBytes() < SENDER_OFFSET + SENDER_FIELD_BYTES) {
                return;
            }
            isConnecting = true;
            String field = input.toString(SENDER_OFFSET, SENDER_FIELD_BYTES, StandardCharsets.ISO_8859_1);
            Matcher sender = NODE_ID.matcher(field);
            if (!sender.find()) {
                throw new IllegalStateException("the first frame to " + nodeId + " names no sender: " + field);
            }
            Channel source = context.channel();
            ChannelFuture connection = new Bootstrap()
                    .group(source.eventLoop())
                    .channel(Sockets.CLIENT_CHANNEL)
                    .handler(new ChannelInitializer<>() {
                        @Override
                        protected void initChannel(Channel target) {
                            target.pipeline()
                                    .addLast(createForwarder(
                                            new Link(nodeId, sender.group()),
                                            /* source= */ target,
                                            /* target= */ source));
                        }
                    })
                    .connect(InetAddress.getLoopbackAddress(), nodePort);
            connection.addListener(result -> {
                if (result.isSuccess() && source.isActive()) {
                    source.pipeline()
                            .addLast(createForwarder(new Link(sender.group(), nodeId), source, connection.channel()))
                            .remove(this);
                } else {
                    source.close();
                    connection.channel().close();
                }
            });
        }
    }
}
