package io.orthant.server.ingest;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.placement.ClusterAdmin;
import io.orthant.server.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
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
    private final LongSupplier spoolIds;
    private final DenseRegions regions = new DenseRegions();
    private final ClusterAdmin admin;
    private final LongSupplier bodyByteCount;
    private final ImportBatch.Sink sink;

    private BatchSpool spool;

    /** The release of the previous spool, on its own thread so that parsing goes on. Only it calls the sink. */
    private CompletableFuture<Void> release = CompletableFuture.completedFuture(null);

    ImportStage(
            Disk disk, LongSupplier spoolIds, ClusterAdmin admin, LongSupplier bodyByteCount, ImportBatch.Sink sink) {
        this.disk = disk;
        this.spoolIds = spoolIds;
        this.spool = new BatchSpool(disk, spoolIds.getAsLong());
        this.admin = admin;
        this.bodyByteCount = bodyByteCount;
        this.sink = sink;
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        try {
            if (spool.getByteCount() > ImportBatch.TARGET_BYTES && disk.getFreeBytes() < MIN_FREE_DISK_BYTES) {
                throw new IOException("less than " + MIN_FREE_DISK_BYTES + " bytes are free");
            }
            spool.addBatch(batch);
        } catch (IOException e) {
            throw createDiskError(e);
        }
        regions.addBatch(batch.updates());
        boolean isDue = spool.getByteCount() >= STEP_BYTES || (release.isDone() && !regions.hasUnannouncedData());
        if (isDue && bodyByteCount.getAsLong() > VALIDATED_BODY_BYTES) {
            startRelease();
        } else if (spool.getByteCount() > MAX_STAGED_BYTES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the first " + bodyByteCount.getAsLong() + " bytes of the import expand to more than "
                            + MAX_STAGED_BYTES + " bytes; split it, or send it without compression");
        }
    }

    /** Passes all remaining batches to the sink, once the input has ended and is valid. */
    void releaseBatches() {
        awaitRelease();
        regions.announceRegions(admin);
        drainSpool(spool);
    }

    @Override
    public void close() throws IOException {
        // The caller is already reporting a failure if this release has not been awaited.
        release.exceptionally(_ -> null).join();
        spool.close();
    }

    private void startRelease() {
        awaitRelease();
        regions.announceRegions(admin);
        BatchSpool full = spool;
        spool = new BatchSpool(disk, spoolIds.getAsLong());
        release = CompletableFuture.runAsync(() -> drainSpool(full), Thread::startVirtualThread);
    }

    private void awaitRelease() {
        try {
            release.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }

    private void drainSpool(BatchSpool full) {
        try (full) {
            full.drainBatches(sink);
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    private static OrthantException createDiskError(IOException cause) {
        return new OrthantException(
                ErrorCode.INTERNAL, "the node cannot stage the import on its disk: " + cause.getMessage(), cause);
    }
}
