package io.orthant.client.api;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * The last bytes of a complete export that was requested with {@code end_marker}. Unlike the last HTTP chunk, they pass
 * through a proxy that ends a response by closing the connection. No user ID contains their tab character.
 */
public final class ExportEndMarker {
    private ExportEndMarker() {}

    public static ByteBuffer createBuffer() {
        return StandardCharsets.US_ASCII.encode("\tend of export\n");
    }
}
