package io.orthant.bitmap.segment;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.values.ValueBlock.MemberVisitor;
import io.orthant.bitmap.values.ValueBuffer;
import io.orthant.bitmap.values.ValueSequence;
import java.io.IOException;
import java.io.UncheckedIOException;

/** The values of a tag's record: strings that each hold an {@link UpdateBatch} with one {@code PUT} of rows, and then an empty string. */
final class ValueSection {
    /** A slice ends with the first tile that reaches this many pairs. */
    private static final int MIN_SLICE_PAIR_COUNT = 4096;

    /** A section of one slice of at most this size stays on the heap. */
    private static final int MAX_CACHED_BYTES = 64 << 10;

    private ValueSection() {}

    static void writeValues(ChecksummedOutput output, ValueSequence values) throws IOException {
        ValueBuffer slice = new ValueBuffer();
        try {
            values.visitMembers((row, millionths) -> {
                if (slice.getCount() >= MIN_SLICE_PAIR_COUNT
                        && (row ^ slice.getRow(slice.getCount() - 1)) >>> IdInterval.CHUNK_BITS != 0) {
                    writeSlice(output, slice);
                }
                slice.visitMember(row, millionths);
            });
            writeSlice(output, slice);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        output.writeVarint(0);
    }

    /** Verifies the section. The result reads a large one again, and throws {@link UncheckedIOException} on damage. */
    static ValueSequence readValues(VerifiedInput input) throws CorruptSegmentException {
        long fromOffset = input.getOffset();
        byte[] firstSlice = input.readByteString();
        if (firstSlice.length == 0) {
            return ValueSequence.EMPTY;
        }
        int sliceCount = 1;
        while (input.readByteString().length > 0) {
            sliceCount++;
        }
        if (sliceCount == 1 && firstSlice.length <= MAX_CACHED_BYTES) {
            return () -> {
                int[] readCount = {0};
                return visitor -> readCount[0]++ == 0 && visitSlice(firstSlice, visitor);
            };
        }
        long toOffset = input.getOffset();
        return () -> {
            VerifiedInput section = input.openSlice(fromOffset, toOffset);
            return visitor -> {
                try {
                    return section.hasRemaining() && visitSlice(section.readByteString(), visitor);
                } catch (CorruptSegmentException e) {
                    throw new UncheckedIOException(e);
                }
            };
        };
    }

    static void skipValues(VerifiedInput input) throws CorruptSegmentException {
        long offset;
        do {
            offset = input.getOffset();
            input.skipByteString();
        } while (input.getOffset() > offset + 1);
    }

    private static void writeSlice(ChecksummedOutput output, ValueBuffer slice) {
        if (slice.getCount() == 0) {
            return;
        }
        try {
            output.writeByteString(new UpdateBatch.Builder()
                    .appendValues(UpdateBatch.Kind.PUT, UpdateBatch.NO_TAG, slice.toIdValues())
                    .build()
                    .getBytes());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        slice.clear();
    }

    /** Returns false for the empty string. */
    private static boolean visitSlice(byte[] slice, MemberVisitor visitor) {
        if (slice.length == 0) {
            return false;
        }
        UpdateBatch.Cursor update = UpdateBatch.wrap(slice).openCursor();
        update.next();
        int[] rank = {0};
        for (IdSet.Cursor tile = update.getIds(); tile.next(); ) {
            tile.forEachId(row -> visitor.visitMember((int) row, update.getValue(rank[0]++)));
        }
        return true;
    }
}
