package io.orthant.bitmap.ids;

import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Reads an untrusted bitmap in a {@link RoaringLayout}, one container at a time, and validates all of
 * it. The library's own reader needs the whole bitmap on the heap; this one needs at most 600 KiB.
 */
public final class RoaringReader {
    private static final int COOKIE_WITHOUT_RUNS = 12346;
    private static final int COOKIE_WITH_RUNS = 12347;

    /** A bitmap with run containers has an offset table only from this many containers on. */
    private static final int OFFSET_TABLE_THRESHOLD = 4;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

    private final byte[] payload = new byte[IdSet.BITSET_BYTES];
    private final long[] words = new long[IdSet.WORD_COUNT];
    private final InputStream input;
    private RoaringLayout layout = RoaringLayout.PORTABLE_32;
    private long byteOffset;
    private long remainingBucketCount;
    private long bucketKey;
    private long bucketOffset;
    private byte[] runFlags = new byte[0];
    private byte[] descriptions = new byte[0];
    private byte[] containerOffsets = new byte[0];
    private int containerCount;
    private int containerIndex;

    /** The reader consumes no byte after a bitmap, and makes small reads, so {@code input} should be buffered. */
    public RoaringReader(InputStream input) {
        this.input = input;
    }

    /** Starts reading a bitmap at the current position of the input. */
    public void beginBitmap(RoaringLayout layout) throws IOException {
        this.layout = layout;
        byteOffset = 0;
        bucketKey = -1;
        containerCount = 0;
        containerIndex = 0;
        remainingBucketCount = 1;
        if (layout == RoaringLayout.JAVA_LEGACY_64) {
            // The first byte says whether keys are ordered as signed numbers, which is the same order below 2^63.
            readFully(payload, 1);
            remainingBucketCount = Integer.toUnsignedLong(Integer.reverseBytes(readInt()));
        } else if (layout == RoaringLayout.PORTABLE_64) {
            readFully(payload, Long.BYTES);
            remainingBucketCount = (long) ByteSink.LONGS.get(payload, 0);
            if (remainingBucketCount < 0 || remainingBucketCount > 1L << 31) {
                throw createError("the bucket count " + Long.toUnsignedString(remainingBucketCount) + " is above 2^31"
                        + (isCookie((int) remainingBucketCount) ? "; the input looks like the 32-bit format" : ""));
            }
        }
    }

    /** Returns the number of bytes of the current bitmap that were read. */
    public long getByteOffset() {
        return byteOffset;
    }

    /** Adds the next container to {@code builder}; returns false at the end of the bitmap. */
    public boolean readChunk(IdSet.Builder builder) throws IOException {
        while (containerIndex == containerCount) {
            if (remainingBucketCount == 0) {
                return false;
            }
            remainingBucketCount--;
            readBucketHeader();
        }
        int index = containerIndex++;
        int key = getChar(descriptions, 2 * index);
        int cardinality = getChar(descriptions, 2 * index + 1) + 1;
        if (index > 0 && key <= getChar(descriptions, 2 * index - 2)) {
            throw createError("container key " + key + " is not above the previous key");
        }
        if (containerOffsets.length > 0) {
            long declaredOffset = Integer.toUnsignedLong((int) INTS.get(containerOffsets, index * Integer.BYTES));
            if (declaredOffset != byteOffset - bucketOffset) {
                throw createError("container " + index + " declares offset " + declaredOffset + " but is at offset "
                        + (byteOffset - bucketOffset));
            }
        }
        long chunkIndex = bucketKey << Character.SIZE | key;
        if (runFlags.length > 0 && (runFlags[index >>> 3] >> (index & 7) & 1) != 0) {
            readRuns(cardinality);
            builder.addChunk(chunkIndex, words);
            return true;
        }
        if (cardinality <= IdSet.MAX_ARRAY_CARDINALITY) {
            readArray(cardinality);
        } else {
            readBitset(cardinality);
        }
        builder.addEncodedChunk(chunkIndex, cardinality, payload);
        return true;
    }

    static boolean isCookie(int value) {
        return value == COOKIE_WITHOUT_RUNS || (char) value == COOKIE_WITH_RUNS;
    }

