package io.orthant.server.wal;

import java.io.IOException;

/** Records that were once durable are missing or damaged. */
public final class CorruptLogException extends IOException {
    private static final long serialVersionUID = 1;

    public CorruptLogException(String message) {
        super(message);
    }

    CorruptLogException(IOException cause) {
        super(cause.getMessage(), cause);
    }
}
