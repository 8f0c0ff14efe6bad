package io.orthant.server.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of scalars, strings, enums and primitive arrays. */
final class LeafCodecs {
    private record Leaf<T>(String name, Class<T> type, BiConsumer<ByteBuf, T> writer, Function<ByteBuf, T> reader)
            implements ValueCodec {
        @Override
        public void write(ByteBuf output, @Nullable Object value) {
            writer.accept(output, type.cast(requireNonNull(value)));
        }

        @Override
        public Object read(ByteBuf input, int depth) {
            return reader.apply(input);
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            schema.append(name);
        }
    }

    private static final List<Leaf<?>> LEAVES = List.of(
            new Leaf<>("boolean", Boolean.class, ByteBuf::writeBoolean, input -> Varints.readIndex(input, 2) == 1),
            new Leaf<>("byte", Byte.class, (output, value) -> output.writeByte(value), ByteBuf::readByte),
            new Leaf<>("short", Short.class, (output, value) -> output.writeShortLE(value), ByteBuf::readShortLE),
            new Leaf<>(
                    "int",
                    Integer.class,
                    (output, value) -> Varints.writeSigned(output, value),
                    input -> Math.toIntExact(Varints.readSigned(input))),
            new Leaf<>("long", Long.class, Varints::writeSigned, Varints::readSigned),
            new Leaf<>("float", Float.class, ByteBuf::writeFloatLE, ByteBuf::readFloatLE),
            new Leaf<>("double", Double.class, ByteBuf::writeDoubleLE, ByteBuf::readDoubleLE),
            new Leaf<>(
                    "string",
                    String.class,
                    (output, value) -> writeBytes(output, value.getBytes(UTF_8)),
                    input -> new String(readBytes(input), UTF_8)),
            new Leaf<>("byte[]", byte[].class, LeafCodecs::writeBytes, LeafCodecs::readBytes),
            new Leaf<>("int[]", int[].class, LeafCodecs::writeInts, LeafCodecs::readInts),
            new Leaf<>("long[]", long[].class, LeafCodecs::writeLongs, LeafCodecs::readLongs));

    private LeafCodecs() {}

    /** Returns the codec of a reference type, or null if it is not a leaf. */
    static @Nullable ValueCodec findCodec(Class<?> type) {
        Object[] constants = type.getEnumConstants();
        if (constants != null) {
            return new Leaf<>(
                    "enum"
                            + Arrays.stream(constants)
                                    .map(constant -> ((Enum<?>) constant).name())
                                    .toList(),
                    Object.class,
                    (output, value) -> Varints.writeUnsigned(output, ((Enum<?>) value).ordinal()),
                    input -> constants[Varints.readIndex(input, constants.length)]);
        }
        return LEAVES.stream().filter(leaf -> leaf.type() == type).findFirst().orElse(null);
    }

    private static void writeBytes(ByteBuf output, byte[] values) {
        Varints.writeUnsigned(output, values.length);
        output.writeBytes(values);
    }

    private static byte[] readBytes(ByteBuf input) {
        byte[] values = new byte[Varints.readCount(input, 1)];
        input.readBytes(values);
        return values;
    }

    private static void writeInts(ByteBuf output, int[] values) {
        reserveArray(output, values.length, Integer.BYTES).asIntBuffer().put(values);
    }

    private static int[] readInts(ByteBuf input) {
        int[] values = new int[Varints.readCount(input, Integer.BYTES)];
        consumeArray(input, values.length * Integer.BYTES).asIntBuffer().get(values);
        return values;
    }

    private static void writeLongs(ByteBuf output, long[] values) {
        reserveArray(output, values.length, Long.BYTES).asLongBuffer().put(values);
    }

    private static long[] readLongs(ByteBuf input) {
        long[] values = new long[Varints.readCount(input, Long.BYTES)];
        consumeArray(input, values.length * Long.BYTES).asLongBuffer().get(values);
        return values;
    }

    /** Writes the count and returns a view of the bytes reserved for the elements; the buffer must be contiguous. */
    private static ByteBuffer reserveArray(ByteBuf output, int count, int bytesPerElement) {
        Varints.writeUnsigned(output, count);
        int byteCount = Math.multiplyExact(count, bytesPerElement);
        int start = output.ensureWritable(byteCount).writerIndex();
        return output.writerIndex(start + byteCount).nioBuffer(start, byteCount).order(ByteOrder.LITTLE_ENDIAN);
    }

    private static ByteBuffer consumeArray(ByteBuf input, int byteCount) {
        ByteBuffer elements = input.nioBuffer(input.readerIndex(), byteCount);
        input.skipBytes(byteCount);
        return elements.order(ByteOrder.LITTLE_ENDIAN);
    }
}
