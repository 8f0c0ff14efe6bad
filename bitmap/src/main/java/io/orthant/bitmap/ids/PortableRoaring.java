package io.orthant.bitmap.ids;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;

/** Converts whole sets from and to the portable formats of RoaringFormatSpec. {@link RoaringReader} streams. */
public final class PortableRoaring {
    private PortableRoaring() {}

    public static IdSet decode(byte[] bytes, boolean is64Bit) throws IOException {
        RoaringReader reader = new RoaringReader(new ByteArrayInputStream(bytes));
        reader.beginBitmap(is64Bit);
        IdSet.Builder builder = new IdSet.Builder();
        while (reader.readChunk(builder)) {}
        if (reader.getByteOffset() != bytes.length) {
            throw new InvalidRoaringException(
                    "the Roaring bitmap ends at byte " + reader.getByteOffset() + " of " + bytes.length);
        }
        return builder.build();
    }

    /** Returns {@code set} in the 64-bit format. */
    public static byte[] encode64(IdSet set) {
        NavigableMap<Integer, RoaringBitmap> buckets = toBuckets(set);
        int byteCount = Long.BYTES;
        for (RoaringBitmap bucket : buckets.values()) {
            byteCount += Integer.BYTES + bucket.serializedSizeInBytes();
        }
        ByteBuffer buffer = ByteBuffer.allocate(byteCount).order(ByteOrder.LITTLE_ENDIAN);
        buffer.putLong(buckets.size());
        buckets.forEach((key, bucket) -> bucket.serialize(buffer.putInt(key)));
        return buffer.array();
    }

    /** Returns the low 32 bits of the IDs of {@code set}, by their high 32 bits. */
    public static NavigableMap<Integer, RoaringBitmap> toBuckets(IdSet set) {
        NavigableMap<Integer, RoaringBitmap> buckets = new TreeMap<>();
        for (IdSet.Cursor cursor = set.openCursor(); cursor.next(); ) {
            buckets.computeIfAbsent((int) (cursor.getChunkIndex() >>> Character.SIZE), _ -> new RoaringBitmap())
                    .append((char) cursor.getChunkIndex(), toContainer(cursor));
        }
        return buckets;
    }

    private static Container toContainer(IdSet.Cursor cursor) {
        if (cursor.isArray()) {
            char[] values = new char[cursor.getCardinality()];
            return new ArrayContainer(cursor.copyValues(values), values);
        }
        long[] words = new long[IdSet.WORD_COUNT];
        cursor.setBits(words);
        return new BitmapContainer(words, cursor.getCardinality());
    }
}
