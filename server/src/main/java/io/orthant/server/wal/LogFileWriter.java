package io.orthant.server.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orthant.server.codec.Checksums;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Disk;
import io.orthant.server.wal.LogFormat.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes, writes and fsyncs batches, one at a time, on the log's thread. */
final class LogFileWriter {
    private final Disk disk;
    private final RecordCodec codec;
    private final EndMarker endMarker;
    private Disk.@Nullable OutputFile file;
    private long fileNumber;
    private long identityHash;

    LogFileWriter(Disk disk, RecordCodec codec) {
        this.disk = disk;
        this.codec = codec;
        endMarker = new EndMarker(disk);
    }

    /** Returns the size of the batch. */
    int writeBatch(long targetFileNumber, long salt, long sequence, long oldestNeededFile, List<Record> records)
            throws IOException {
        Disk.OutputFile output = openFile(targetFileNumber);
        ByteBuf buffer = ByteBufAllocator.DEFAULT.directBuffer();
        try {
            buffer.writeZero(LogFormat.HEADER_BYTES);
            for (Record logRecord : records) {
                int lengthOffset = buffer.writerIndex();
                codec.encode(logRecord, buffer.writeIntLE(0));
                buffer.setIntLE(lengthOffset, buffer.writerIndex() - lengthOffset - Integer.BYTES);
            }
            int bodyLength = buffer.writerIndex() - LogFormat.HEADER_BYTES;
            ByteBuffer body = buffer.nioBuffer(LogFormat.HEADER_BYTES, bodyLength);
            Header header = new Header(
                    LogFormat.VERSION,
                    salt,
                    sequence,
                    oldestNeededFile,
                    identityHash,
                    bodyLength,
                    Checksums.computeCrc32c(body));
            buffer.writeZero((int) LogFormat.align(bodyLength) - bodyLength);
            buffer.setBytes(0, header.encode());
            for (ByteBuffer bytes = buffer.nioBuffer(); bytes.hasRemaining(); ) {
                output.write(bytes);
            }
            output.sync();
            endMarker.writeSequence(sequence);
            return buffer.writerIndex();
        } finally {
            buffer.release();
        }
    }

    private Disk.OutputFile openFile(long targetFileNumber) throws IOException {
        if (file == null || fileNumber != targetFileNumber) {
            if (file != null) {
                file.close();
            }
            String name = LogFormat.toFileName(targetFileNumber);
            file = disk.createLogFile(name);
            fileNumber = targetFileNumber;
            identityHash = LogFormat.hashIdentity(disk.getFileIdentity(name));
        }
        return file;
    }
}
