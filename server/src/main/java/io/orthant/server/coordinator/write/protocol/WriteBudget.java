package io.orthant.server.coordinator.write.protocol;

import io.orthant.server.replica.range.Operation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.runtime.MemoryPool;

/** Bounds the memory of the requests that a node coordinates. Any thread may call it. */
public final class WriteBudget {
    /** Operations above this size travel on the bulk lane and are never relayed; 5,000 pairs take about 100 KiB. */
    public static final int BULK_BYTES = 256 << 10;

    /** Stands for the parts and attempts of a request, and so also bounds the number of requests. */
    private static final int REQUEST_OVERHEAD_BYTES = 16 << 10;

    /** A relay gets a request as one part per range. */
    private static final int PART_OVERHEAD_BYTES = 1 << 10;

    private final MemoryPool smallPool;
    private final MemoryPool bulkPool;

    public WriteBudget(MemoryPool smallPool, MemoryPool bulkPool) {
        this.smallPool = smallPool;
        this.bulkPool = bulkPool;
    }

    public static int getByteCount(Operation operation) {
        return operation.estimateEncodedBytes();
    }

    /** Returns what {@code operation} counts against the budget. */
    public static long computeCharge(Operation operation) {
        return isFreeOfCharge(operation) ? 0 : (long) getByteCount(operation) + REQUEST_OVERHEAD_BYTES;
    }

    public static long computeRelayCharge(Operation operation) {
        return Math.max(0, computeCharge(operation) - REQUEST_OVERHEAD_BYTES + PART_OVERHEAD_BYTES);
    }

    /** An overload must not keep an admitted operation on whole tags from ending. These steps are small and few. */
    private static boolean isFreeOfCharge(Operation operation) {
        return operation instanceof Operation.ChangeTags(TagStep step)
                && !(step instanceof TagStep.Begin
                        || step instanceof TagStep.Stage
                        || step instanceof TagStep.StageMembers);
    }

    /** A request above the limit is admitted once load is low. */
    public boolean tryReserve(long charge) {
        MemoryPool pool = selectPool(charge);
        pool.addBytes(charge);
        if (charge == 0 || isLoadLow(pool, pool.getUsedBytes() - charge) || !pool.isOverLimit()) {
            return true;
        }
        release(charge);
        return false;
    }

    /** Returns whether the small requests are so few that another is admitted whatever its size. */
    public boolean isLoadLow() {
        return isLoadLow(smallPool, smallPool.getUsedBytes());
    }

    private static boolean isLoadLow(MemoryPool pool, long usedBytes) {
        return usedBytes <= pool.getMaxBytes() / 8;
    }

    /** Reserves {@code charge} regardless of the limit. */
    public void reserve(long charge) {
        selectPool(charge).addBytes(charge);
    }

    public void release(long charge) {
        selectPool(charge).addBytes(-charge);
    }

    public long getReservedBytes() {
        return smallPool.getUsedBytes() + bulkPool.getUsedBytes();
    }

    private MemoryPool selectPool(long charge) {
        return charge > BULK_BYTES + REQUEST_OVERHEAD_BYTES ? bulkPool : smallPool;
    }
}
