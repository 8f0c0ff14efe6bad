package io.orthant.bitmap.storage;

import org.jspecify.annotations.Nullable;

/** A cold tag could not be loaded. Its {@link TagSource} has already reported the damage. */
public final class UnreadableTagException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public UnreadableTagException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
