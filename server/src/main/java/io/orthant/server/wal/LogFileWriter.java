package io.orthant.server.wal;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.runtime.Disk;
import io.orthant.server.wal.LogFormat.Header;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Encodes, writes and fsyncs batches, one at a time, on the log's thread. */
final class LogFileWriter {
    /** A larger batch, such as the images of all replicas at a start, is encoded twice: for its checksum, and in parts for the file. */
    private static final int MAX_BUFFERED_BYTES = 16 << 20;

    /** A larger buffer comes from the system, with a page fault for every 4 KiB each time that it grows. So a load keeps its buffer. */
    private static final int MAX_POOLED_BYTES = 1 << 20;

    /** This many smaller batches in a row end a load. */
    private static final int MAX_SMALL_BATCH_COUNT = 16;

    private final Disk disk;
    private final RecordCodec codec;
    private final EndMarker endMarker;
    private Disk.@Nullable OutputFile file;
    private long fileNumber;
    private @Nullable ByteBuf keptBuffer;
    private int lastBufferedBytes;
    private long smallBatchCount;

    LogFileWriter(Disk disk, RecordCodec codec) {
        this.disk = disk;
        this.codec = codec;
        endMarker = new EndMarker(disk);
    }

    /** Returns the size of the batch. */
    int writeBatch(long targetFileNumber, long salt, long sequence, long oldestNeededFile, List<Record> records)
            throws IOException {
        Disk.OutputFile output = openFile(targetFileNumber);
        ByteBuf buffer = keptBuffer != null ? keptBuffer : ByteBufAllocator.DEFAULT.directBuffer(lastBufferedBytes);
        keptBuffer = null;
        try {
            buffer.writeZero(LogFormat.HEADER_BYTES);
            CRC32C checksum = new CRC32C();
            long bodyLength = 0;
            int bufferedCount = 0;
            for (Record logRecord : records) {
                int offset = buffer.writerIndex();
                encodeRecord(logRecord, buffer);
                bodyLength += buffer.writerIndex() - offset;
                checksum.update(buffer.nioBuffer(offset, buffer.writerIndex() - offset));
                if (offset < MAX_BUFFERED_BYTES) {
                    bufferedCount++;
                } else {
                    buffer.writerIndex(offset);
                }
            }
            if (bodyLength > Integer.MAX_VALUE - LogFormat.HEADER_BYTES - LogFormat.ALIGNMENT) {
                throw new IOException("a batch of " + bodyLength + " bytes exceeds the format's limit of 2 GiB");
            }
            Header header = new Header(
                    LogFormat.VERSION, salt, sequence, oldestNeededFile, (int) bodyLength, (int) checksum.getValue());
            buffer.setBytes(0, header.encode());
            for (Record logRecord : records.subList(bufferedCount, records.size())) {
                if (buffer.writerIndex() >= MAX_BUFFERED_BYTES) {
                    drainBuffer(buffer, output);
                }
                encodeRecord(logRecord, buffer);
            }
            buffer.writeZero((int) (LogFormat.align(bodyLength) - bodyLength));
            int bufferedBytes = buffer.writerIndex();
            drainBuffer(buffer, output);
            output.sync();
            endMarker.writeSequence(sequence);
            keepIfLarge(buffer, bufferedBytes);
            return LogFormat.HEADER_BYTES + (int) LogFormat.align(bodyLength);
        } finally {
            buffer.release();
        }
    }

    private void keepIfLarge(ByteBuf buffer, int bufferedBytes) {
        lastBufferedBytes = Math.min(bufferedBytes, MAX_POOLED_BYTES);
        smallBatchCount = bufferedBytes > MAX_POOLED_BYTES ? 0 : smallBatchCount + 1;
        if (buffer.capacity() > MAX_POOLED_BYTES && smallBatchCount < MAX_SMALL_BATCH_COUNT) {
            keptBuffer = buffer.retain();
        }
    }

    private void encodeRecord(Record logRecord, ByteBuf buffer) {
        int lengthOffset = buffer.writerIndex();
        codec.encode(logRecord, buffer.writeIntLE(0));
        buffer.setIntLE(lengthOffset, buffer.writerIndex() - lengthOffset - Integer.BYTES);
    }

    private static void drainBuffer(ByteBuf buffer, Disk.OutputFile output) throws IOException {
        for (ByteBuffer bytes = buffer.nioBuffer(); bytes.hasRemaining(); ) {
            output.write(bytes);
        }
        buffer.clear();
    }

    private Disk.OutputFile openFile(long targetFileNumber) throws IOException {
        if (file == null || fileNumber != targetFileNumber) {
            if (file != null) {
                file.close();
            }
            file = disk.createLogFile(LogFormat.toFileName(targetFileNumber));
            fileNumber = targetFileNumber;
        }
        return file;
    }
}
