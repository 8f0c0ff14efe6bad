package io.orthant.server.codec;

/** The bytes are not the encoding of a registered record. */
public sealed class MalformedRecordException extends RuntimeException permits UnknownVariantException {
    private static final long serialVersionUID = 1L;

    MalformedRecordException(String message) {
        super(message);
    }

    MalformedRecordException(String message, Throwable cause) {
        super(message, cause);
    }
}
