package io.orthant.bitmap.ids;

import java.io.IOException;

/** Input that violates the portable Roaring format, or holds an ID of 2^63 or more. */
public final class InvalidRoaringException extends IOException {
    private static final long serialVersionUID = 1;

    InvalidRoaringException(String message) {
        super(message);
    }
}
