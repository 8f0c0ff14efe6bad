package io.orthant.server.codec;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one declared type. Every encoding takes at least one byte, which bounds element counts. */
interface ValueCodec {
    void write(RecordOutput output, @Nullable Object value);

    @Nullable
    Object read(RecordInput input);

    /** Appends the layout; a record in {@code described} appears by name only. */
    void describe(StringBuilder schema, Set<Class<?>> described);
}
