package io.orthant.server.http.exchange;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the requests of one connection in order. It keeps reading while a request runs, to notice a disconnect; it stops
 * when a pipelined request arrives or a body's reader falls behind.
 */
public final class ConnectionHandler extends ChannelInboundHandlerAdapter {
    /** For an unused connection, and a stream whose peer stalls, such as a pipe into a pager. */
    static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

    /** Timeouts are checked periodically, so that a request schedules no timer of its own. */
    private static final long TIMEOUT_CHECK_SECONDS = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

    private final Channel channel;
    private final EndpointRouter dispatcher;
    private final HeaderMemory headerMemory;
    private final ArrayDeque<HttpObject> pendingMessages = new ArrayDeque<>();
    private @Nullable Exchange exchange;
    private @Nullable Duration timeout;
    private long timeoutStartNanos;
    private boolean isProcessing;

    public ConnectionHandler(Channel channel, EndpointRouter dispatcher, HeaderMemory headerMemory) {
        this.channel = channel;
        this.dispatcher = dispatcher;
        this.headerMemory = headerMemory;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        setTimeout(IDLE_TIMEOUT);
        ScheduledFuture<?> timer = context.executor()
                .scheduleWithFixedDelay(
                        this::checkTimeout, TIMEOUT_CHECK_SECONDS, TIMEOUT_CHECK_SECONDS, TimeUnit.SECONDS);
        channel.closeFuture().addListener(_ -> timer.cancel(false));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        pendingMessages.add((HttpObject) message);
        processMessages();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        pendingMessages.forEach(ReferenceCountUtil::release);
        pendingMessages.clear();
        headerMemory.close();
        if (exchange != null) {
            exchange.handleDisconnect();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        // Resets and failed TLS handshakes are the client's doing. Their messages may quote bytes of a request.
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOGGER.error("Closing the connection from {}", channel.remoteAddress(), cause);
        }
        channel.close();
    }

    /** An exchange may finish inside this loop, so the loop must not be entered again from there. */
    private void processMessages() {
        if (isProcessing) {
            return;
        }
        isProcessing = true;
        try {
            while (!pendingMessages.isEmpty() && channel.isActive()) {
                if (exchange != null && exchange.isRequestComplete()) {
                    setReading(false);
                    return;
                }
                HttpObject message = pendingMessages.remove();
                try {
                    processMessage(message);
                } finally {
                    ReferenceCountUtil.release(message);
                }
            }
        } finally {
            isProcessing = false;
        }
    }

    private void processMessage(HttpObject message) {
        if (message instanceof HttpRequest head) {
            exchange = new Exchange(this, dispatcher, dispatcher.createRequest(head, channel));
            exchange.acceptHead();
        }
        if (message instanceof HttpContent content && exchange != null) {
            exchange.acceptContent(content);
        }
        if (message instanceof LastHttpContent last) {
            headerMemory.releaseHeaders(last.trailingHeaders());
        }
    }

    void finishExchange(HttpRequest head, boolean isKeepAlive) {
        headerMemory.releaseHeaders(head.headers());
        if (!isKeepAlive) {
            // The finished exchange stays, so that no later request starts while the connection closes.
            channel.close();
            return;
        }
        exchange = null;
        setTimeout(IDLE_TIMEOUT);
        setReading(true);
        processMessages();
    }

    Channel getChannel() {
        return channel;
    }

    void setReading(boolean isReading) {
        channel.config().setAutoRead(isReading);
    }

    /** Closes the connection unless this is called again within {@code newTimeout}; null means that the node is busy. */
    void setTimeout(@Nullable Duration newTimeout) {
        timeout = newTimeout;
        timeoutStartNanos = System.nanoTime();
    }

    private void checkTimeout() {
        if (timeout != null && System.nanoTime() - timeoutStartNanos > timeout.toNanos()) {
            channel.close();
        }
    }
}
