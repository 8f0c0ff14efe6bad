package io.orthant.server.replica.definitions;

import io.orthant.server.codec.RecordCodec;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.List;
import java.util.NavigableMap;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;

/**
 * What turns a {@link Catalog} into the one of {@code version}. It is a stored format.
 *
 * @param isComplete if true, {@code definitions} are all that the new catalog has, so the update applies to any earlier version.
 *     Otherwise it applies only to the preceding one
 */
public record CatalogUpdate(
        long version,
        boolean isComplete,
        String timeZone,
        NavigableMap<String, StoredDefinition> definitions,
        List<String> deletedNames) {
    private static final RecordCodec CODEC = new RecordCodec(List.of(CatalogUpdate.class));

    public static CatalogUpdate decode(String text) {
        byte[] bytes = readAll(new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(text))));
        return (CatalogUpdate) CODEC.decode(ByteBuffer.wrap(bytes));
    }

    /** Compresses it, since snapshots and the logs of all ranges hold it. */
    public String encode() {
        return Base64.getEncoder()
                .encodeToString(readAll(new DeflaterInputStream(new ByteArrayInputStream(CODEC.encode(this)))));
    }

    private static byte[] readAll(InputStream input) {
        try (input) {
            return input.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
