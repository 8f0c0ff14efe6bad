package io.orthant.bitmap.ids;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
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

class RoaringReaderTest {
    @Property(tries = 60)
    void readsWhatTheLibraryWrites(@ForAll long seed, @ForAll boolean hasRuns) throws IOException {
        long[] ids = RandomIds.generateIds(new SplittableRandom(seed));
        Roaring64NavigableMap written = Roaring64NavigableMap.bitmapOf(ids);
        if (hasRuns) {
            written.runOptimize();
        }

        assertThat(readBitmap(serializeBitmap(written), true)).isEqualTo(IdSet.of(ids));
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
                decoded = readBitmap(bytes, false);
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

        assertThatThrownBy(() -> readBitmap(negativeId, true)).hasMessageContaining("2^63");
        assertThatThrownBy(() -> readBitmap(valid, false)).hasMessageContaining("portable 32-bit format");
        assertThatThrownBy(() -> readBitmap(Arrays.copyOfRange(valid, 12, valid.length), true))
                .hasMessageContaining("looks like the 32-bit format");
    }

    private static byte[] serializeBitmap(Roaring64NavigableMap bitmap) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        bitmap.serializePortable(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    private static IdSet readBitmap(byte[] bytes, boolean is64Bit) throws IOException {
        RoaringReader reader = new RoaringReader(new ByteArrayInputStream(bytes));
        reader.beginBitmap(is64Bit ? RoaringLayout.PORTABLE_64 : RoaringLayout.PORTABLE_32);
        IdSet.Builder builder = new IdSet.Builder();
        while (reader.readChunk(builder)) {}
        return builder.build();
    }
}
