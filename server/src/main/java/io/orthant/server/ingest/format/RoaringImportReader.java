package io.orthant.server.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.InvalidRoaringException;
import io.orthant.bitmap.ids.RoaringLayout;
import io.orthant.bitmap.ids.RoaringReader;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.BundleWriter;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.InvalidImportException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one Roaring bitmap, or a bundle of named ones, into batches. For string IDs, a bundle's bitmaps index its ID tables. */
public final class RoaringImportReader {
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
    private final IdScheme scheme;
    private @Nullable List<StringId> idTable;
    private long entryNumber;
    private boolean skipsStringIds;

    public RoaringImportReader(InputStream input, IdScheme scheme, ImportBatch.Sink sink) {
        this.scheme = scheme;
        this.input = input;
        this.sink = sink;
        reader = new RoaringReader(input);
    }

    public void readBitmap(String tag, boolean is64Bit) throws IOException {
        readChunks(tag, is64Bit ? peek64BitLayout(Long.MAX_VALUE) : RoaringLayout.PORTABLE_32);
        finishInput("the Roaring bitmap, which ends at byte " + reader.getByteOffset());
    }

    public void readBundle() throws IOException {
        if (!Arrays.equals(input.readNBytes(BUNDLE_MAGIC.length), BUNDLE_MAGIC)) {
            throw new InvalidImportException("the input is not a bundle: it does not start with ORB1");
        }
        while (true) {
            entryNumber++;
            int nameLength = readBytes(Character.BYTES).getChar();
            if (nameLength == 0) {
                break;
            }
            if (nameLength == BundleWriter.ID_TABLE_MARKER) {
                readIdTable();
                continue;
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

    /** Like {@link #readBundle}, but the batches of a bundle of string IDs only name its tags. */
    public void validateBundle() throws IOException {
        skipsStringIds = true;
        readBundle();
    }

    private void readIdTable() throws IOException {
        if (!scheme.hasStrings()) {
            throw createEntryError("an ID table needs a cluster of string IDs, and this one has integer IDs");
        }
        long idCount = Integer.toUnsignedLong(readBytes(Integer.BYTES).getInt());
        if (idCount > BundleWriter.MAX_TABLE_ID_COUNT) {
            throw createEntryError("the ID table has " + idCount + " IDs; write several tables of up to "
                    + BundleWriter.MAX_TABLE_ID_COUNT);
        }
        List<StringId> table = new ArrayList<>();
        idTable = table;
        while (table.size() < idCount) {
            byte[] utf8 = readArray(readBytes(Character.BYTES).getChar());
            try {
                table.add(StringId.parse(utf8, scheme.hash()));
            } catch (IllegalArgumentException e) {
                throw createEntryError("index " + table.size() + " of the ID table: " + e.getMessage());
            }
        }
    }

    /** Reads a bitmap of indexes, and returns their IDs in ascending order. */
    private List<StringId> readMembers(String tag) throws IOException {
        List<StringId> table = idTable;
        if (table == null) {
            throw new InvalidImportException(
                    "a Roaring bitmap holds integers, and this cluster has string IDs; import CSV, a list of IDs, or a bundle with an ID table");
        }
        List<StringId> members = new ArrayList<>();
        boolean hasMore;
        do {
            hasMore = reader.readChunk(ids);
            for (long index : ids.build().toArray()) {
                if (index >= table.size()) {
                    throw createEntryError("tag " + TagNames.describe(tag) + " has the index " + index
                            + ", but the ID table has " + table.size() + " IDs");
                }
                if (!skipsStringIds) {
                    members.add(table.get((int) index));
                }
            }
        } while (hasMore);
        members.sort(null);
        return members;
    }

    private void flushIfFull(String tag) {
        if (updates.getByteCount() + ids.getByteCount() >= BATCH_BYTES
                || updates.getPairCount() + ids.getCardinality() >= MAX_BATCH_PAIR_COUNT) {
            if (ids.getCardinality() > 0) {
                updates.append(Kind.ADD, tag, ids.build());
            }
            flushBatch();
        }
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
        if (scheme.hasStrings()) {
            for (StringId member : readMembers(tag)) {
                ids.add(member);
                flushIfFull(tag);
            }
        } else {
            while (reader.readChunk(ids)) {
                flushIfFull(tag);
            }
        }
        updates.append(Kind.ADD, tag, ids.build());
        flushIfFull(tag);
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
        return ByteBuffer.wrap(readArray(length)).order(ByteOrder.LITTLE_ENDIAN);
    }

    private byte[] readArray(int length) throws IOException {
        byte[] bytes = input.readNBytes(length);
        if (bytes.length < length) {
            throw createEntryError("the input ends before the end marker");
        }
        return bytes;
    }

    private InvalidImportException createEntryError(String cause) {
        return new InvalidImportException("bundle entry " + entryNumber + ": " + cause);
    }
}
