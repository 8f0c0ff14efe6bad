package io.orthant.server.replica.streams;

import java.nio.ByteBuffer;

/**
 * The payload of the reply to an {@code Operation.Ingest}.
 *
 * @param segments see {@link StreamTable#encodeSegments}
 * @param overflows empty, or the {@code OverflowRanks} of the increments that were not applied
 */
@SuppressWarnings("ArrayRecordComponent")
public record IngestReply(byte[] segments, byte[] overflows) {
    public static IngestReply decode(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        byte[] segments = new byte[buffer.getInt()];
        byte[] overflows = new byte[buffer.get(segments).remaining()];
        buffer.get(overflows);
        return new IngestReply(segments, overflows);
    }

    public byte[] encode() {
        byte[] payload = new byte[Integer.BYTES + segments.length + overflows.length];
        ByteBuffer.wrap(payload).putInt(segments.length).put(segments).put(overflows);
        return payload;
    }
}
