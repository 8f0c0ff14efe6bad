package io.orthant.bitmap.segment;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.EditSequence;
import io.orthant.bitmap.storage.StoredTag;
import io.orthant.bitmap.storage.TagKey;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Decodes consecutive records of one file. After {@link #readName}, the caller either reads or skips the record. */
final class RecordReader {
    /** The parts of a record stay on the heap up to this decoded size. */
    private static final int MAX_CACHED_BYTES = 1 << 20;

    private static final byte[] NO_RUNS = {};

    private final VerifiedInput input;
    private final boolean hasRuns;
    private byte[] name;
    private int nameLength;
    private int addSeconds;
    private boolean hasValues;

    /** @param firstName supplies the prefix that the first record shares with its predecessor */
    RecordReader(VerifiedInput input, byte[] firstName, boolean hasRuns) {
        this.input = input;
        this.hasRuns = hasRuns;
        name = firstName.clone();
    }

    /** Advances to the next record, and returns whether there is one. */
    boolean readName() throws CorruptSegmentException {
        if (!input.hasRemaining()) {
            return false;
        }
        int prefixLength = input.readLength();
        nameLength = prefixLength + input.readLength();
        if (nameLength > name.length) {
            name = Arrays.copyOf(name, 2 * nameLength);
        }
        input.readFully(name, prefixLength, nameLength - prefixLength);
        return true;
    }

    TagKey getKey() {
        return TagKey.of(name, 0, nameLength);
    }

    int compareName(TagKey key) {
        return Arrays.compareUnsigned(name, 0, nameLength, key.getName(), 0, key.getName().length);
    }

    TagRecord readRecord() throws CorruptSegmentException {
        TagRecord.Kind kind = readHeader();
        RowSet rows = kind == TagRecord.Kind.REPLACED ? readRows() : RowSet.EMPTY;
        return new TagRecord(
                kind, new StoredTag(rows, readEdits(), hasValues ? ValueSection.readValues(input) : null), addSeconds);
    }

    void skipRecord() throws CorruptSegmentException {
        if (readHeader() == TagRecord.Kind.REPLACED) {
            for (int count = input.readLength() * (hasRuns ? 2 : 1); count > 0; count--) {
                input.skipByteString();
            }
        }
        input.skipByteString();
        if (hasValues) {
            ValueSection.skipValues(input);
        }
    }

    /** Returns the record's kind, and sets {@link #addSeconds} and {@link #hasValues}. */
    private TagRecord.Kind readHeader() throws CorruptSegmentException {
        int header = input.readUnsignedByte();
        addSeconds = (header & TagRecord.ADD_SECONDS_FLAG) == 0 ? 0 : (int) input.readVarint();
        hasValues = (header & TagRecord.VALUES_FLAG) != 0;
        return TagRecord.Kind.fromOrdinal(header & ~(TagRecord.ADD_SECONDS_FLAG | TagRecord.VALUES_FLAG));
    }

    /** Verifies all parts. The result reads those of a large tag again, and throws {@link UncheckedIOException} on damage. */
    private RowSet readRows() throws CorruptSegmentException {
        int partCount = input.readLength();
        List<IdSet> cachedParts = new ArrayList<>(partCount);
        long[] offsets = new long[partCount + 1];
        offsets[0] = input.getOffset();
        long decodedBytes = 0;
        for (int index = 0; index < partCount; index++) {
            RunEncodedPart part = readPart(input);
            offsets[index + 1] = input.getOffset();
            if (decodedBytes <= MAX_CACHED_BYTES) {
                IdSet rows = part.decodeRows();
                decodedBytes += rows.getByteCount();
                if (decodedBytes <= MAX_CACHED_BYTES) {
                    cachedParts.add(rows);
                }
            }
        }
        return new RowSet(partCount, index -> {
            try {
                return index < cachedParts.size()
                        ? cachedParts.get(index)
                        : readPart(input.openSlice(offsets[index], offsets[index + 1]))
                                .decodeRows();
            } catch (CorruptSegmentException e) {
                throw new UncheckedIOException(e);
            }
        });
    }

    private RunEncodedPart readPart(VerifiedInput source) throws CorruptSegmentException {
        return new RunEncodedPart(source.readByteString(), hasRuns ? source.readByteString() : NO_RUNS);
    }

    /** Verifies all edits. The result reads all but the first slice again, and throws {@link UncheckedIOException} on damage. */
    private EditSequence readEdits() throws CorruptSegmentException {
        long byteCount = input.readVarint();
        if (byteCount == 0) {
            return EditSequence.EMPTY;
        }
        long endOffset = input.getOffset() + byteCount;
        List<EditSequence.Slice> slices = new ArrayList<>();
        for (int row = 0; input.getOffset() < endOffset; ) {
            long fromOffset = input.getOffset();
            int[] edits = decodeEdits(input, endOffset, row);
            slices.add(new EditSequence.Slice(
                    edits, slices.isEmpty() ? () -> edits : createEditReader(fromOffset, input.getOffset(), row)));
            row = Math.max(edits[edits.length - 1], ~edits[edits.length - 1]);
        }
        return new EditSequence(slices);
    }

    private Supplier<int[]> createEditReader(long fromOffset, long toOffset, int previousRow) {
        return () -> {
            try {
                return decodeEdits(input.openSlice(fromOffset, toOffset), toOffset, previousRow);
            } catch (CorruptSegmentException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** The inverse of {@link SegmentWriter#encodeEdit}, for one slice. */
    private static int[] decodeEdits(VerifiedInput source, long endOffset, int previousRow)
            throws CorruptSegmentException {
        int[] edits = new int[(int) Math.min(endOffset - source.getOffset(), EditSequence.MAX_SLICE_EDIT_COUNT)];
        int editCount = 0;
        for (int row = previousRow; editCount < edits.length && source.getOffset() < endOffset; ) {
            long code = source.readVarint();
            row = (row + (int) (code >>> 1)) & Integer.MAX_VALUE;
            edits[editCount++] = (code & 1) == 0 ? row : ~row;
        }
        return editCount == edits.length ? edits : Arrays.copyOf(edits, editCount);
    }
}
