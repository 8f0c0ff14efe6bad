package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.evaluation.Plan;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.runtime.MemoryPool;
import io.orthant.server.runtime.MemoryPools;
import io.orthant.server.runtime.MemoryUse;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Compiled jobs: the most recent, and the counts that are repeated. In a large cluster a node gets the same job within milliseconds from
 * the aggregator of each slice in which it evaluates. It holds plans, never results. Any thread may call it.
 */
final class PlanCache {
    /** 60 ms of queries at 8,000 per second. */
    private static final int RECENT_JOB_COUNT = 512;

    /** Keeps the recent jobs within a few MB (I8). */
    private static final int MAX_RECENT_TEXT_LENGTH = 1_024;

    /** A repeated count without its plans and text. */
    private static final int ENTRY_BYTES = 400;

    private final AtomicReferenceArray<@Nullable CompiledJob> recentJobs = new AtomicReferenceArray<>(RECENT_JOB_COUNT);

    /** From the least to the most recently used. The lock of this object guards it and its size. */
    private final LinkedHashMap<Job, CompiledJob> repeatedJobs = new LinkedHashMap<>(16, 0.75f, true);

    private final MemoryPool repeatedMemory;
    private final MemoryPool frameMemory;

    PlanCache(MemoryPools memory) {
        repeatedMemory = memory.getPool(MemoryUse.REPEATED_PLANS);
        frameMemory = memory.getPool(MemoryUse.FRAME_PLANS);
    }

    /** Returns whether a frame may keep plans of {@code byteCount} until it calls {@link #releaseBytes}. */
    boolean tryReserveBytes(long byteCount) {
        return frameMemory.tryReserve(byteCount);
    }

    void releaseBytes(long byteCount) {
        frameMemory.addBytes(-byteCount);
    }

    CompiledJob compileJob(Job job) {
        if (job.getExpressions().size() != 1 || job.getExpressions().getFirst().length() > MAX_RECENT_TEXT_LENGTH) {
            return new CompiledJob(job);
        }
        int index = Math.floorMod(job.getExpressions().getFirst().hashCode(), RECENT_JOB_COUNT);
        CompiledJob entry = recentJobs.get(index);
        if (entry == null || !entry.job().equals(job)) {
            entry = new CompiledJob(job);
            recentJobs.set(index, entry);
        }
        return entry;
    }

    /** Like {@link #compileJob}, and keeps the result. The caller must {@link CompiledJob#releaseOperands release its operands} after use. */
    CompiledJob compileRepeatedJob(Job job) {
        Job key = job.withClientId(0);
        CompiledJob entry = findRepeatedJob(key);
        if (entry == null) {
            entry = new CompiledJob(key);
            addRepeatedJob(entry);
        }
        return entry;
    }

    private synchronized @Nullable CompiledJob findRepeatedJob(Job key) {
        return repeatedJobs.get(key);
    }

    private synchronized void addRepeatedJob(CompiledJob entry) {
        if (repeatedJobs.putIfAbsent(entry.job(), entry) == null) {
            repeatedMemory.addBytes(computeBytes(entry));
        }
        evictRepeatedJobs();
    }

    /** The limit falls when requests need the memory. */
    synchronized void evictRepeatedJobs() {
        while (repeatedMemory.isOverLimit()) {
            repeatedMemory.addBytes(-computeBytes(repeatedJobs.pollFirstEntry().getValue()));
        }
    }

    private static long computeBytes(CompiledJob entry) {
        return ENTRY_BYTES
                + entry.plans().stream().mapToLong(Plan::getHeapBytes).sum()
                + entry.job().getExpressions().stream()
                        .mapToLong(String::length)
                        .sum();
    }
}
