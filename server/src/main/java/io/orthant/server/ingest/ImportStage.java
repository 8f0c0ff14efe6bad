package io.orthant.server.ingest;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.ClusterAdmin;
import io.orthant.server.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Holds batches back, for two reasons: an invalid import of up to 64 MiB must change nothing, and placement must learn
 * where dense data goes while the ranges there are still empty.
 */
final class ImportStage implements ImportBatch.Sink, Closeable {
    /** Measured on the body as sent, so before decompression. */
    static final long VALIDATED_BODY_BYTES = 64 << 20;

    /** After the validated part, data for new intervals is announced in steps of about one range; other data streams. */
    private static final long STEP_BYTES = 32 << 20;

    /** Gzip and run containers can expand a thousandfold; 2^32 dense IDs of one tag take half of this. */
    private static final long MAX_STAGED_BYTES = 1 << 30;

    /** The write-ahead log and compaction keep this much of the disk. */
    private static final long MIN_FREE_DISK_BYTES = 512 << 20;

    private final Disk disk;
    private final BatchSpool spool;
    private final DenseRegions regions = new DenseRegions();
    private final ClusterAdmin admin;
    private final LongSupplier bodyByteCount;
    private final ImportBatch.Sink sink;
    private boolean hasAdds;

    ImportStage(Disk disk, long importId, ClusterAdmin admin, LongSupplier bodyByteCount, ImportBatch.Sink sink) {
        this.disk = disk;
        this.spool = new BatchSpool(disk, importId);
        this.admin = admin;
        this.bodyByteCount = bodyByteCount;
        this.sink = sink;
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        try {
            if (spool.getByteCount() + batch.updates().getBytes().length > BatchSpool.MAX_HEAP_BYTES
                    && disk.getFreeBytes() < MIN_FREE_DISK_BYTES) {
                throw new IOException("less than " + MIN_FREE_DISK_BYTES + " bytes are free");
            }
            spool.addBatch(batch);
        } catch (IOException e) {
            throw createDiskError(e);
        }
        hasAdds |= batch.hasAdds() && batch.submittedCount() > 0;
        regions.addBatch(batch.updates());
        if (bodyByteCount.getAsLong() > VALIDATED_BODY_BYTES
                && (!regions.hasUnannouncedData() || spool.getByteCount() >= STEP_BYTES)) {
            releaseBatches();
        } else if (spool.getByteCount() > MAX_STAGED_BYTES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the first " + bodyByteCount.getAsLong() + " bytes of the import expand to more than "
                            + MAX_STAGED_BYTES + " bytes; split it, or send it without compression");
        }
    }

    /** Returns whether any batch so far adds a user. */
    boolean hasAdds() {
        return hasAdds;
    }

    void releaseBatches() {
        regions.announceRegions(admin);
        try {
            spool.drainBatches(sink);
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    @Override
    public void close() throws IOException {
        spool.close();
    }

    static OrthantException createDiskError(IOException cause) {
        return new OrthantException(
                ErrorCode.INTERNAL, "the node cannot stage the import on its disk: " + cause.getMessage(), cause);
    }
}
