package io.orthant.server.codec;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;

/** Reads what {@link RecordOutput} has written, likewise through an array. Throws {@link MalformedRecordException}. */
final class RecordInput {
    /** Far above the nesting of any real message, and far below the stack limit. */
    private static final int MAX_DEPTH = 32;

    private final ByteBuf source;
    private final byte[] window;
    private int position;
    private int limit;
    private int depth;

    RecordInput(ByteBuf source) {
        this.source = source;
        window = new byte[Math.min(source.readableBytes(), RecordOutput.WINDOW_BYTES)];
    }

    void enterRecord() {
        if (depth++ > MAX_DEPTH) {
            throw new MalformedRecordException("records are nested deeper than " + MAX_DEPTH + " levels");
        }
    }

    void leaveRecord() {
        depth--;
    }

    long readLong() {
        long encoded = readUnsigned();
        return (encoded >>> 1) ^ -(encoded & 1);
    }

    int readInt() {
        long value = readLong();
        if (value != (int) value) {
            throw new MalformedRecordException("integer " + value + " does not fit 32 bits");
        }
        return (int) value;
    }

    boolean readBoolean() {
        byte value = readByte();
        if (value != 0 && value != 1) {
            throw new MalformedRecordException("boolean " + value + " is neither 0 nor 1");
        }
        return value == 1;
    }

    /** Reads a value in {@code [0, bound)}. */
    int readVariantIndex(int bound) {
        long index = readUnsigned();
        if (index < 0 || index >= bound) {
            throw new UnknownVariantException("index " + index + " is outside [0, " + bound + ")");
        }
        return (int) index;
    }

    /** Reads an element count, and rejects it before any allocation if the input cannot hold that many elements. */
    int readCount(int bytesPerElement) {
        long count = readUnsigned();
        int remainingBytes = limit - position + source.readableBytes();
        if (count < 0 || count > remainingBytes / bytesPerElement) {
            throw new MalformedRecordException(
                    "element count " + count + " exceeds the remaining " + remainingBytes + " bytes");
        }
        return (int) count;
    }

    /** Returns a value whose low {@code byteCount} bytes are the next ones, little-endian. */
    long readFixed(int byteCount) {
        long value = 0;
        if (limit - position >= Long.BYTES) {
            value = (long) LeafCodecs.LONGS.get(window, position);
            position += byteCount;
        } else {
            for (int index = 0; index < byteCount; index++) {
                value |= (readByte() & 0xFFL) << (Byte.SIZE * index);
            }
        }
        return value;
    }

    byte[] readBytes() {
        byte[] values = new byte[readCount(1)];
        int windowCount = Math.min(values.length, limit - position);
        System.arraycopy(window, position, values, 0, windowCount);
        position += windowCount;
        if (windowCount < values.length) {
            source.readBytes(values, windowCount, values.length - windowCount);
        }
        return values;
    }

    /** Reads a length and that many bytes, as an input that inherits the nesting depth. */
    RecordInput readNestedInput() {
        RecordInput nested = new RecordInput(Unpooled.wrappedBuffer(readBytes()));
        nested.depth = depth;
        return nested;
    }

    byte peekByte() {
        byte value = readByte();
        position--;
        return value;
    }

    /** Returns the bytes that were read ahead to the source. */
    void finish() {
        source.readerIndex(source.readerIndex() - (limit - position));
    }

    private long readUnsigned() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedRecordException("varint is longer than 10 bytes");
    }

    private byte readByte() {
        if (position == limit) {
            fillWindow();
        }
        return window[position++];
    }

    private void fillWindow() {
        position = 0;
        limit = Math.min(window.length, source.readableBytes());
        if (limit == 0) {
            throw new MalformedRecordException("record is truncated");
        }
        source.readBytes(window, 0, limit);
    }
}
