package io.orthant.server.runtime;

import java.io.IOException;

/** The disk cannot return the content of a file that exists and that this process may read. Callers treat it as damaged. */
public final class UnreadableFileException extends IOException {
    private static final long serialVersionUID = 1;

    public UnreadableFileException(String name, IOException cause) {
        super("cannot read " + name + ": " + cause.getMessage(), cause);
    }
}
