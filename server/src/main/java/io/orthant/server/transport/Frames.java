package io.orthant.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import io.orthant.server.codec.Checksums;
import org.jspecify.annotations.Nullable;

/** A frame is the length of its body, the CRC32C of its body, and the body: a kind byte and the payload. */
final class Frames {
    static final byte HELLO = 1;

    /** Any number of encoded records; with none, the frame only shows that the connection works. */
    static final byte MESSAGES = 2;

    /** A log entry of 64 MiB, with room for the entries that share its message. */
    static final int MAX_BODY_BYTES = 96 << 20;

    private static final int HEADER_BYTES = 8;
    static final int EMPTY_FRAME_BYTES = HEADER_BYTES + 1;
    private static final int INITIAL_FRAME_BYTES = 4096;

    /** Above this size, received buffers are chained, since growing one buffer would copy it many times. */
    private static final int MAX_MERGED_BYTES = 1 << 20;

    private Frames() {}

    static ByteBuf beginFrame(ByteBufAllocator allocator, byte kind) {
        return allocator.directBuffer(INITIAL_FRAME_BYTES).writeLong(0).writeByte(kind);
    }

    static ByteBuf finishFrame(ByteBuf frame) {
        int bodyBytes = frame.writerIndex() - HEADER_BYTES;
        return frame.setInt(0, bodyBytes).setInt(4, computeChecksum(frame.slice(HEADER_BYTES, bodyBytes)));
    }

    /** Consumes one frame and returns a view of its body, or returns null if the frame is incomplete. */
    static @Nullable ByteBuf readBody(ByteBuf input, int maxBodyBytes) {
        if (input.readableBytes() < HEADER_BYTES) {
            return null;
        }
        int bodyBytes = input.getInt(input.readerIndex());
        if (bodyBytes < 1 || bodyBytes > maxBodyBytes) {
            throw new TooLongFrameException("frame length " + bodyBytes + " is outside [1, " + maxBodyBytes
                    + "]; the peer is not an Orthant node, or only one end uses TLS");
        }
        if (input.readableBytes() - HEADER_BYTES < bodyBytes) {
            return null;
        }
        int checksum = input.skipBytes(4).readInt();
        ByteBuf body = input.readSlice(bodyBytes);
        if (computeChecksum(body) != checksum) {
            throw new CorruptedFrameException("checksum mismatch in a frame of " + bodyBytes + " bytes");
        }
        return body;
    }

    static ByteBuf cumulate(ByteBufAllocator allocator, ByteBuf cumulation, ByteBuf received) {
        return cumulation.readableBytes() > MAX_MERGED_BYTES
                ? ByteToMessageDecoder.COMPOSITE_CUMULATOR.cumulate(allocator, cumulation, received)
                : ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, cumulation, received);
    }

    private static int computeChecksum(ByteBuf body) {
        return Checksums.computeCrc32c(body.nioBuffers());
    }
}
