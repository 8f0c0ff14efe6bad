package io.orthant.raft;

import org.jspecify.annotations.Nullable;

/** A log entry. A {@code configuration} takes effect when the entry is appended, not when it commits. */
public record Entry(long term, @Nullable Configuration configuration, byte[] payload) {
    /** The approximate heap cost of an entry besides its payload. */
    private static final int OVERHEAD_BYTES = 96;

    public long getSizeBytes() {
        return (long) payload.length + OVERHEAD_BYTES;
    }
}
