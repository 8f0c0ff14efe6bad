package io.orthant.server.ingest;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.FairQuota;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryUse;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Limits the imports that run at once. Those whose body is still arriving never get the last of several permits, and
 * further bodies are received into files, so slow senders cannot block other imports. See journal/stalled-uploads.md.
 *
 * <p>A running import is <em>stalled</em> while it has waited for its sender or for a batch for {@link #STALL_NANOS}. If another import needs its permits, it
 * gives them up, and its memory moves to a pool of its own until it ends. If that pool is full, an import that has waited for a batch for
 * {@link #EVICTION_NANOS} fails instead, so an unavailable range never blocks the imports of others (I7).
 */
final class ImportAdmission {
    /** The peak heap use of one import: its reader, the start of its spool, and its batches in flight with their parts. */
    private static final long BYTES_PER_IMPORT = 32 << 20;

    /** The buffers of an upload that has no permit to run. */
    private static final long BYTES_PER_UPLOAD = 512 << 10;

    /** Longer than an election, and than a batch takes on a busy cluster. */
    private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long EVICTION_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** No event tells that an import has become stalled, or that another pool has released memory. */
    private static final long POLL_MILLIS = 100;

    private static final int BLOCK_BYTES = BodyFile.BLOCK_BYTES;

    /** The client sees no progress while the file is imported, which must take less than its timeout. */
    private static final long MAX_FILE_BYTES = 1 << 30;

    /** A body may take a reserved stream permit from this size on. An import holds back as much in any case. */
    private static final long LARGE_BODY_BYTES = ImportStage.VALIDATED_BODY_BYTES;

    /** Twice the free space below which a node refuses bulk writes. */
    private static final long MIN_FREE_DISK_BYTES = 2L << 30;

    /** One kind of permit. Only the first of its waiters holds the fair lock, and asks for one. */
    private record Permits(int maxCount, Set<Upload> holders, ReentrantLock waiterLock) {
        Permits(int maxCount) {
            this(maxCount, new LinkedHashSet<>(), new ReentrantLock(true));
        }

        int getFreeCount() {
            return maxCount - holders.size();
        }
    }

    private final String nodeId;
    private final Disk disk;
    private final EventLoop loop;
    private final FairQuota uploads;
    private final MemoryPool runningMemory;
    private final MemoryPool stalledMemory;
    private final Permits streamPermits;
    private final Permits runPermits;
    /** The stream permits for large bodies and for those that fit no file; at least 1. */
    private final int reservedPermitCount;

    ImportAdmission(Environment environment) {
        nodeId = environment.nodeId();
        disk = environment.disk();
        loop = environment.loop();
        uploads = new FairQuota(environment.getPool(MemoryUse.UPLOADS));
        runningMemory = environment.getPool(MemoryUse.IMPORTS);
        stalledMemory = environment.getPool(MemoryUse.STALLED_IMPORTS);
        runPermits = new Permits((int) Math.max(1, runningMemory.getMaxBytes() / BYTES_PER_IMPORT));
        streamPermits = new Permits(Math.max(1, runPermits.maxCount - 1));
        reservedPermitCount = Math.max(1, streamPermits.maxCount - runPermits.maxCount / 2);
    }

    /** Throws {@code overloaded} if the client has its share of the node's uploads open. */
    synchronized Upload createUpload(long uploadId, long clientId) {
        if (uploads.getTotalAmount() > 0 && !uploads.hasRoom(clientId, BYTES_PER_UPLOAD)) {
            throw createRefusal();
        }
        uploads.addAmount(clientId, BYTES_PER_UPLOAD);
        return new Upload(new BodyFile(disk, uploadId, MAX_FILE_BYTES, MIN_FREE_DISK_BYTES), clientId);
    }

    private synchronized void releaseUpload(Upload upload) {
        releasePermits(upload);
        stalledMemory.addBytes(-upload.stalledBytes);
        uploads.addAmount(upload.clientId, -BYTES_PER_UPLOAD);
    }

    private synchronized boolean tryAcquireStreamPermit(Upload upload, long receivedBytes) {
        return (receivedBytes >= LARGE_BODY_BYTES || streamPermits.getFreeCount() > reservedPermitCount)
                && !streamPermits.waiterLock.isLocked()
                && tryAcquirePermit(streamPermits, upload);
    }

    private void acquirePermit(Permits permits, Upload upload, Duration timeout) {
        long deadlineNanos = loop.getNanoTime() + timeout.toNanos();
        try {
            if (!permits.waiterLock.tryLock(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
                throw createRefusal();
            }
            try {
                awaitPermit(permits, upload, deadlineNanos);
            } finally {
                permits.waiterLock.unlock();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw createRefusal();
        }
    }

    private synchronized void awaitPermit(Permits permits, Upload upload, long deadlineNanos)
            throws InterruptedException {
        while (!tryAcquirePermit(permits, upload)) {
            if (!reclaimPermit(permits)) {
                if (loop.getNanoTime() - deadlineNanos >= 0) {
                    throw createRefusal();
                }
                wait(POLL_MILLIS);
            }
        }
    }

    private boolean tryAcquirePermit(Permits permits, Upload upload) {
        long byteCount = permits.equals(runPermits) ? BYTES_PER_IMPORT : 0;
        if (permits.getFreeCount() == 0
                || (byteCount > 0 && !permits.holders.isEmpty() && byteCount > runningMemory.getFreeBytes())) {
            return false;
        }
        runningMemory.addBytes(byteCount);
        return permits.holders.add(upload);
    }

    private void releasePermits(Upload upload) {
        streamPermits.holders.remove(upload);
        if (runPermits.holders.remove(upload)) {
            runningMemory.addBytes(-BYTES_PER_IMPORT);
        }
        notifyAll();
    }

    /** Takes the permits of one stalled holder, and returns false if there is none that can give them up. */
    private boolean reclaimPermit(Permits permits) {
        for (Upload holder : permits.holders) {
            Wait wait = holder.wait;
            long waitedNanos = wait == null ? 0 : loop.getNanoTime() - wait.startNanos;
            if (wait != null
                    && waitedNanos >= STALL_NANOS
                    && (tryMoveToStalledMemory(holder)
                            || (wait.batch != null
                                    && waitedNanos >= EVICTION_NANOS
                                    && wait.batch.completeExceptionally(createEviction())))) {
                releasePermits(holder);
                return true;
            }
        }
        return false;
    }

    private boolean tryMoveToStalledMemory(Upload upload) {
        // The limit must not count the import twice.
        runningMemory.addBytes(-BYTES_PER_IMPORT);
        boolean isMoved = stalledMemory.tryReserve(BYTES_PER_IMPORT);
        runningMemory.addBytes(BYTES_PER_IMPORT);
        upload.stalledBytes = isMoved ? BYTES_PER_IMPORT : 0;
        return isMoved;
    }

    private OrthantException createRefusal() {
        return new OrthantException(
                ErrorCode.OVERLOADED,
                "node " + nodeId + " is at its limit of concurrent imports; nothing was imported");
    }

    private OrthantException createEviction() {
        return new OrthantException(
                ErrorCode.TIMEOUT,
                "a range acknowledged no batch for " + TimeUnit.NANOSECONDS.toSeconds(EVICTION_NANOS) + " s, and node "
                        + nodeId + " needed the memory for other imports");
    }

    /** @param batch what the import's thread is blocked on; null if it reads the body */
    private record Wait(long startNanos, @Nullable CompletableFuture<?> batch) {}

    /** The permits and the temporary file of one import. */
    final class Upload implements Closeable {
        private final BodyFile file;
        private final long clientId;
        private volatile @Nullable Wait wait;
        private long stalledBytes;

        private Upload(BodyFile file, long clientId) {
            this.clientId = clientId;
            this.file = file;
        }

        /**
         * Receives {@code body} until the import may run, and returns a stream of the whole body.
         *
         * @throws OrthantException {@code overloaded} if the wait for a permit exceeds {@code timeout}
         */
        InputStream awaitAdmission(InputStream body, Duration timeout) throws IOException {
            long receivedBytes = 0;
            byte[] block = body.readNBytes(BLOCK_BYTES);
            while (block.length == BLOCK_BYTES && !tryAcquireStreamPermit(this, receivedBytes)) {
                if (!file.tryWriteBlock(block)) {
                    acquirePermit(streamPermits, this, timeout);
                    break;
                }
                receivedBytes += block.length;
                block = body.readNBytes(BLOCK_BYTES);
            }
            acquirePermit(runPermits, this, timeout);
            return new SequenceInputStream(Collections.enumeration(
                    List.of(file.openFile(), new ByteArrayInputStream(block), new ObservedBody(body))));
        }

        /** Like {@link CompletableFuture#join}, but it also fails if the import is evicted. {@code acknowledgement} then stays open. */
        long awaitBatch(CompletableFuture<Long> acknowledgement) {
            CompletableFuture<Long> batch = acknowledgement.copy();
            wait = new Wait(loop.getNanoTime(), batch);
            try {
                return batch.join();
            } finally {
                wait = null;
            }
        }

        @Override
        public void close() {
            releaseUpload(this);
            file.close();
        }

        private final class ObservedBody extends FilterInputStream {
            ObservedBody(InputStream body) {
                super(body);
            }

            @Override
            public int read() throws IOException {
                byte[] target = new byte[1];
                return readNBytes(target, 0, 1) == 0 ? -1 : Byte.toUnsignedInt(target[0]);
            }

            @Override
            public int read(byte[] target, int offset, int length) throws IOException {
                wait = new Wait(loop.getNanoTime(), null);
                try {
                    return in.read(target, offset, length);
                } finally {
                    wait = null;
                }
            }
        }
    }
}
