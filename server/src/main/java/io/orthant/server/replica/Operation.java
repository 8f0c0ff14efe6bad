package io.orthant.server.replica;

import org.jspecify.annotations.Nullable;

/** A change that a client can propose to a range. */
public sealed interface Operation {
    /** Applies an encoded {@code UpdateBatch}, whose IDs all lie inside the range. */
    record Update(byte[] batch) implements Operation {}

    /** Replaces the members of {@code tag} with the result of {@code expression}; unknown tags read as empty. */
    record SaveTag(String tag, String expression) implements Operation {}

    /** Sets a metadata value of the system range, or removes it if {@code value} is null. */
    record PutMetadata(String key, @Nullable String value) implements Operation {}
}
