package io.orthant.server.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.InvalidRoaringException;
import io.orthant.bitmap.ids.RoaringLayout;
import io.orthant.bitmap.ids.RoaringReader;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.util.Arrays;

/** Reads one Roaring bitmap, or a bundle of named ones, into batches. */
final class RoaringImportReader {
    /** A batch usually goes to one range, whose other updates wait 2 to 15 ms behind it. */
    private static final int BATCH_BYTES = 384 << 10;

    /** A full chunk encodes to a few bytes but takes time to apply; this many pairs equal 8 MiB of bitsets. */
    private static final long MAX_BATCH_PAIR_COUNT = 1 << 26;

    private static final byte[] BUNDLE_MAGIC = "ORB1".getBytes(UTF_8);

    private final InputStream input;
    private final ImportBatch.Sink sink;
    private final RoaringReader reader;
    private final IdSet.Builder ids = new IdSet.Builder();
    private final UpdateBatch.Builder updates = new UpdateBatch.Builder();
    private long entryNumber;

    RoaringImportReader(InputStream input, ImportBatch.Sink sink) {
        this.input = input;
        this.sink = sink;
        reader = new RoaringReader(input);
    }

    void readBitmap(String tag, boolean is64Bit) throws IOException {
        readChunks(tag, is64Bit ? peek64BitLayout(Long.MAX_VALUE) : RoaringLayout.PORTABLE_32);
        finishInput("the Roaring bitmap, which ends at byte " + reader.getByteOffset());
    }

    void readBundle() throws IOException {
        if (!Arrays.equals(input.readNBytes(BUNDLE_MAGIC.length), BUNDLE_MAGIC)) {
            throw new InvalidImportException("the input is not a bundle: it does not start with ORB1");
        }
        while (true) {
            entryNumber++;
            int nameLength = readBytes(Character.BYTES).getChar();
            if (nameLength == 0) {
                break;
            }
            String tag = decodeTag(readBytes(nameLength));
            long declaredBytes = Integer.toUnsignedLong(readBytes(Integer.BYTES).getInt());
            try {
                readChunks(tag, peek64BitLayout(declaredBytes));
            } catch (InvalidRoaringException e) {
                throw createEntryError("tag " + TagNames.describe(tag) + ": " + e.getMessage());
            }
            if (reader.getByteOffset() != declaredBytes) {
                throw createEntryError("the bitmap of tag " + TagNames.describe(tag) + " has " + reader.getByteOffset()
                        + " bytes, but its declared length is " + declaredBytes);
            }
        }
        finishInput("the end marker of the bundle");
    }

    private RoaringLayout peek64BitLayout(long maxBytes) throws IOException {
        input.mark(RoaringLayout.HEADER_BYTES);
        byte[] header = input.readNBytes((int) Math.min(maxBytes, RoaringLayout.HEADER_BYTES));
        input.reset();
        return RoaringLayout.detectLayout(header) == RoaringLayout.JAVA_LEGACY_64
                ? RoaringLayout.JAVA_LEGACY_64
                : RoaringLayout.PORTABLE_64;
    }

    private void readChunks(String tag, RoaringLayout layout) throws IOException {
        reader.beginBitmap(layout);
        boolean hasMore;
        do {
            hasMore = reader.readChunk(ids);
            boolean isFull = updates.getByteCount() + ids.getByteCount() >= BATCH_BYTES
                    || updates.getPairCount() + ids.getCardinality() >= MAX_BATCH_PAIR_COUNT;
            if (isFull || !hasMore) {
                updates.append(Kind.ADD, tag, ids.build());
            }
            if (isFull) {
                flushBatch();
            }
        } while (hasMore);
    }

    private void finishInput(String lastElement) throws IOException {
        if (input.read() >= 0) {
            throw new InvalidImportException("unexpected data follows " + lastElement);
        }
        if (!updates.isEmpty()) {
            flushBatch();
        }
    }

    private void flushBatch() {
        UpdateBatch batch = updates.build();
        String position = "byte " + reader.getByteOffset() + (entryNumber > 0 ? " of bundle entry " + entryNumber : "");
        sink.acceptBatch(new ImportBatch(batch, batch.getPairCount(), true, false, position));
    }

    private String decodeTag(ByteBuffer name) throws InvalidImportException {
        try {
            return TagNames.normalize(UTF_8.newDecoder().decode(name).toString());
        } catch (CharacterCodingException e) {
            throw createEntryError("the tag name is not valid UTF-8");
        } catch (IllegalArgumentException e) {
            throw createEntryError(String.valueOf(e.getMessage()));
        }
    }

    private ByteBuffer readBytes(int length) throws IOException {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw createEntryError("the input ends before the end marker");
        }
        return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private InvalidImportException createEntryError(String cause) {
        return new InvalidImportException("bundle entry " + entryNumber + ": " + cause);
    }
}
