package io.orthant.bitmap.ids;

import static io.orthant.bitmap.ids.IdSet.BITSET_BYTES;
import static io.orthant.bitmap.ids.IdSet.CHUNK_SIZE;
import static io.orthant.bitmap.ids.IdSet.MAX_ARRAY_CARDINALITY;
import static io.orthant.bitmap.ids.IdSet.WORD_COUNT;

import io.orthant.bitmap.IdInterval;

/** Encodes one chunk as a block of an {@link IdSet}. An empty chunk has no block. */
final class IdBlockEncoder {
    private IdBlockEncoder() {}

    /** Writes the first {@code count} of the strictly ascending {@code values}, and returns the cardinality. */
    static int writeValues(ByteSink sink, long chunkIndex, char[] values, int count) {
        if (count > MAX_ARRAY_CARDINALITY) {
            long[] words = new long[WORD_COUNT];
            for (int index = 0; index < count; index++) {
                words[values[index] >>> 6] |= 1L << values[index];
            }
            return writeWords(sink, chunkIndex, words);
        }
        if (count > 0) {
            writeHeader(sink, chunkIndex, count);
            for (int index = 0; index < count; index++) {
                sink.writeChar(values[index]);
            }
        }
        return count;
    }

    /** Writes the bits of the 1,024 {@code words}, and returns the cardinality. */
    static int writeWords(ByteSink sink, long chunkIndex, long[] words) {
        int count = 0;
        for (int index = 0; index < WORD_COUNT; index++) {
            count += Long.bitCount(words[index]);
        }
        if (count == 0) {
            return 0;
        }
        writeHeader(sink, chunkIndex, count);
        if (count <= MAX_ARRAY_CARDINALITY) {
            for (int index = 0; index < WORD_COUNT; index++) {
                for (long word = words[index]; word != 0; word &= word - 1) {
                    sink.writeChar(index * Long.SIZE + Long.numberOfTrailingZeros(word));
                }
            }
        } else if (count < CHUNK_SIZE) {
            for (int index = 0; index < WORD_COUNT; index++) {
                sink.writeLong(words[index]);
            }
        }
        return count;
    }

    /** Writes a chunk of {@code count} values whose validated array or bitset is at the start of {@code payload}. */
    static void writePayload(ByteSink sink, long chunkIndex, int count, byte[] payload) {
        writeHeader(sink, chunkIndex, count);
        if (count < CHUNK_SIZE) {
            sink.writeBytes(payload, 0, Math.min(count * Character.BYTES, BITSET_BYTES));
        }
    }

    /** Writes the first {@code count} of {@code values}, and their encoded {@code strings}. */
    static void writeStrings(ByteSink sink, long chunkIndex, char[] values, int count, ByteSink strings) {
        writeHeader(sink, chunkIndex, CHUNK_SIZE + count);
        for (int index = 0; index < count; index++) {
            sink.writeChar(values[index]);
        }
        sink.writeBytes(strings.getArray(), 0, strings.getSize());
    }

    /** Writes the length of the block that has only {@code userId}, as a varint, and then that block. */
    static void writeSingleId(ByteSink sink, long userId) {
        int lengthOffset = sink.getSize();
        sink.writeByte(0);
        writeHeader(sink, userId >>> IdInterval.CHUNK_BITS, 1);
        sink.writeChar((int) userId);
        sink.getArray()[lengthOffset] = (byte) (sink.getSize() - lengthOffset - 1);
    }

    static void writeHeader(ByteSink sink, long chunkIndex, int count) {
        sink.writeVarint(chunkIndex);
        sink.writeVarint(count - 1L);
    }
}
