package io.orthant.server.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Encodes an {@link OptionalField} as its number, length and value, and null as no bytes. */
record OptionalFieldCodec(int number, ValueCodec valueCodec) implements ValueCodec {
    /** The field number that ends every extensible record. */
    static final int END_MARKER = 0;

    @Override
    public void write(RecordOutput output, @Nullable Object value) {
        if (value != null) {
            ByteBuf buffer = Unpooled.buffer();
            RecordOutput fieldOutput = new RecordOutput(buffer);
            valueCodec.write(fieldOutput, value);
            fieldOutput.flush();
            output.writeUnsigned(number);
            output.writeBytes(ByteBufUtil.getBytes(buffer));
        }
    }

    @Override
    public @Nullable Object read(RecordInput input) {
        skipFieldsBelow(input, number);
        if (input.peekByte() != number) {
            return null;
        }
        input.readFixed(1);
        return valueCodec.read(input.readNestedInput());
    }

    /** Stops before the end marker or the first field whose number is at least {@code bound}. */
    static void skipFieldsBelow(RecordInput input, int bound) {
        while (input.peekByte() != END_MARKER && input.peekByte() < bound) {
            input.readFixed(1);
            input.readBytes();
        }
    }

    @Override
    public void describe(StringBuilder schema, Set<Class<?>> described) {
        valueCodec.describe(schema, described);
        schema.append(" = ").append(number);
    }
}
