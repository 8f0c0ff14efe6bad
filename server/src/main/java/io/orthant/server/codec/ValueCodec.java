package io.orthant.server.codec;

import io.netty.buffer.ByteBuf;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes the values of one declared type. Every encoding takes at least one byte, which bounds element counts. */
interface ValueCodec {
    void write(ByteBuf output, @Nullable Object value);

    /** Reads a value that is nested in {@code depth} records. */
    @Nullable
    Object read(ByteBuf input, int depth);

    /** Appends the layout; a record in {@code described} appears by name only. */
    void describe(StringBuilder schema, Set<Class<?>> described);
}
