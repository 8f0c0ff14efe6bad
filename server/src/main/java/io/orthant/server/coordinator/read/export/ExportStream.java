package io.orthant.server.coordinator.read.export;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An encoded audience, produced only as fast as it is read. Any thread may call it. */
public interface ExportStream extends AutoCloseable {
    /** Returns the operands that only unavailable ranges outside the interval might know. */
    List<String> getUnverifiedTags();

    /**
     * Returns the length of the whole export, or null if it is unknown. It is valid once the first block has been read. The stream
     * fails instead of exceeding it or ending before it.
     */
    @Nullable
    Long findByteCount();

    /**
     * Returns the next bytes, or null at the end. The previous future must be complete. After a failure the bytes so far
     * are not a complete export, and the stream is closed.
     */
    CompletableFuture<@Nullable ByteBuffer> readBlock();

    /** Cancels the export and releases what it holds. Repeating it has no effect. */
    @Override
    void close();
}
