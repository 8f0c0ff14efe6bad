package io.orthant.server.codec;

import io.netty.buffer.ByteBuf;

/** Little-endian base-128 integers. */
final class Varints {
    private Varints() {}

    static void writeUnsigned(ByteBuf output, long value) {
        long rest = value;
        while ((rest & ~0x7FL) != 0) {
            output.writeByte((int) rest | 0x80);
            rest >>>= 7;
        }
        output.writeByte((int) rest);
    }

    static long readUnsigned(ByteBuf input) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = input.readByte();
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new MalformedRecordException("varint is longer than 10 bytes");
    }

    /** Zigzag encoding keeps small negative values short. */
    static void writeSigned(ByteBuf output, long value) {
        writeUnsigned(output, (value << 1) ^ (value >> 63));
    }

    static long readSigned(ByteBuf input) {
        long encoded = readUnsigned(input);
        return (encoded >>> 1) ^ -(encoded & 1);
    }

    /** Reads a value in {@code [0, limit)}. */
    static int readIndex(ByteBuf input, int limit) {
        long index = readUnsigned(input);
        if (index < 0 || index >= limit) {
            throw new MalformedRecordException("index " + index + " is outside [0, " + limit + ")");
        }
        return (int) index;
    }

    /** Reads an element count, and rejects it before any allocation if the input cannot hold that many elements. */
    static int readCount(ByteBuf input, int bytesPerElement) {
        long count = readUnsigned(input);
        if (count < 0 || count > input.readableBytes() / bytesPerElement) {
            throw new MalformedRecordException(
                    "element count " + count + " exceeds the remaining " + input.readableBytes() + " bytes");
        }
        return (int) count;
    }
}
