package io.orthant.testkit.faults;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelPool;
import io.netty.channel.pool.SimpleChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Sends counts with no back-off, and opens a connection whenever none is idle. It shares no thread with the measured client.
 * The JDK's HTTP client would take more of the machine than the counts' evaluation; see journal/overload.md.
 */
final class OverloadClient implements AutoCloseable {
    private static final int THREAD_COUNT = 2;
    private static final int MAX_RESPONSE_BYTES = 1 << 20;
    private static final Pattern COUNT_FIELD = Pattern.compile("\"count\": ?(\\d+)");

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        /** Empty if the connection has closed. */
        volatile CompletableFuture<String> body = new CompletableFuture<>();

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            body.complete(response.content().toString(StandardCharsets.UTF_8));
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            body.complete("");
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(
            THREAD_COUNT, new DefaultThreadFactory("overload", true), NioIoHandler.newFactory());
    private final List<URI> urls;
    private final List<ChannelPool> pools;
    private final @Nullable String token;

    OverloadClient(List<String> urls, @Nullable SslContext tls, @Nullable String token) {
        this.urls = urls.stream().map(URI::create).toList();
        this.token = token;
        pools = this.urls.stream().map(url -> createPool(url, tls)).toList();
    }

    /** Blocks, and returns null if the count is refused or fails. {@code requestIndex} selects the node. */
    @Nullable
    Long tryCount(int requestIndex, String expression) {
        int nodeIndex = requestIndex % urls.size();
        Future<Channel> connection = pools.get(nodeIndex).acquire().awaitUninterruptibly();
        if (!connection.isSuccess()) {
            return null;
        }
        Channel channel = connection.getNow();
        ResponseHandler handler = channel.pipeline().get(ResponseHandler.class);
        if (handler == null) {
            return null;
        }
        CompletableFuture<String> body = new CompletableFuture<>();
        handler.body = body;
        channel.writeAndFlush(createRequest(urls.get(nodeIndex), expression)).addListener(write -> {
            if (!write.isSuccess()) {
                body.complete("");
            }
        });
        Matcher matcher = COUNT_FIELD.matcher(body.join());
        pools.get(nodeIndex).release(channel);
        return matcher.find() ? Long.valueOf(matcher.group(1)) : null;
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private FullHttpRequest createRequest(URI url, String expression) {
        byte[] body = ("{\"expression\": \"" + expression + "\"}").getBytes(StandardCharsets.UTF_8);
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/count", Unpooled.wrappedBuffer(body));
        HttpUtil.setContentLength(request, body.length);
        request.headers().add(HttpHeaderNames.HOST, url.getAuthority());
        if (token != null) {
            request.headers().add(HttpHeaderNames.AUTHORIZATION, "Bearer " + token);
        }
        return request;
    }

    private ChannelPool createPool(URI url, @Nullable SslContext tls) {
        Bootstrap bootstrap = new Bootstrap()
                .group(threads)
                .channel(NioSocketChannel.class)
                .remoteAddress(url.getHost(), url.getPort());
        return new SimpleChannelPool(bootstrap, new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                if (tls != null) {
                    channel.pipeline().addLast(tls.newHandler(channel.alloc(), url.getHost(), url.getPort()));
                }
                channel.pipeline()
                        .addLast(
                                new HttpClientCodec(),
                                new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                                new ResponseHandler());
            }
        });
    }
}
