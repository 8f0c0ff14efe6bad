package io.orthant.server.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RecordCodecTest {
    enum Color {
        RED,
        GREEN
    }

    sealed interface Shape {
        record Point() implements Shape {}

        record Group(List<Shape> members) implements Shape {}
    }

    record Scalars(boolean flag, int small, long large, double ratio, String text, Color color) {}

    record Containers(
            byte[] bytes,
            int[] ints,
            long @Nullable [] longs,
            List<@Nullable Long> values,
            Set<String> names,
            Map<String, List<Scalars>> groups,
            @Nullable Shape shape) {}

    record Positive(int value) {
        Positive {
            if (value <= 0) {
                throw new IllegalArgumentException("value must be positive");
            }
        }
    }

    private static final RecordCodec CODEC =
            new RecordCodec(List.of(Scalars.class, Containers.class, Positive.class, Shape.Group.class));
    private static final Scalars SCALARS = new Scalars(true, -2, Long.MIN_VALUE, 0.5, "é", Color.GREEN);
    private static final Containers CONTAINERS = new Containers(
            new byte[] {1, -1},
            new int[] {Integer.MIN_VALUE, 7},
            new long[] {Long.MAX_VALUE, -1},
            Arrays.asList(3L, null),
            Set.of("a"),
            Map.of("日本", List.of(SCALARS)),
            new Shape.Group(List.of(new Shape.Point(), new Shape.Point())));

    @Test
    void encodingIsStable() {
        assertThat(HexFormat.of().formatHex(CODEC.encode(SCALARS)))
                .isEqualTo("00" + "01" + "03" + "ffffffffffffffffff01" + "000000000000e03f" + "02c3a9" + "01");
    }

    @Test
    void decodesConsecutiveRecordsAndAdvancesThePosition() {
        ByteBuffer input = ByteBuffer.allocateDirect(1024).put((byte) 9);
        input.put(CODEC.encode(CONTAINERS)).put(CODEC.encode(SCALARS)).flip().position(1);
        ByteBuffer readOnly = input.asReadOnlyBuffer();
        assertThat(CODEC.decode(readOnly)).usingRecursiveComparison().isEqualTo(CONTAINERS);
        assertThat(CODEC.decode(readOnly)).isEqualTo(SCALARS);
        assertThat(readOnly.remaining()).isZero();
    }

    @Test
    void roundTripsThroughAPooledDirectBuffer() {
        ByteBuf buffer = PooledByteBufAllocator.DEFAULT.directBuffer(1);
        CODEC.encode(CONTAINERS, buffer);
        assertThat(CODEC.decode(buffer)).usingRecursiveComparison().isEqualTo(CONTAINERS);
        buffer.release();
    }

    @Test
    void roundTripsAtEveryOffsetOfTheWindow() {
        for (int length = 0; length < 2 * RecordOutput.WINDOW_BYTES + 20; length++) {
            Containers shifted = new Containers(
                    new byte[length],
                    CONTAINERS.ints(),
                    CONTAINERS.longs(),
                    CONTAINERS.values(),
                    CONTAINERS.names(),
                    CONTAINERS.groups(),
                    CONTAINERS.shape());
            Scalars text = new Scalars(false, length, -1, 2, "x".repeat(length), Color.RED);
            ByteBuf buffer = Unpooled.buffer();
            CODEC.encode(shifted, buffer);
            CODEC.encode(text, buffer);

            assertThat(CODEC.decode(buffer)).usingRecursiveComparison().isEqualTo(shifted);
            assertThat(CODEC.decode(buffer)).isEqualTo(text);
            assertThat(buffer.readableBytes()).isZero();
        }
    }

    @Test
    void namesTheComponentThatMustNotBeNull() {
        assertThatThrownBy(() -> CODEC.encode(new Scalars(true, 0, 0, 0, null, Color.RED)))
                .hasMessageContaining("Scalars.text");
    }

    @Test
    void rejectsEveryTruncation() {
        byte[] bytes = CODEC.encode(CONTAINERS);
        for (int length = 0; length < bytes.length; length++) {
            assertMalformed(Arrays.copyOf(bytes, length), "");
        }
    }

    @Test
    void rejectsACountBeyondTheInput() {
        assertMalformed(HexFormat.of().parseHex("01ffffffff07"), "element count 2147483647");
    }

    @Test
    void rejectsDeepNesting() {
        byte[] bytes = new byte[100_000];
        Arrays.fill(bytes, (byte) 1);
        bytes[0] = 3;
        assertMalformed(bytes, "nested deeper");
    }

    @Test
    void rejectsWhatAConstructorRejects() {
        assertMalformed(new byte[] {2, 0}, "value must be positive");
    }

    private static void assertMalformed(byte[] bytes, String expectedMessage) {
        assertThatThrownBy(() -> CODEC.decode(ByteBuffer.wrap(bytes)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining(expectedMessage);
    }
}
