package io.orthant.server.ingest.batch;

import java.io.IOException;

/** Input that is not in the import's format. The message names the position, the value and the cause. */
public final class InvalidImportException extends IOException {
    private static final long serialVersionUID = 1;

    public InvalidImportException(String message) {
        super(message);
    }

    public InvalidImportException(long lineNumber, String cause) {
        super("line " + lineNumber + ": " + cause);
    }
}
