package io.orthant.server.ingest;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.segment.InputFile;
import io.orthant.server.codec.Checksums;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Disk.OutputFile;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A queue of batches that keeps the first few on the heap and the rest in a temporary file. */
final class BatchSpool implements ImportBatch.Sink, Closeable {
    static final String FILE_PREFIX = "import-";

    /** Small imports never touch the disk. */
    static final int MAX_HEAP_BYTES = 4 << 20;

    private static final UpdateBatch PLACEHOLDER = new UpdateBatch.Builder().build();

    /** @param fileBytes the size of the batch's updates in the file; 0 if they are on the heap */
    private record Entry(ImportBatch batch, long fileOffset, int fileBytes, int checksum) {}

    private final Disk disk;
    private final String fileName;
    private final int maxHeapBytes;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private @Nullable OutputFile file;
    private long byteCount;
    private long fileByteCount;

    BatchSpool(Disk disk, long importId) {
        this(disk, importId, MAX_HEAP_BYTES);
    }

    BatchSpool(Disk disk, long importId, int maxHeapBytes) {
        this.maxHeapBytes = maxHeapBytes;
        this.disk = disk;
        this.fileName = FILE_PREFIX + importId;
    }

    long getByteCount() {
        return byteCount;
    }

    /** Appends {@code batch}, and throws {@code internal} if the disk fails, or {@code overloaded} if it is nearly full. */
    @Override
    public void acceptBatch(ImportBatch batch) {
        try {
            if (byteCount + batch.updates().getBytes().length > maxHeapBytes
                    && disk.getFreeBytes() < ImportStage.MIN_FREE_DISK_BYTES) {
                throw ImportStage.createSpaceError();
            }
            addBatch(batch);
        } catch (IOException e) {
            throw ImportStage.createDiskError(e);
        }
    }

    private void addBatch(ImportBatch batch) throws IOException {
        byte[] bytes = batch.updates().getBytes();
        byteCount += bytes.length;
        if (byteCount <= maxHeapBytes) {
            entries.add(new Entry(batch, 0, 0, 0));
            return;
        }
        if (file == null) {
            file = disk.createFile(fileName);
        }
        file.write(ByteBuffer.wrap(bytes));
        entries.add(new Entry(
                batch.withUpdates(PLACEHOLDER),
                fileByteCount,
                bytes.length,
                Checksums.computeCrc32c(ByteBuffer.wrap(bytes))));
        fileByteCount += bytes.length;
    }

    /** Passes all batches to {@code sink} in order, or from the last one if {@code isReversed}, which leaves the spool empty. */
    void drainBatches(ImportBatch.Sink sink, boolean isReversed) throws IOException {
        try (InputFile input = file == null ? null : disk.openFile(fileName)) {
            close();
            while (!entries.isEmpty()) {
                Entry entry = isReversed ? entries.removeLast() : entries.removeFirst();
                long offset = entry.fileOffset();
                ImportBatch batch = entry.batch();
                if (entry.fileBytes() > 0) {
                    byte[] bytes = new byte[entry.fileBytes()];
                    Objects.requireNonNull(input).readBytes(offset, bytes, bytes.length);
                    if (Checksums.computeCrc32c(ByteBuffer.wrap(bytes)) != entry.checksum()) {
                        throw new IOException(
                                "the temporary file " + fileName + " is damaged in the batch at offset " + offset);
                    }
                    batch = batch.withUpdates(UpdateBatch.wrap(bytes));
                }
                sink.acceptBatch(batch);
            }
        }
        byteCount = 0;
        fileByteCount = 0;
    }

    @Override
    public void close() {
        if (file != null) {
            TemporaryFiles.deleteFile(disk, file, fileName);
            file = null;
        }
    }
}
