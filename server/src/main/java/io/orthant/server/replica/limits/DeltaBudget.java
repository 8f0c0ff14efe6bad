package io.orthant.server.replica.limits;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the unsaved edits on the heap of a node by delaying the application of committed entries until a checkpoint releases memory
 * (I8). Admission cannot do that, since it sees only the size of an entry (journal/memory-budget.md).
 */
public final class DeltaBudget {
    /** An ID of a dense chunk takes 2 bytes of an entry or less, and 8 as an unsaved edit. */
    private static final int MAX_EXPANSION_FACTOR = 4;

    private final long workerLimitBytes;
    private final Set<Runnable> waiters = new LinkedHashSet<>();
    private long chargedBytes;
    private boolean isApplyingOversizedEntries;

    /** @param workerLimitBytes must be above the threshold of checkpoints, or none would release memory */
    DeltaBudget(long workerLimitBytes) {
        this.workerLimitBytes = workerLimitBytes;
    }

    /** Returns the charge for entries of {@code entryBytes} while a worker applies them. */
    public long estimateGrowth(long entryBytes) {
        return Math.min(entryBytes * MAX_EXPANSION_FACTOR, getMaxEstimate());
    }

    /** Returns the charge for an entry whose size says nothing about its effect, so that at most two run at a time. */
    public long getMaxEstimate() {
        return workerLimitBytes / 2;
    }

    /**
     * Returns whether entries may be applied now; if not, {@code retry} runs once the charge has dropped. The small entries
     * that the event loop applies have a higher limit, which no estimate of a worker can reach.
     */
    public boolean admitsEntries(boolean isOnWorker, Runnable retry) {
        boolean isAdmitted = chargedBytes < workerLimitBytes + (isOnWorker ? 0 : getMaxEstimate());
        if (!isAdmitted) {
            waiters.add(retry);
        }
        return isAdmitted;
    }

    /**
     * Returns whether {@link #estimateGrowth} is capped for {@code entryBytes}. A worker needs about four times that size to decode
     * the entries and map their IDs, which the charge then does not cover.
     */
    public boolean isOversized(long entryBytes) {
        return entryBytes * MAX_EXPANSION_FACTOR > getMaxEstimate();
    }

    /** Admits one run of oversized entries at a time. If it returns false, {@code retry} runs after that run. */
    public boolean tryStartOversizedRun(Runnable retry) {
        if (isApplyingOversizedEntries) {
            waiters.add(retry);
            return false;
        }
        isApplyingOversizedEntries = true;
        return true;
    }

    public void finishOversizedRun() {
        isApplyingOversizedEntries = false;
        resumeWaiters();
    }

    public void changeCharge(long differenceBytes) {
        chargedBytes += differenceBytes;
        if (differenceBytes < 0) {
            resumeWaiters();
        }
    }

    private void resumeWaiters() {
        if (!waiters.isEmpty()) {
            List<Runnable> retries = List.copyOf(waiters);
            waiters.clear();
            retries.forEach(Runnable::run);
        }
    }
}
