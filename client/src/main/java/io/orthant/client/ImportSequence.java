package io.orthant.client;

import io.orthant.client.api.ImportFormat;
import java.io.IOException;
import java.io.InputStream;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Imports that follow each other under one producer ID. Once the repetition of a failed import has succeeded, no delayed part
 * of the failed one can apply and undo a later write. For one thread. The ranges remember each instance for a day.
 */
public final class ImportSequence {
    private final ImportSender sender;
    private final String producerId = UUID.randomUUID().toString();
    private long sequence;

    ImportSequence(ImportSender sender) {
        this.sender = sender;
    }

    /** Like {@link OrthantClient#importData(ImportFormat, String, boolean, InputStream)}. */
    public long importData(ImportFormat format, @Nullable String tag, boolean replace, InputStream body)
            throws IOException {
        return sender.importStream(format, tag, replace, body, new ProducerIdPool.Lease(producerId, ++sequence));
    }
}
