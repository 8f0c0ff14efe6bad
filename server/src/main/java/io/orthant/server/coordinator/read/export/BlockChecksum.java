package io.orthant.server.coordinator.read.export;

import io.orthant.server.coordinator.read.protocol.Response;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** A checksum of 64 bits over a sequence of blocks. It runs on the event loop, for which a cryptographic hash is too slow. */
final class BlockChecksum {
    private final Checksum high = new CRC32();
    private final Checksum low = new CRC32C();

    void addBlock(Response.IdBlock block) {
        ByteBuffer summary = ByteBuffer.allocate(block.summary().length * Long.BYTES);
        summary.asLongBuffer().put(block.summary());
        for (byte[] bytes : List.of(block.ids(), summary.array())) {
            high.update(bytes);
            low.update(bytes);
        }
    }

    long getValue() {
        return high.getValue() << Integer.SIZE | low.getValue();
    }

    void reset() {
        high.reset();
        low.reset();
    }
}
