package io.orthant.server.http.exchange;

import io.netty.handler.codec.http.HttpResponseStatus;
import io.orthant.client.ErrorCode;
import io.orthant.server.coordinator.read.export.ExportStream;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a handler answers. */
public sealed interface Response {
    /**
     * A response that is in memory as a whole.
     *
     * @param errorCode null for a success
     */
    record Buffered(
            int status,
            String contentType,
            byte[] body,
            Map<String, String> headers,
            @Nullable ErrorCode errorCode) implements Response {
        public static Buffered ofContent(String contentType, byte[] body, Map<String, String> headers) {
            return new Buffered(HttpResponseStatus.OK.code(), contentType, body, headers, null);
        }
    }

    /** A response that is chunked unless {@code stream} knows its length. It closes {@code stream} when it ends. */
    record Streamed(String contentType, Map<String, String> headers, ExportStream stream) implements Response {}
}
