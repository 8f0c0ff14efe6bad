package io.orthant.server.http.endpoint;

import io.orthant.client.api.ExportEndMarker;
import io.orthant.server.coordinator.read.export.ExportStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Appends the {@link ExportEndMarker} to an export that has ended without a failure. */
final class EndMarkedExport implements ExportStream {
    private final ExportStream source;
    private volatile boolean isSourceAtEnd;

    EndMarkedExport(ExportStream source) {
        this.source = source;
    }

    @Override
    public List<String> getUnverifiedTags() {
        return source.getUnverifiedTags();
    }

    @Override
    public @Nullable Long findByteCount() {
        Long byteCount = source.findByteCount();
        return byteCount == null
                ? null
                : byteCount + ExportEndMarker.createBuffer().remaining();
    }

    @Override
    public CompletableFuture<@Nullable ByteBuffer> readBlock() {
        if (isSourceAtEnd) {
            return CompletableFuture.completedFuture(null);
        }
        return source.readBlock().thenApply(block -> {
            isSourceAtEnd = block == null;
            return block == null ? ExportEndMarker.createBuffer() : block;
        });
    }

    @Override
    public void close() {
        source.close();
    }
}
