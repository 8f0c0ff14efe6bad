package io.orthant.server.replica.voters;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.orthant.server.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Names the peer that got this node's anchor at its last handover. The file has the two IDs (u64 each) and the node ID. It proves nothing,
 * so it needs no checksum: with a stale or damaged one, the peer returns no anchor, or no replica has a vote under that incarnation.
 */
record AnchorTicket(long depositId, long incarnationId, String holderNodeId) {
    private static final String FILE_NAME = "anchor-holder";
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    static @Nullable AnchorTicket readFrom(Disk disk) throws IOException {
        byte[] content = disk.readFile(FILE_NAME);
        if (content == null || content.length <= HEADER_BYTES) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.wrap(content);
        return new AnchorTicket(
                buffer.getLong(), buffer.getLong(), UTF_8.decode(buffer).toString());
    }

    void writeTo(Disk disk) throws IOException {
        byte[] nodeId = holderNodeId.getBytes(UTF_8);
        disk.replaceFile(
                FILE_NAME,
                ByteBuffer.allocate(HEADER_BYTES + nodeId.length)
                        .putLong(depositId)
                        .putLong(incarnationId)
                        .put(nodeId)
                        .array());
    }
}
