package io.orthant.server.backup;

import java.io.IOException;

/** The backup directory does not respond. The call that caused this exception may still take effect. */
final class DirectoryTimeoutException extends IOException {
    private static final long serialVersionUID = 1;

    DirectoryTimeoutException(String message) {
        super(message);
    }
}
