package io.orthant.server.http.exchange;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;

/**
 * A handler's result with the means to encode it, which may give far more bytes than it holds.
 *
 * @param source what {@code encoder} keeps in memory. Its size as JSON stands for that memory
 */
public record EncodableResult(String contentType, Map<String, String> headers, Object source, Encoder encoder) {
    public interface Encoder {
        /** It may run several times, on any thread, and must write the same bytes each time. */
        void writeBody(OutputStream output) throws IOException;
    }
}
