package io.orthant.server.coordinator.read.encoding;

import io.orthant.bitmap.ids.IdSet;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Encodes an audience piece by piece. One thread at a time may call it. */
public interface ExportEncoder {
    /** Large enough to amortize a thread hand-off and a system call, and small enough for hundreds of exports. */
    int PIECE_BYTES = 64 << 10;

    /** What the caller must do next. */
    sealed interface Step {}

    /** Send {@code bytes}, which are not empty. */
    record Output(ByteBuffer bytes) implements Step {}

    enum Signal implements Step {
        /** Call {@link #addIds}. */
        NEEDS_IDS,
        /** Call {@link #addSummary}. */
        NEEDS_SUMMARY,
        END,
        /** The IDs contradict the summary, because a range was read again at a newer version. */
        INCONSISTENT
    }

    Step encodeNext();

    /** Supplies the next block of the audience, or null after the last. */
    void addIds(@Nullable IdSet ids);

    /** Supplies the next block of the summary, or null after the last. After null, the summary starts over. */
    void addSummary(long @Nullable [] summary);

    /** Returns the length of the whole output, or null if it is unknown. It is valid from the first {@link Output} on. */
    @Nullable
    Long findByteCount();
}
