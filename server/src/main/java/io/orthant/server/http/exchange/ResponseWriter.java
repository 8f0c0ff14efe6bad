package io.orthant.server.http.exchange;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one response, and reports its end once, also if the connection closes. Runs on the connection's thread. */
final class ResponseWriter {
    private static final Logger LOGGER = LoggerFactory.getLogger(ResponseWriter.class);

    /** Application data of TLS 1.2 and 1.3, with 32 zero bytes as its ciphertext. */
    private static final byte[] INVALID_TLS_RECORD = HexFormat.of().parseHex("1703030020" + "00".repeat(32));

    private final ConnectionHandler connection;
    private final EndpointRouter dispatcher;
    private final Request request;
    private final Runnable completionListener;
    private boolean isKeepAlive;
    private boolean isHeadWritten;
    private boolean resetsOnClose;

    /** What a stream's Content-Length still promises; negative for a chunked one. */
    private long remainingBytes = -1;

    /** The block that completes the Content-Length. It waits for the stream's end, so that no failed stream looks complete. */
    private LastHttpContent lastContent = LastHttpContent.EMPTY_LAST_CONTENT;

    ResponseWriter(
            ConnectionHandler connection, EndpointRouter dispatcher, Request request, Runnable completionListener) {
        this.connection = connection;
        this.dispatcher = dispatcher;
        this.request = request;
        this.completionListener = completionListener;
        this.isKeepAlive = HttpUtil.isKeepAlive(request.getHead());
    }

    boolean isKeepAlive() {
        return isKeepAlive;
    }

    void disableKeepAlive() {
        isKeepAlive = false;
    }

    void writeContinue() {
        connection
                .getChannel()
                .writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }

    void writeResponse(Response response) {
        switch (response) {
            case Response.Buffered buffered -> writeBuffered(buffered);
            case Response.Streamed streamed -> requestBlock(streamed);
        }
    }

    private void writeBuffered(Response.Buffered proposed) {
        Response.Buffered response = dispatcher.limitRefusals(request, proposed);
        dispatcher.runAfterAudit(request, response.errorCode(), () -> {
            FullHttpResponse message = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1,
                    HttpResponseStatus.valueOf(response.status()),
                    Unpooled.wrappedBuffer(response.body()));
            setHeaders(message, response.contentType(), response.headers());
            HttpUtil.setContentLength(message, response.body().length);
            writeMessage(message).addListener(_ -> reportCompletion(response.errorCode()));
        });
    }

    /** Holds one block at a time; the socket's buffer keeps the client busy while the next one is produced. */
    private void requestBlock(Response.Streamed response) {
        connection.setTimeout(null);
        response.stream()
                .readBlock()
                .whenComplete((_, _) -> dispatcher.checkNotRevoked(request))
                .whenCompleteAsync(
                        (block, failure) -> {
                            if (failure != null) {
                                abortStream(response, failure);
                            } else {
                                writeBlock(response, block);
                            }
                        },
                        connection.getChannel().eventLoop());
    }

    /** The head waits for the first block, so that an early failure still gets its status code. */
    private void writeBlock(Response.Streamed response, @Nullable ByteBuffer block) {
        if (!isHeadWritten) {
            isHeadWritten = true;
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
            setHeaders(head, response.contentType(), response.headers());
            remainingBytes = Objects.requireNonNullElse(response.stream().findByteCount(), -1L);
            if (remainingBytes < 0) {
                HttpUtil.setTransferEncodingChunked(head, true);
            } else {
                HttpUtil.setContentLength(head, remainingBytes);
                setResetOnClose(true);
            }
            connection.getChannel().write(head);
        }
        if (block == null) {
            response.stream().close();
            dispatcher.runAfterAudit(
                    request,
                    null,
                    () -> writeMessage(lastContent).addListener(_ -> {
                        setResetOnClose(false);
                        reportCompletion(null);
                    }));
            return;
        }
        remainingBytes -= block.remaining();
        if (remainingBytes == 0) {
            lastContent = new DefaultLastHttpContent(Unpooled.wrappedBuffer(block));
            requestBlock(response);
            return;
        }
        writeMessage(new DefaultHttpContent(Unpooled.wrappedBuffer(block))).addListener(written -> {
            if (written.isSuccess()) {
                requestBlock(response);
            } else {
                abortStream(response, Request.createDisconnectError());
            }
        });
    }

    /** Closes the connection before the last chunk or the end of the Content-Length, which HTTP clients report as an error. */
    private void abortStream(Response.Streamed response, Throwable failure) {
        response.stream().close();
        if (!isHeadWritten) {
            writeBuffered(dispatcher.encodeFailure(request, failure));
            return;
        }
        OrthantException error = JsonResponses.toError(failure);
        if (error.getCode() != ErrorCode.TRANSPORT) {
            LOGGER.warn("Aborted an export to {}: {}", request.getClientAddress(), error.getMessage());
        }
        disableKeepAlive();
        dispatcher.runAfterAudit(request, error.getCode(), () -> {
            if (resetsOnClose && connection.getChannel().pipeline().get(SslHandler.class) != null) {
                writeInvalidTlsRecord().addListener(_ -> reportCompletion(error.getCode()));
            } else {
                reportCompletion(error.getCode());
            }
        });
    }

    /**
     * Python's ssl module takes a reset or a close_notify for the end of the stream, but no client accepts a record that fails to
     * decrypt. A reset would discard that record from the socket's buffer.
     */
    private ChannelFuture writeInvalidTlsRecord() {
        setResetOnClose(false);
        connection.setTimeout(ConnectionHandler.IDLE_TIMEOUT);
        // The first context is below the TLS handler.
        return connection
                .getChannel()
                .pipeline()
                .firstContext()
                .writeAndFlush(Unpooled.wrappedBuffer(INVALID_TLS_RECORD));
    }

    /** Some clients, such as Python's urllib, do not check the Content-Length. A TCP reset is an error without that check, and a crash then sends it too. */
    private void setResetOnClose(boolean resets) {
        if (resets != resetsOnClose && connection.getChannel().isOpen()) {
            resetsOnClose = resets;
            connection.getChannel().config().setOption(ChannelOption.SO_LINGER, resets ? 0 : -1);
        }
    }

    private ChannelFuture writeMessage(HttpObject message) {
        connection.setTimeout(ConnectionHandler.IDLE_TIMEOUT);
        return connection.getChannel().writeAndFlush(message);
    }

    private void setHeaders(HttpResponse message, String contentType, Map<String, String> extraHeaders) {
        HttpHeaders headers = message.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set("x-content-type-options", "nosniff");
        extraHeaders.forEach(headers::set);
        dispatcher.getClusterGuard().addHeaders(request.getHead(), headers);
        isKeepAlive &= !dispatcher.isDraining();
        HttpUtil.setKeepAlive(headers, request.getHead().protocolVersion(), isKeepAlive);
    }

    private void reportCompletion(@Nullable ErrorCode errorCode) {
        dispatcher.completeRequest(request, errorCode);
        completionListener.run();
    }
}
