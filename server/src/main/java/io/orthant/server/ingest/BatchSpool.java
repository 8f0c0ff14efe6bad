package io.orthant.server.ingest;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Disk.OutputFile;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** A queue of batches that keeps the first few on the heap and the rest in a temporary file. */
final class BatchSpool implements Closeable {
    static final String FILE_PREFIX = "import-";

    /** Small imports never touch the disk. */
    static final int MAX_HEAP_BYTES = 4 << 20;

    private static final UpdateBatch PLACEHOLDER = new UpdateBatch.Builder().build();

    /** @param fileBytes the size of the batch's updates in the file; 0 if they are on the heap */
    private record Entry(ImportBatch batch, int fileBytes) {}

    private final Disk disk;
    private final String fileName;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private @Nullable OutputFile file;
    private long byteCount;

    BatchSpool(Disk disk, long importId) {
        this.disk = disk;
        this.fileName = FILE_PREFIX + importId;
    }

    long getByteCount() {
        return byteCount;
    }

    void addBatch(ImportBatch batch) throws IOException {
        byte[] bytes = batch.updates().getBytes();
        byteCount += bytes.length;
        if (byteCount <= MAX_HEAP_BYTES) {
            entries.add(new Entry(batch, 0));
            return;
        }
        if (file == null) {
            file = disk.createFile(fileName);
        }
        file.write(ByteBuffer.wrap(bytes));
        entries.add(new Entry(batch.withUpdates(PLACEHOLDER), bytes.length));
    }

    /** Passes all batches to {@code sink} in order, which leaves the spool empty. */
    void drainBatches(ImportBatch.Sink sink) throws IOException {
        MemorySegment content = file == null ? MemorySegment.NULL : disk.mapFile(fileName);
        close();
        long offset = 0;
        for (Entry entry = entries.poll(); entry != null; entry = entries.poll()) {
            ImportBatch batch = entry.batch();
            if (entry.fileBytes() > 0) {
                byte[] bytes = content.asSlice(offset, entry.fileBytes()).toArray(ValueLayout.JAVA_BYTE);
                batch = batch.withUpdates(UpdateBatch.wrap(bytes));
                offset += bytes.length;
            }
            sink.acceptBatch(batch);
        }
        byteCount = 0;
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            file.close();
            file = null;
            disk.deleteFile(fileName);
        }
    }
}
