package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.segment.InputFile;
import io.orthant.raft.Entry;
import io.orthant.server.codec.Checksums;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A temporary file with blocks of log entries. It has no name once it is written, so it ends with the process. Every method blocks. */
final class SpillFile {
    public record EncodedBlock(List<Entry> entries) {}

    private static final RecordCodec CODEC = new RecordCodec(List.of(EncodedBlock.class));

    private record Extent(long offset, int length, int checksum) {}

    private final InputFile input;
    private final List<Extent> extents;

    private SpillFile(InputFile input, List<Extent> extents) {
        this.input = input;
        this.extents = extents;
    }

    /** @param name that of a segment file, which the next start deletes if this call is interrupted */
    static SpillFile writeBlocks(Disk disk, String name, List<List<Entry>> blocks) throws IOException {
        List<Extent> extents = new ArrayList<>();
        try (Disk.OutputFile output = disk.createFile(name)) {
            long offset = 0;
            for (List<Entry> entries : blocks) {
                byte[] bytes = CODEC.encode(new EncodedBlock(entries));
                extents.add(new Extent(offset, bytes.length, Checksums.computeCrc32c(ByteBuffer.wrap(bytes))));
                offset += bytes.length;
                for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
                    output.write(buffer);
                }
            }
            return new SpillFile(disk.openFile(name), extents);
        } finally {
            disk.deleteFile(name);
        }
    }

    List<Entry> readBlock(int blockIndex) throws IOException {
        Extent extent = extents.get(blockIndex);
        byte[] bytes = new byte[extent.length()];
        input.readBytes(extent.offset(), bytes, bytes.length);
        if (Checksums.computeCrc32c(ByteBuffer.wrap(bytes)) != extent.checksum()) {
            throw new IOException("checksum mismatch in the spilled entries at offset " + extent.offset());
        }
        return ((EncodedBlock) CODEC.decode(ByteBuffer.wrap(bytes))).entries();
    }

    void close() {
        input.close();
    }
}
