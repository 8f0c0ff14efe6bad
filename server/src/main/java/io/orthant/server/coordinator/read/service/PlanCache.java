package io.orthant.server.coordinator.read.service;

import io.orthant.server.coordinator.read.protocol.Job;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The most recently compiled jobs. In a large cluster a node gets the same job within milliseconds from the aggregator of
 * each slice in which it evaluates. It holds plans, never results. Any thread may call it.
 */
final class PlanCache {
    /** 60 ms of queries at 8,000 per second. */
    private static final int ENTRY_COUNT = 512;

    /** Keeps the cache within a few MB (I8). */
    private static final int MAX_TEXT_LENGTH = 1_024;

    private final AtomicReferenceArray<@Nullable CompiledJob> entries = new AtomicReferenceArray<>(ENTRY_COUNT);

    /** What unfinished frames may keep beside the entries, however long their ranges wait. */
    private static final int HEAP_DIVISOR = 16;

    private final AtomicLong freeBytes;

    PlanCache(long heapBytes) {
        freeBytes = new AtomicLong(heapBytes / HEAP_DIVISOR);
    }

    /** Returns whether a frame may keep plans of {@code byteCount} until it calls {@link #releaseBytes}. */
    boolean tryReserveBytes(long byteCount) {
        return freeBytes.getAndUpdate(free -> free >= byteCount ? free - byteCount : free) >= byteCount;
    }

    void releaseBytes(long byteCount) {
        freeBytes.addAndGet(byteCount);
    }

    CompiledJob compileJob(Job job) {
        if (job.getExpressions().size() != 1 || job.getExpressions().getFirst().length() > MAX_TEXT_LENGTH) {
            return CompiledJob.compile(job);
        }
        int index = Math.floorMod(job.getExpressions().getFirst().hashCode(), ENTRY_COUNT);
        CompiledJob entry = entries.get(index);
        if (entry == null || !entry.job().equals(job)) {
            entry = CompiledJob.compile(job);
            entries.set(index, entry);
        }
        return entry;
    }
}
