package io.orthant.server.runtime;

import java.lang.foreign.MemorySegment;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tracks the mappings of deleted files. Only a garbage collection unmaps them and frees their disk space, and a small,
 * quiet heap may not be collected for hours. Any thread may call it.
 */
final class MappingTracker {
    /** Small against a node's disk, and large enough that compaction causes a collection only every few seconds. */
    private static final long MAX_DELETED_BYTES = 1L << 30;

    /** Far below Linux's default limit of 65,530 mappings per process. */
    private static final int MAX_DELETED_COUNT = 4096;

    /** Bounds how long the data of deleted users stays allocated on disk after compaction. */
    private static final long MAX_DELETED_NANOS = TimeUnit.MINUTES.toNanos(5);

    private record Mapping(WeakReference<MemorySegment.Scope> scope, long byteCount) {
        boolean isUnmapped() {
            return scope.refersTo(null);
        }
    }

    private final Map<String, List<Mapping>> mappingsByName = new HashMap<>();
    private final List<Mapping> deletedMappings = new ArrayList<>();
    private long lastCollectionTime = System.nanoTime();

    synchronized void addMapping(String name, MemorySegment segment) {
        List<Mapping> mappings = mappingsByName.computeIfAbsent(name, _ -> new ArrayList<>());
        mappings.removeIf(Mapping::isUnmapped);
        mappings.add(new Mapping(new WeakReference<>(segment.scope()), segment.byteSize()));
    }

    synchronized void recordDeletion(String name) {
        List<Mapping> mappings = mappingsByName.remove(name);
        if (mappings != null) {
            deletedMappings.addAll(mappings);
        }
    }

    synchronized void recordRename(String name, String newName) {
        recordDeletion(newName);
        List<Mapping> mappings = mappingsByName.remove(name);
        if (mappings != null) {
            mappingsByName.put(newName, mappings);
        }
    }

    synchronized long getDeletedBytes() {
        deletedMappings.removeIf(Mapping::isUnmapped);
        return deletedMappings.stream().mapToLong(Mapping::byteCount).sum();
    }

    /** Returns whether the caller should request a garbage collection now. */
    synchronized boolean claimCollection(long freeDiskBytes) {
        long deletedBytes = getDeletedBytes();
        long now = System.nanoTime();
        boolean isDue = deletedBytes > Math.min(MAX_DELETED_BYTES, freeDiskBytes / 4)
                || deletedMappings.size() > MAX_DELETED_COUNT
                || (deletedBytes > 0 && now - lastCollectionTime > MAX_DELETED_NANOS);
        if (isDue) {
            lastCollectionTime = now;
        }
        return isDue;
    }
}
