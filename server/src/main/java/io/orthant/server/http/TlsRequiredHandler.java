package io.orthant.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.ReferenceCountUtil;
import io.orthant.client.Problem;
import io.orthant.client.api.Json;
import io.orthant.server.http.parameter.Parameters;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Starts TLS, and tells a client that speaks plain HTTP what is wrong instead of only closing its connection. */
final class TlsRequiredHandler extends OptionalSslHandler {
    TlsRequiredHandler(SslContext context) {
        super(context);
    }

    @Override
    protected ChannelHandler newNonSslHandler(ChannelHandlerContext context) {
        return new ChannelInboundHandlerAdapter() {
            private boolean hasAnswered;

            @Override
            public void channelRead(ChannelHandlerContext readContext, Object message) throws IOException {
                ReferenceCountUtil.release(message);
                if (!hasAnswered) {
                    hasAnswered = true;
                    readContext.writeAndFlush(encodeRefusal()).addListener(ChannelFutureListener.CLOSE);
                }
            }
        };
    }

    private static ByteBuf encodeRefusal() throws IOException {
        byte[] body = Json.MAPPER.writeValueAsBytes(
                Problem.from(Parameters.createError("this node needs TLS: use https:// in its URL")));
        String head = "HTTP/1.1 400 Bad Request\r\ncontent-type: application/problem+json\r\nconnection: close\r\n"
                + "content-length: " + body.length + "\r\n\r\n";
        return Unpooled.wrappedBuffer(head.getBytes(StandardCharsets.US_ASCII), body);
    }
}
