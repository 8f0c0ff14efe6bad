package io.orthant.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.http.parameter.Parameters;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Receives one request and has it answered. Only the connection's thread calls it. */
final class Exchange {
    /** A buffered body holds its memory reservation, so a silent sender loses it soon. */
    private static final Duration BODY_TIMEOUT = Duration.ofSeconds(30);

    /** Parsing string IDs takes about five times the size of their body. */
    private static final long MAX_BODY_BYTES_FOR_HEAP = Runtime.getRuntime().maxMemory() / 8;

    private final ConnectionHandler connection;
    private final EndpointRouter dispatcher;
    private final Request request;
    private final ResponseWriter writer;
    private final BodyBuffer body;
    private @Nullable BodyPipe pipe;
    private boolean isRequestComplete;
    private boolean isDispatched;
    private boolean isResponding;
    private boolean isResponseComplete;

    Exchange(ConnectionHandler connection, EndpointRouter dispatcher, Request request) {
        this.connection = connection;
        this.dispatcher = dispatcher;
        this.request = request;
        this.writer = new ResponseWriter(connection, dispatcher, request, this::completeResponse);
        this.body = new BodyBuffer(
                request, error -> connection.getChannel().eventLoop().execute(() -> refuseEvictedBody(error)));
    }

    boolean isRequestComplete() {
        return isRequestComplete;
    }

    void acceptHead() {
        HttpRequest head = request.getHead();
        connection.setTimeout(BODY_TIMEOUT);
        if (head.decoderResult().isFailure()) {
            abortRequest(toDecodingError(head));
            return;
        }
        Response refusal;
        try {
            refusal = dispatcher.admitRequest(request);
            if (refusal == null) {
                prepareBody(getEndpoint());
            }
        } catch (RuntimeException e) {
            refusal = JsonResponses.encodeFailure(e, request.getParameters());
        }
        if (HttpUtil.is100ContinueExpected(head)) {
            if (refusal == null) {
                writer.writeContinue();
            } else {
                endRequestEarly();
            }
        }
        if (refusal != null) {
            respond(refusal);
        } else if (pipe != null) {
            connection.setTimeout(ConnectionHandler.IDLE_TIMEOUT);
            dispatchRequest();
        }
    }

    private void prepareBody(Endpoint endpoint) {
        HttpRequest head = request.getHead();
        if (endpoint.input() == Endpoint.Input.STREAM) {
            pipe = new BodyPipe(() -> connection.getChannel().eventLoop().execute(this::resumeStream));
            request.setBodyStream(pipe);
            request.setRevocationCheck(() -> dispatcher.checkNotRevoked(request));
        } else if (endpoint.input().isJson()) {
            String encoding = head.headers().get(HttpHeaderNames.CONTENT_ENCODING);
            if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
                throw Parameters.createError(
                        "Content-Encoding: a JSON body must be uncompressed, not " + TagNames.describe(encoding));
            }
            checkBodyLimit(HttpUtil.getContentLength(head, 0L));
        }
    }

    private long getMaxBodyBytes() {
        return Math.min(getEndpoint().input().getMaxBodyBytes(), MAX_BODY_BYTES_FOR_HEAP);
    }

    private void checkBodyLimit(long byteCount) {
        long maxBytes = getMaxBodyBytes();
        if (byteCount > maxBytes) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the body of " + getEndpoint().getName() + " is limited to " + (maxBytes >> 20) + " MiB"
                            + (maxBytes < getEndpoint().input().getMaxBodyBytes()
                                    ? ", an eighth of this node's heap"
                                    : ""));
        }
    }

    void acceptContent(HttpContent content) {
        if (isRequestComplete) {
            return;
        }
        if (content.decoderResult().isFailure()) {
            abortRequest(toDecodingError(content));
            return;
        }
        if (pipe != null && !isResponding) {
            try {
                dispatcher.checkNotRevoked(request);
            } catch (OrthantException e) {
                pipe.abort(e);
            }
        }
        isRequestComplete = content instanceof LastHttpContent;
        if (isResponding) {
            // The rest of a refused body is discarded: closing now could reset the connection before the client reads.
            finishIfComplete();
        } else if (pipe != null) {
            boolean hasRoom = pipe.appendContent(content.content(), isRequestComplete);
            connection.setReading(hasRoom);
            connection.setTimeout(hasRoom && !isRequestComplete ? ConnectionHandler.IDLE_TIMEOUT : null);
        } else {
            bufferContent(content.content());
        }
    }

    private void bufferContent(ByteBuf content) {
        connection.setTimeout(isRequestComplete ? null : BODY_TIMEOUT);
        if (getEndpoint().input().isJson() && content.isReadable()) {
            try {
                checkBodyLimit((long) body.getByteCount() + content.readableBytes());
                body.appendContent(content, HttpUtil.getContentLength(request.getHead(), getMaxBodyBytes()));
            } catch (OrthantException e) {
                respond(JsonResponses.encodeFailure(e, request.getParameters()));
                return;
            }
        }
        if (isRequestComplete) {
            dispatchRequest();
        }
    }

    private void refuseEvictedBody(OrthantException error) {
        if (!isResponding) {
            respond(JsonResponses.encodeFailure(error, request.getParameters()));
        }
    }

    private void resumeStream() {
        if (!isRequestComplete && !isResponding) {
            connection.setReading(true);
            connection.setTimeout(ConnectionHandler.IDLE_TIMEOUT);
        }
    }

    private void dispatchRequest() {
        ByteBuf bytes;
        try {
            bytes = body.takeBytes();
        } catch (OrthantException e) {
            refuseEvictedBody(e);
            return;
        }
        isDispatched = true;
        dispatcher
                .executeRequest(request, getEndpoint(), bytes)
                .thenAcceptAsync(this::respond, request.getConnectionExecutor());
    }

    private void respond(Response response) {
        isResponding = true;
        body.close();
        if (!isRequestComplete) {
            connection.setReading(true);
        }
        writer.writeResponse(response);
    }

    void handleDisconnect() {
        request.cancel();
        abortRequest(Request.createDisconnectError());
    }

    private void abortRequest(OrthantException error) {
        if (pipe != null && !isRequestComplete) {
            pipe.abort(error);
        }
        endRequestEarly();
        if (!isDispatched && !isResponding) {
            respond(JsonResponses.encodeFailure(error, request.getParameters()));
        } else {
            finishIfComplete();
        }
    }

    /** The connection cannot be reused, because the start of the next request is unknown. */
    private void endRequestEarly() {
        isRequestComplete = true;
        writer.disableKeepAlive();
    }

    private void completeResponse() {
        isResponseComplete = true;
        connection.setTimeout(BODY_TIMEOUT);
        finishIfComplete();
    }

    private void finishIfComplete() {
        if (isRequestComplete && isResponseComplete) {
            connection.finishExchange(request.getHead(), writer.isKeepAlive());
        }
    }

    private Endpoint getEndpoint() {
        return Objects.requireNonNull(request.getEndpoint());
    }

    /** Netty's message is left out unless it names a limit, since it may quote an Authorization header. */
    private static OrthantException toDecodingError(HttpObject message) {
        if (message.decoderResult().cause() instanceof OrthantException overloaded) {
            return overloaded;
        }
        return message.decoderResult().cause() instanceof TooLongFrameException tooLong
                ? new OrthantException(ErrorCode.LIMIT_EXCEEDED, String.valueOf(tooLong.getMessage()))
                : Parameters.createError("the request is not valid HTTP/1.1; spaces in a URL must be percent-encoded");
    }
}
