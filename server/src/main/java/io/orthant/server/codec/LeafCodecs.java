package io.orthant.server.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of scalars, strings, enums and primitive arrays. */
final class LeafCodecs {
    private record Leaf<T>(
            String name, Class<T> type, BiConsumer<RecordOutput, T> writer, Function<RecordInput, T> reader)
            implements ValueCodec {
        @Override
        public void write(RecordOutput output, @Nullable Object value) {
            writer.accept(output, type.cast(requireNonNull(value)));
        }

        @Override
        public Object read(RecordInput input) {
            return reader.apply(input);
        }

        @Override
        public void describe(StringBuilder schema, Set<Class<?>> described) {
            schema.append(name);
        }
    }

    static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final List<Leaf<?>> LEAVES = List.of(
            new Leaf<>("boolean", Boolean.class, RecordOutput::writeBoolean, RecordInput::readBoolean),
            new Leaf<>("byte", Byte.class, (output, value) -> output.writeFixed(value, Byte.BYTES), input ->
                    (byte) input.readFixed(Byte.BYTES)),
            new Leaf<>("short", Short.class, (output, value) -> output.writeFixed(value, Short.BYTES), input ->
                    (short) input.readFixed(Short.BYTES)),
            new Leaf<>("int", Integer.class, RecordOutput::writeInt, RecordInput::readInt),
            new Leaf<>("long", Long.class, RecordOutput::writeLong, RecordInput::readLong),
            new Leaf<>(
                    "float",
                    Float.class,
                    (output, value) -> output.writeFixed(Float.floatToRawIntBits(value), Float.BYTES),
                    input -> Float.intBitsToFloat((int) input.readFixed(Float.BYTES))),
            new Leaf<>(
                    "double",
                    Double.class,
                    (output, value) -> output.writeFixed(Double.doubleToRawLongBits(value), Double.BYTES),
                    input -> Double.longBitsToDouble(input.readFixed(Double.BYTES))),
            new Leaf<>(
                    "string",
                    String.class,
                    (output, value) -> output.writeBytes(value.getBytes(UTF_8)),
                    input -> new String(input.readBytes(), UTF_8)),
            new Leaf<>("byte[]", byte[].class, RecordOutput::writeBytes, RecordInput::readBytes),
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
                    (output, value) -> output.writeUnsigned(((Enum<?>) value).ordinal()),
                    input -> constants[input.readVariantIndex(constants.length)]);
        }
        return LEAVES.stream().filter(leaf -> leaf.type() == type).findFirst().orElse(null);
    }

    private static void writeInts(RecordOutput output, int[] values) {
        output.writeUnsigned(values.length);
        for (int value : values) {
            output.writeFixed(value, Integer.BYTES);
        }
    }

    private static int[] readInts(RecordInput input) {
        int[] values = new int[input.readCount(Integer.BYTES)];
        for (int index = 0; index < values.length; index++) {
            values[index] = (int) input.readFixed(Integer.BYTES);
        }
        return values;
    }

    private static void writeLongs(RecordOutput output, long[] values) {
        output.writeUnsigned(values.length);
        for (long value : values) {
            output.writeFixed(value, Long.BYTES);
        }
    }

    private static long[] readLongs(RecordInput input) {
        long[] values = new long[input.readCount(Long.BYTES)];
        for (int index = 0; index < values.length; index++) {
            values[index] = input.readFixed(Long.BYTES);
        }
        return values;
    }
}
