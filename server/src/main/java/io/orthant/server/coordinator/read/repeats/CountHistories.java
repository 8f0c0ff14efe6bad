package io.orthant.server.coordinator.read.repeats;

import io.orthant.server.runtime.MemoryPool;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** The histories of the expressions that were counted last, within their memory pool. Any thread may call it. */
final class CountHistories {
    /** A history without its counts, its key and its map entry. */
    private static final int ENTRY_BYTES = 160;

    /** The edits are kept for less, so an older count would help only on a range without updates. */
    private static final long MAX_IDLE_NANOS = TimeUnit.SECONDS.toNanos(60);

    /** A hedge or a retry of an expression's first count arrives sooner, also in an overload. */
    private static final long MIN_REPEAT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MemoryPool memory;

    /** From the least to the most recently used. */
    private final LinkedHashMap<CountKey, CountHistory> histories = new LinkedHashMap<>(16, 0.75f, true);

    private final Map<Long, Integer> replicaIndexesByRangeId = new HashMap<>();

    CountHistories(MemoryPool memory) {
        this.memory = memory;
    }

    /** Returns the history of {@code key}, which is empty if it is new. */
    synchronized CountHistory getHistory(CountKey key, long now) {
        CountHistory history = histories.get(key);
        if (history == null) {
            history = new CountHistory(key, replicaIndexesByRangeId.size(), now);
            histories.put(key, history);
            removeOldest(now);
        } else if (!history.isRepeated && now - history.createdNanos >= MIN_REPEAT_NANOS) {
            history.isRepeated = true;
        }
        history.lastUseNanos = now;
        return history;
    }

    /** Returns the index of a range's count in every history. */
    synchronized int getReplicaIndex(long rangeId) {
        return replicaIndexesByRangeId.computeIfAbsent(rangeId, _ -> replicaIndexesByRangeId.size());
    }

    /** Removes idle histories, and all if most of their counts are of ranges that have left the node. */
    synchronized void removeObsolete(int replicaCount, long now) {
        if (replicaIndexesByRangeId.size() > 2 * replicaCount) {
            replicaIndexesByRangeId.clear();
            histories.clear();
        }
        removeOldest(now);
    }

    /** Returns an upper bound. */
    synchronized long getByteCount() {
        long countBytes = (long) Long.BYTES * CountHistory.WORDS_PER_REPLICA * replicaIndexesByRangeId.size();
        return histories.size() * (ENTRY_BYTES + countBytes);
    }

    private void removeOldest(long now) {
        long limitBytes = memory.getLimitBytes();
        while (!histories.isEmpty()
                && (getByteCount() > limitBytes
                        || now - histories.firstEntry().getValue().lastUseNanos > MAX_IDLE_NANOS)) {
            histories.pollFirstEntry();
        }
        memory.setUsedBytes(getByteCount());
    }
}
