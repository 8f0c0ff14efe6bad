package io.orthant.server.codec;

import io.netty.buffer.ByteBuf;

/** Collects small values in an array, since each call of a {@link ByteBuf} costs more than encoding a number. */
final class RecordOutput {
    /** Holds a typical message without its payloads, and is cheap to allocate for each record. */
    static final int WINDOW_BYTES = 512;

    private static final int MAX_NUMBER_BYTES = 10;

    private final ByteBuf target;
    private final byte[] window = new byte[WINDOW_BYTES];
    private int position;

    RecordOutput(ByteBuf target) {
        this.target = target;
    }

    /** Writes a little-endian base-128 integer. */
    void writeUnsigned(long value) {
        int offset = reserveBytes(MAX_NUMBER_BYTES);
        long rest = value;
        for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
            window[offset++] = (byte) (rest | 0x80);
        }
        window[offset] = (byte) rest;
        position = offset + 1;
    }

    /** Zigzag encoding keeps small negative values short. */
    void writeLong(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    void writeInt(int value) {
        writeLong(value);
    }

    void writeBoolean(boolean value) {
        writeUnsigned(value ? 1 : 0);
    }

    /** Writes the low {@code byteCount} bytes of {@code value}, little-endian. */
    void writeFixed(long value, int byteCount) {
        LeafCodecs.LONGS.set(window, reserveBytes(Long.BYTES), value);
        position += byteCount;
    }

    void writeBytes(byte[] values) {
        writeUnsigned(values.length);
        if (values.length <= window.length - position) {
            System.arraycopy(values, 0, window, position, values.length);
            position += values.length;
        } else {
            flush();
            target.writeBytes(values);
        }
    }

    void flush() {
        target.writeBytes(window, 0, position);
        position = 0;
    }

    private int reserveBytes(int byteCount) {
        if (position > WINDOW_BYTES - byteCount) {
            flush();
        }
        return position;
    }
}
