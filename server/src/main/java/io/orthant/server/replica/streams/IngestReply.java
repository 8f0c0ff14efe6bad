package io.orthant.server.replica.streams;

import java.nio.ByteBuffer;

/**
 * The payload of the reply to an {@code Operation.Ingest}.
 *
 * @param segments see {@link StreamTable#encodeSegments}
 * @param overflows empty, or the {@code OverflowRanks} of the increments that were not applied
 * @param hasUnknownUsers whether the range has refused a batch that requires known users. It inverts the encoded length
 */
@SuppressWarnings("ArrayRecordComponent")
public record IngestReply(byte[] segments, byte[] overflows, boolean hasUnknownUsers) {
    public static IngestReply decode(byte[] payload) {
        ByteBuffer buffer = ByteBuffer.wrap(payload);
        int length = buffer.getInt();
        byte[] segments = new byte[length < 0 ? ~length : length];
        byte[] overflows = new byte[buffer.get(segments).remaining()];
        buffer.get(overflows);
        return new IngestReply(segments, overflows, length < 0);
    }

    public byte[] encode() {
        byte[] payload = new byte[Integer.BYTES + segments.length + overflows.length];
        ByteBuffer.wrap(payload)
                .putInt(hasUnknownUsers ? ~segments.length : segments.length)
                .put(segments)
                .put(overflows);
        return payload;
    }
}
