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

    private final MemoryPool pool;

    public WriteBudget(MemoryPool pool) {
        this.pool = pool;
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

    /** Bulk requests leave half of the budget to small ones. A request above the limit is admitted once load is low. */
    public boolean tryReserve(long charge) {
        pool.addBytes(charge);
        long before = pool.getUsedBytes() - charge;
        long limitBytes = pool.getLimitBytes();
        boolean isBulk = charge > BULK_BYTES + REQUEST_OVERHEAD_BYTES;
        if (charge == 0 || before < limitBytes / 8 || before + charge <= (isBulk ? limitBytes / 2 : limitBytes)) {
            return true;
        }
        release(charge);
        return false;
    }

    public void release(long charge) {
        pool.addBytes(-charge);
    }

    public long getReservedBytes() {
        return pool.getUsedBytes();
    }
}
