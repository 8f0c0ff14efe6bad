package io.orthant.server.ingest;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.ingest.batch.ImportBatch;
import io.orthant.server.ingest.batch.ImportOptions;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.runtime.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.function.LongSupplier;

/**
 * Holds batches back, for two reasons: an invalid import of up to 64 MiB must change nothing, and placement must learn
 * where dense data goes while the ranges there are still empty. A replace that has removals is held back to its end.
 */
final class ImportStage implements ImportBatch.Sink, Closeable {
    /** Measured on the body as sent, so before decompression. */
    static final long VALIDATED_BODY_BYTES = 64 << 20;

    /** After the validated part, data for new intervals is announced in steps of about one range; other data streams. */
    private static final long STEP_BYTES = 32 << 20;

    /** Gzip and run containers can expand a thousandfold; 2^32 dense IDs of one tag take half of this. */
    private static final long MAX_STAGED_BYTES = 1 << 30;

    /** The write-ahead log and compaction keep this much of the disk. */
    static final long MIN_FREE_DISK_BYTES = 512 << 20;

    static final String REMOVAL_REMEDY = "; list only the final members, or import the rows without a replace";

    private final BatchSpool spool;
    private final DenseRegions regions;
    private final ClusterAdmin admin;
    private final LongSupplier bodyByteCount;
    private final ImportBatch.Sink sink;
    private final boolean replaces;
    private boolean hasAdds;
    private boolean hasReleased;
    private boolean resolvesRemovals;

    ImportStage(
            Disk disk,
            long importId,
            ClusterAdmin admin,
            LongSupplier bodyByteCount,
            ImportOptions options,
            ImportBatch.Sink sink) {
        this.replaces = options.replaces();
        this.regions = new DenseRegions(options.scope().allowsNewUsers());
        this.spool = new BatchSpool(disk, importId);
        this.admin = admin;
        this.bodyByteCount = bodyByteCount;
        this.sink = sink;
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        resolvesRemovals |= replaces && RemovalResolver.hasRemovals(batch);
        if (resolvesRemovals && hasReleased) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the first op=remove row of a replace must be within the first " + VALIDATED_BODY_BYTES
                            + " bytes, but is near " + batch.endPosition() + REMOVAL_REMEDY);
        }
        spool.acceptBatch(batch);
        hasAdds |= batch.hasAdds() && batch.submittedCount() > 0;
        regions.addBatch(batch.updates());
        if (resolvesRemovals) {
            if (spool.getByteCount() > MAX_STAGED_BYTES) {
                throw new OrthantException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "a replace with op=remove rows expands to more than " + MAX_STAGED_BYTES + " bytes"
                                + REMOVAL_REMEDY);
            }
        } else if (bodyByteCount.getAsLong() > VALIDATED_BODY_BYTES
                && (!regions.hasUnannouncedData() || spool.getByteCount() >= STEP_BYTES)) {
            releaseBatches();
        } else if (spool.getByteCount() > MAX_STAGED_BYTES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the first " + bodyByteCount.getAsLong() + " bytes of the import expand to more than "
                            + MAX_STAGED_BYTES + " bytes; split it, or send it without compression");
        }
    }

    /** Returns whether any batch so far adds a user. Once they are released, the additions that a replace removes again do not count. */
    boolean hasAdds() {
        return hasAdds;
    }

    void releaseBatches() {
        regions.announceRegions(admin);
        hasReleased = true;
        try {
            if (resolvesRemovals) {
                RemovalResolver resolver = new RemovalResolver(sink);
                spool.drainBatches(resolver, true);
                hasAdds = resolver.hasMembers();
            } else {
                spool.drainBatches(sink, false);
            }
        } catch (IOException e) {
            throw createDiskError(e);
        }
    }

    @Override
    public void close() {
        spool.close();
    }

    /** Another node may have the space, so the client should repeat the import. */
    static OrthantException createSpaceError() {
        return new OrthantException(
                ErrorCode.OVERLOADED,
                "the node cannot stage the import, since less than " + MIN_FREE_DISK_BYTES
                        + " bytes of its disk are free");
    }

    static OrthantException createDiskError(IOException cause) {
        return new OrthantException(
                ErrorCode.INTERNAL, "the node cannot stage the import on its disk: " + cause.getMessage(), cause);
    }
}