    private void readBucketHeader() throws IOException {
        long key = Integer.toUnsignedLong(
                switch (layout) {
                    case PORTABLE_32 -> 0;
                    case PORTABLE_64 -> readInt();
                    case JAVA_LEGACY_64 -> Integer.reverseBytes(readInt());
                });
        if (key > Integer.MAX_VALUE) {
            throw createError("bucket key " + key + " holds IDs of 2^63 or more");
        }
        if (key <= bucketKey) {
            throw createError("bucket key " + key + " is not above the previous key " + bucketKey);
        }
        bucketKey = key;
        bucketOffset = byteOffset;
        int cookie = readInt();
        boolean hasRuns = (char) cookie == COOKIE_WITH_RUNS;
        if (!isCookie(cookie)) {
            throw createError("the cookie is " + Integer.toUnsignedString(cookie) + ", expected " + COOKIE_WITHOUT_RUNS
                    + " or " + COOKIE_WITH_RUNS + "; the input is not in the portable "
                    + (layout == RoaringLayout.PORTABLE_32 ? 32 : 64)
                    + "-bit format");
        }
        int count = hasRuns ? (cookie >>> Character.SIZE) + 1 : readInt();
        if (count < 0 || count > IdSet.CHUNK_SIZE) {
            throw createError("the container count " + Integer.toUnsignedString(count) + " is above 65536");
        }
        runFlags = readBytes(hasRuns ? (count + 7) / Byte.SIZE : 0);
        descriptions = readBytes(count * 2 * Character.BYTES);
        containerOffsets = readBytes(!hasRuns || count >= OFFSET_TABLE_THRESHOLD ? count * Integer.BYTES : 0);
        containerCount = count;
        containerIndex = 0;
    }

    private void readArray(int cardinality) throws IOException {
        readFully(payload, cardinality * Character.BYTES);
        int signs = 0;
        for (int index = 1; index < cardinality; index++) {
            signs |= getChar(payload, index) - getChar(payload, index - 1) - 1;
        }
        if (signs < 0) {
            throw createError("an array container is not strictly ascending");
        }
    }

    private void readBitset(int cardinality) throws IOException {
        readFully(payload, IdSet.BITSET_BYTES);
        int count = 0;
        for (int index = 0; index < IdSet.WORD_COUNT; index++) {
            count += Long.bitCount((long) ByteSink.LONGS.get(payload, index * Long.BYTES));
        }
        checkCardinality(cardinality, count);
    }

    private void readRuns(int cardinality) throws IOException {
        readFully(payload, Character.BYTES);
        int runCount = getChar(payload, 0);
        Arrays.fill(words, 0);
        int count = 0;
        int minimumStart = 0;
        for (int index = 0; index < runCount; index++) {
            int run = readInt();
            int start = (char) run;
            int last = start + (run >>> Character.SIZE);
            if (start < minimumStart || last >= IdSet.CHUNK_SIZE) {
                throw createError(
                        "the run from " + start + " to " + last + " overlaps another or leaves its container");
            }
            for (int wordIndex = start >>> 6; wordIndex <= last >>> 6; wordIndex++) {
                long lowMask = wordIndex == start >>> 6 ? -1L << start : -1L;
                long highMask = wordIndex == last >>> 6 ? -1L >>> ~last : -1L;
                words[wordIndex] |= lowMask & highMask;
            }
            count += last - start + 1;
            minimumStart = last + 1;
        }
        checkCardinality(cardinality, count);
    }

    private void checkCardinality(int declared, int actual) throws InvalidRoaringException {
        if (declared != actual) {
            throw createError("a container declares cardinality " + declared + " but holds " + actual + " values");
        }
    }

    private int readInt() throws IOException {
        readFully(payload, Integer.BYTES);
        return (int) INTS.get(payload, 0);
    }

    private byte[] readBytes(int length) throws IOException {
        byte[] bytes = new byte[length];
        readFully(bytes, length);
        return bytes;
    }

    private void readFully(byte[] target, int length) throws IOException {
        int readCount = input.readNBytes(target, 0, length);
        byteOffset += readCount;
        if (readCount < length) {
            throw createError("the input ends before the bitmap does");
        }
    }

    private static int getChar(byte[] bytes, int index) {
        return (char) ByteSink.CHARS.get(bytes, index * Character.BYTES);
    }

    private InvalidRoaringException createError(String cause) {
        return new InvalidRoaringException("invalid Roaring bitmap at byte " + byteOffset + ": " + cause);
    }
}
