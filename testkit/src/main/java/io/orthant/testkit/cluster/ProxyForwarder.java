package io.orthant.testkit.cluster;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * One direction of a proxied connection. It alternates between reading and writing, so a slow target, a delay and a cut
 * all fill the source's socket buffer. Both channels must use the same event loop.
 */
final class ProxyForwarder extends ChannelInboundHandlerAdapter {
    private static final long CUT_POLL_MILLIS = 10;

    private final Channel source;
    private final Channel target;
    private final BooleanSupplier isCut;
    private final Supplier<Duration> delay;
    private boolean isHolding;

    ProxyForwarder(Channel source, Channel target, BooleanSupplier isCut, Supplier<Duration> delay) {
        this.source = source;
        this.target = target;
        this.isCut = isCut;
        this.delay = delay;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        target.write(bytes);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        startFlush();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        startFlush();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        source.close();
    }

    private void startFlush() {
        if (!isHolding) {
            long delayMillis = delay.get().toMillis();
            if (delayMillis > 0) {
                holdBytes(delayMillis);
            } else {
                flushUnlessCut();
            }
        }
    }

    private void holdBytes(long millis) {
        isHolding = true;
        source.config().setAutoRead(false);
        source.eventLoop().schedule(this::flushUnlessCut, millis, TimeUnit.MILLISECONDS);
    }

    private void flushUnlessCut() {
        if (isCut.getAsBoolean()) {
            holdBytes(CUT_POLL_MILLIS);
            return;
        }
        isHolding = false;
        if (!source.isActive()) {
            target.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        } else if (target.flush().isWritable()) {
            source.config().setAutoRead(true);
        } else {
            source.config().setAutoRead(false);
            target.writeAndFlush(Unpooled.EMPTY_BUFFER)
                    .addListener(_ -> source.config().setAutoRead(!isHolding));
        }
    }
}
