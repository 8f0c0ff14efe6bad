package io.orthant.server.replica.store;

import io.orthant.bitmap.segment.InputFile;
import io.orthant.server.runtime.Disk;
import io.orthant.server.wal.LogReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;

/**
 * Accounts for the disk space of the first start on a data directory of format 1. The size of a converted file is known only
 * once it is encoded, so bytes beyond the free space are counted instead of written. Any thread may call it, and it blocks.
 */
final class ConversionSpace {
    /** For the preallocated end of the new log file, and the node's small files. */
    private static final long MARGIN_BYTES = 2 << 20;

    private static final long FILE_SYSTEM_BLOCK_BYTES = 4096;

    private final Disk disk;
    private final List<String> fileNames = new ArrayList<>();
    private boolean hasReservation;
    private long initialFreeBytes;
    private long logBytes;
    private long convertedBytes;

    ConversionSpace(Disk disk) {
        this.disk = disk;
    }

    /** Reserves space for the new log's first batch, which repeats the live records of the old log. Idempotent. */
    private synchronized void reserveLogSpace() throws IOException {
        if (hasReservation) {
            return;
        }
        initialFreeBytes = disk.getFreeBytes();
        logBytes = MARGIN_BYTES;
        for (String name : LogReader.listFiles(disk)) {
            try (InputFile input = disk.openFile(name)) {
                logBytes += input.getByteCount();
            }
        }
        hasReservation = true;
    }

    synchronized boolean hasReservation() {
        return hasReservation;
    }

    /** Returns false if the space is exhausted. The file may then be incomplete, and {@link #requireSpace} throws. */
    boolean tryWriteFile(SegmentFiles segmentFiles, String name, SegmentFiles.ContentWriter content)
            throws IOException {
        reserveLogSpace();
        if (registerFile(name)) {
            segmentFiles.writeFile(name, output -> content.writeTo(new CountingChannel(output)));
        } else {
            content.writeTo(new CountingChannel(Channels.newChannel(OutputStream.nullOutputStream())));
        }
        return tryReserveBytes(0);
    }

    /** Checks the current free space too, since other processes may share the disk. */
    synchronized void requireSpace() throws IOException {
        if (!tryReserveBytes(0) || disk.getFreeBytes() < logBytes) {
            throw new IOException("the conversion from release 0.1.0 needs " + (convertedBytes + logBytes)
                    + " bytes of free disk space for this node, and the disk had " + initialFreeBytes
                    + ". The stored data is unchanged: free that space and start again, or start release 0.1.0");
        }
    }

    synchronized void deleteFiles() throws IOException {
        for (String name : fileNames) {
            disk.deleteFile(name);
        }
    }

    private synchronized boolean registerFile(String name) {
        fileNames.add(name);
        return tryReserveBytes(FILE_SYSTEM_BLOCK_BYTES);
    }

    private synchronized boolean tryReserveBytes(long byteCount) {
        convertedBytes += byteCount;
        return convertedBytes + logBytes <= initialFreeBytes;
    }

    private final class CountingChannel implements WritableByteChannel {
        private final WritableByteChannel output;

        CountingChannel(WritableByteChannel output) {
            this.output = output;
        }

        @Override
        public int write(ByteBuffer source) throws IOException {
            int byteCount = source.remaining();
            if (tryReserveBytes(byteCount)) {
                while (source.hasRemaining()) {
                    output.write(source);
                }
            }
            source.position(source.limit());
            return byteCount;
        }

        @Override
        public boolean isOpen() {
            return output.isOpen();
        }

        @Override
        public void close() throws IOException {
            output.close();
        }
    }
}
