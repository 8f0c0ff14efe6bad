package io.orthant.server.http.exchange;

import io.orthant.server.security.Role;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Turns a handler's result into a response, and allocates no large body before it is reserved. A client may leave a response unread
 * for minutes. Only that of a read can be refused, since 429 denies any change; another large one is streamed.
 */
final class ResultEncoder {
    /** A body of up to this size is encoded at once, on the calling thread. */
    static final int MAX_INLINE_BYTES = 256 << 10;

    /** Counts bytes, and ends the encoding above a limit. */
    private static final class LimitedOutput extends OutputStream {
        private final OutputStream target;
        private final long maxBytes;
        private long byteCount;

        LimitedOutput(OutputStream target, long maxBytes) {
            this.target = target;
            this.maxBytes = maxBytes;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
            byteCount += length;
            if (byteCount > maxBytes) {
                throw new IOException("the body exceeds " + maxBytes + " bytes");
            }
            target.write(bytes, offset, length);
        }
    }

    /** Its array is the body, if its capacity was the body's length. */
    private static final class BodyOutput extends ByteArrayOutputStream {
        BodyOutput(int capacityBytes) {
            super(capacityBytes);
        }

        byte[] getBody() {
            return count == buf.length ? buf : toByteArray();
        }
    }

    private final Executor blockingExecutor;

    ResultEncoder(Executor blockingExecutor) {
        this.blockingExecutor = blockingExecutor;
    }

    CompletableFuture<Response> encodeResult(Request request, Endpoint endpoint, @Nullable Object value) {
        boolean isRead = endpoint.role() == Role.COUNT || endpoint.role() == Role.EXPORT;
        if (value instanceof Response response) {
            return CompletableFuture.completedFuture(reserveBody(request, isRead, response));
        }
        EncodableResult result = value instanceof EncodableResult encodable
                ? encodable
                : JsonResponses.createResult(value, request.getParameters());
        BodyOutput body = new BodyOutput(0);
        if (writeBody(result, body, MAX_INLINE_BYTES) <= MAX_INLINE_BYTES) {
            return CompletableFuture.completedFuture(reserveBody(request, isRead, createBuffered(result, body)));
        }
        return isRead
                ? CompletableFuture.supplyAsync(
                        () -> encodeLargeRead(request, result, !(value instanceof EncodableResult)), blockingExecutor)
                : CompletableFuture.completedFuture(createStreamed(result));
    }

    /** A body takes less memory than the objects of its result, so JSON is buffered if it fits the pool. */
    private Response encodeLargeRead(Request request, EncodableResult result, boolean isJson) {
        long maxBytes = Math.min(Integer.MAX_VALUE / 2, request.getBudget().getMaxBytes());
        long jsonBytes = writeBody(
                JsonResponses.createResult(result.source(), request.getParameters()),
                OutputStream.nullOutputStream(),
                maxBytes);
        request.reserveAtLeast(Math.max(MAX_INLINE_BYTES, Math.min(jsonBytes, maxBytes)));
        if (!isJson || jsonBytes > maxBytes) {
            return createStreamed(result);
        }
        BodyOutput body = new BodyOutput((int) jsonBytes);
        writeBody(result, body, Long.MAX_VALUE);
        return createBuffered(result, body);
    }

    private static Response reserveBody(Request request, boolean isRead, Response response) {
        if (isRead
                && response instanceof Response.Buffered buffered
                && buffered.body().length > Request.SMALL_REQUEST_BYTES) {
            request.reserveAtLeast(buffered.body().length);
        }
        return response;
    }

    /** Returns the length of the body. If that is above {@code maxBytes}, it is a lower bound, and {@code target} has only a part. */
    private static long writeBody(EncodableResult result, OutputStream target, long maxBytes) {
        LimitedOutput output = new LimitedOutput(target, maxBytes);
        try {
            result.encoder().writeBody(output);
        } catch (IOException | UncheckedIOException e) {
            if (output.byteCount <= maxBytes) {
                throw new IllegalStateException("cannot encode the response", e);
            }
        }
        return output.byteCount;
    }

    private static Response createBuffered(EncodableResult result, BodyOutput body) {
        return Response.Buffered.ofContent(result.contentType(), body.getBody(), result.headers());
    }

    private Response createStreamed(EncodableResult result) {
        return new Response.Streamed(
                result.contentType(), result.headers(), new EncoderStream(result.encoder(), blockingExecutor));
    }
}
