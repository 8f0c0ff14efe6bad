package io.orthant.bitmap.segment;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.StoredTag;
import io.orthant.bitmap.storage.TagKey;
import java.util.Arrays;

/** Decodes consecutive records of one file. After {@link #readName}, the caller either reads or skips the record. */
final class RecordReader {
    private final VerifiedInput input;
    private byte[] name;
    private int nameLength;

    /** @param firstName supplies the prefix that the first record shares with its predecessor */
    RecordReader(VerifiedInput input, byte[] firstName) {
        this.input = input;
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
        TagRecord.Kind kind = TagRecord.Kind.fromOrdinal(input.readUnsignedByte());
        IdSet rows = kind == TagRecord.Kind.REPLACED ? IdSet.fromBytes(input.readByteString()) : IdSet.EMPTY;
        return new TagRecord(kind, new StoredTag(rows, readEdits()));
    }

    void skipRecord() throws CorruptSegmentException {
        if (TagRecord.Kind.fromOrdinal(input.readUnsignedByte()) == TagRecord.Kind.REPLACED) {
            input.skipByteString();
        }
        input.skipByteString();
    }

    /** The inverse of {@link SegmentWriter#encodeEdit}. */
    private int[] readEdits() throws CorruptSegmentException {
        int remainingBytes = input.readLength();
        if (remainingBytes == 0) {
            return TagRecord.NO_EDITS;
        }
        int[] edits = new int[remainingBytes];
        int editCount = 0;
        for (int row = 0; remainingBytes > 0; ) {
            long code = input.readVarint();
            remainingBytes -= ChecksummedOutput.getVarintBytes(code);
            row = (row + (int) (code >>> 1)) & Integer.MAX_VALUE;
            edits[editCount++] = (code & 1) == 0 ? row : ~row;
        }
        return Arrays.copyOf(edits, editCount);
    }
}
