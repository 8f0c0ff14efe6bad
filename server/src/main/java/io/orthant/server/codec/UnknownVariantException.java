package io.orthant.server.codec;

/** The bytes name a record type or an enum constant that this version does not have. */
public final class UnknownVariantException extends MalformedRecordException {
    private static final long serialVersionUID = 1L;

    UnknownVariantException(String message) {
        super(message);
    }
}
