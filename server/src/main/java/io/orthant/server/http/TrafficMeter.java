package io.orthant.server.http;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;

/** Counts the bytes of all client connections, as they are on the wire. */
@ChannelHandler.Sharable
final class TrafficMeter extends ChannelDuplexHandler {
    private final Counter receivedBytes;
    private final Counter sentBytes;

    TrafficMeter(MeterRegistry metrics) {
        receivedBytes =
                Counter.builder("orthant.http.received").baseUnit("bytes").register(metrics);
        sentBytes = Counter.builder("orthant.http.sent").baseUnit("bytes").register(metrics);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        receivedBytes.increment(((ByteBuf) message).readableBytes());
        context.fireChannelRead(message);
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        sentBytes.increment(((ByteBuf) message).readableBytes());
        context.write(message, promise);
    }
}
