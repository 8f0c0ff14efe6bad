package io.orthant.server.runtime;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Holds the <em>anchors</em> of a data directory outside it: for each incarnation, the position of its last fsynced log batch. An anchor
 * may get lost, but is never restored together with the data. Every method may block.
 */
public interface AnchorStore {
    /** The batch {@code sequence}, as written by the process with the random {@code runId}. */
    record Position(long runId, long sequence) {}

    /** Returns null if the anchor is missing, damaged, or in use by another process. */
    @Nullable
    Position readPosition(long incarnationId);

    /** {@code incarnationId} has no anchor here yet, or is the one that this process has last read or written. */
    void writePosition(long incarnationId, Position position) throws IOException;

    /** Durably deletes the anchor of an incarnation for which this process no longer writes. */
    void deletePosition(long incarnationId) throws IOException;

    /** Returns false if this store keeps nothing. */
    boolean isEnabled();

    /** Keeps the anchor of another node under the random {@code depositId}. */
    void depositPosition(long depositId, Position position) throws IOException;

    /** Durably deletes and returns a deposited anchor. Returns null if it is missing or damaged, or if this call has not deleted it. */
    @Nullable
    Position withdrawPosition(long depositId);

    /** Returns the log position that release 0.2.0 or 0.3.0 has left in shared memory, or 0. */
    default long readFormat3Position(long clusterId, String nodeId) {
        return 0;
    }
}
