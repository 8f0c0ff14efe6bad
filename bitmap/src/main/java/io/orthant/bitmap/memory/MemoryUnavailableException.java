package io.orthant.bitmap.memory;

/** A {@link MemoryAccount} cannot grow now. This is routine under load, so there is no stack trace. */
public final class MemoryUnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MemoryUnavailableException(long byteCount) {
        super("cannot reserve " + byteCount + " bytes for a read", null, false, false);
    }
}
