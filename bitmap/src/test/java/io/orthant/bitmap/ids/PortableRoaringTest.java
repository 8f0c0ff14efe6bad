package io.orthant.bitmap.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

class PortableRoaringTest {
    @Property(tries = 60)
    void agreesWithTheLibraryInBothDirections(@ForAll long seed, @ForAll boolean hasRuns) throws IOException {
        long[] ids = RandomIds.generateIds(new SplittableRandom(seed));
        Roaring64NavigableMap written = Roaring64NavigableMap.bitmapOf(ids);
        if (hasRuns) {
            written.runOptimize();
        }
        Roaring64NavigableMap read = new Roaring64NavigableMap();

        IdSet decoded = PortableRoaring.decode(serializeBitmap(written), true);
        read.deserializePortable(new DataInputStream(new ByteArrayInputStream(PortableRoaring.encode64(decoded))));

        assertThat(decoded).isEqualTo(IdSet.of(ids));
        assertArrayEquals(ids, read.toArray());
    }

    @Test
    void mutatedInputIsRefusedOrReadAsTheLibraryReadsIt() throws IOException {
        RoaringBitmap bitmap = RoaringBitmap.bitmapOf(1, 5, 9, 70_000, -1);
        bitmap.add(200_000L, 200_900L);
        bitmap.add(201_000L, 201_100L);
        IntStream.range(0, 5000).forEach(index -> bitmap.add(400_000 + 3 * index));
        bitmap.runOptimize();
        ByteBuffer original = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
        bitmap.serialize(original);
        SplittableRandom random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int round = 0; round < 20_000; round++) {
            byte[] bytes = Arrays.copyOf(
                    original.array(), original.capacity() + (round % 10 == 0 ? random.nextInt(-8200, 8) : 0));
            bytes[random.nextInt(Math.min(bytes.length, 80))] = (byte) random.nextInt();
            IdSet decoded;
            try {
                decoded = PortableRoaring.decode(bytes, false);
            } catch (InvalidRoaringException e) {
                continue;
            }
            RoaringBitmap expected = new RoaringBitmap();
            expected.deserialize(ByteBuffer.wrap(bytes));
            assertArrayEquals(
                    expected.stream().mapToLong(Integer::toUnsignedLong).toArray(), decoded.toArray());
            acceptedCount++;
        }
        assertThat(acceptedCount).isBetween(100, 10_000);
    }

    @Test
    void namesTheCauseOfAnError() throws IOException {
        byte[] negativeId = serializeBitmap(Roaring64NavigableMap.bitmapOf(-1));
        byte[] valid = serializeBitmap(Roaring64NavigableMap.bitmapOf(1));

        assertThatThrownBy(() -> PortableRoaring.decode(negativeId, true)).hasMessageContaining("2^63");
        assertThatThrownBy(() -> PortableRoaring.decode(valid, false)).hasMessageContaining("portable 32-bit format");
        assertThatThrownBy(() -> PortableRoaring.decode(Arrays.copyOfRange(valid, 12, valid.length), true))
                .hasMessageContaining("looks like the 32-bit format");
    }

    private static byte[] serializeBitmap(Roaring64NavigableMap bitmap) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bitmap.serializePortable(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }
}
