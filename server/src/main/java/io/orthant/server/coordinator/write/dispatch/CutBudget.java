package io.orthant.server.coordinator.write.dispatch;

import io.orthant.server.runtime.MemoryPool;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the pieces that batches are cut into. Each piece repeats the tag names, so together they can be many times
 * as large as their batch. Any thread may call it.
 */
final class CutBudget {

    /** The first {@code pieceCount} pieces may be cut. The caller releases {@code byteCount}. */
    record Reservation(int pieceCount, long byteCount) {}

    private final MemoryPool pool;

    CutBudget(MemoryPool pool) {
        this.pool = pool;
    }

    /** Always grants a little more than {@code batchBytes}, which {@code WriteBudget} has charged, and so at least one piece. */
    synchronized Reservation reservePieces(long[] pieceBytes, int batchBytes) {
        long allowedBytes = Math.max(batchBytes + batchBytes / 4L, pool.getFreeBytes());
        int pieceCount = 1;
        long byteCount = pieceBytes[0];
        while (pieceCount < pieceBytes.length && byteCount + pieceBytes[pieceCount] <= allowedBytes) {
            byteCount += pieceBytes[pieceCount++];
        }
        pool.addBytes(byteCount);
        return new Reservation(pieceCount, byteCount);
    }

    /** Reserves for the worst case, in which each piece is as large as the batch. That saves measuring them. Returns null if it does not fit. */
    synchronized @Nullable Reservation tryReserveCopies(int pieceCount, int batchBytes) {
        long byteCount = (long) pieceCount * batchBytes;
        return pool.tryReserve(byteCount) ? new Reservation(pieceCount, byteCount) : null;
    }

    void chargeBytes(long byteCount) {
        pool.addBytes(byteCount);
    }

    void releaseBytes(long byteCount) {
        pool.addBytes(-byteCount);
    }
}
