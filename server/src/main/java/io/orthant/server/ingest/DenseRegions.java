package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.runtime.InterruptibleFutures;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Finds the ID intervals in which batches concentrate their bytes, so that a few distant IDs do not widen them. */
public final class DenseRegions {
    /** About one range of dense IDs. */
    private static final int MIN_BUCKET_BITS = 20;

    /** Covers 8 billion dense IDs. Snowflake and hashed IDs fill more, and so widen the buckets. */
    private static final int MAX_BUCKET_COUNT = 1 << 13;

    /** A chunk's entry in a segment file. For sparse tags it outweighs the IDs, and ranges cut without it are too large. */
    private static final int BYTES_PER_CHUNK = Integer.BYTES;

    /** A bucket with less holds outliers. */
    private static final int MIN_BUCKET_BYTES = 256;

    /** A region with less does not need a range of its own. */
    private static final int MIN_REGION_BYTES = 256 << 10;

    /** Nearby buckets form one region; there is no gain in announcing each gap. */
    private static final long MAX_GAP_BUCKETS = 8;

    private static final class Region {
        private long firstId = Long.MAX_VALUE;
        private long lastId;
        private long byteCount;

        void include(long fromId, long throughId, long bytes) {
            firstId = Math.min(firstId, fromId);
            lastId = Math.max(lastId, throughId);
            byteCount += bytes;
        }
    }

    private final Map<Long, Region> buckets = new HashMap<>();

    /** The buckets that placement already knows of; more data there changes no bounds. */
    private final Set<Long> announcedKeys = new HashSet<>();

    private final DistinctTagCounter tagCounter = new DistinctTagCounter();
    private final boolean allowsNewUsers;
    private int bucketBits = MIN_BUCKET_BITS;
    private long unannouncedBytes;

    /** @param allowsNewUsers if false, the IDs of a batch do not show where data will be stored, so no region is announced */
    public DenseRegions(boolean allowsNewUsers) {
        this.allowsNewUsers = allowsNewUsers;
    }

    boolean hasUnannouncedData() {
        return unannouncedBytes >= MIN_REGION_BYTES;
    }

    public void addBatch(UpdateBatch batch) {
        if (!allowsNewUsers) {
            return;
        }
        long key = -1;
        Region bucket = null;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            if (update.getKind() == UpdateBatch.Kind.REMOVE) {
                continue;
            }
            tagCounter.addName(batch.getBytes(), update.getTagOffset(), update.getTagLength());
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                long baseId = ids.getBaseId();
                if (baseId >>> bucketBits != key) {
                    while (buckets.size() >= MAX_BUCKET_COUNT) {
                        widenBuckets();
                    }
                    key = baseId >>> bucketBits;
                    bucket = findBucket(key);
                }
                if (bucket != null) {
                    // A range stores sparse IDs as dense rows, so their chunks cost nothing.
                    int byteCount = (bucketBits == MIN_BUCKET_BITS ? BYTES_PER_CHUNK : 0)
                            + Math.min(ids.getCardinality(), IdSet.MAX_ARRAY_CARDINALITY) * Character.BYTES;
                    bucket.include(baseId, baseId + (IdSet.CHUNK_SIZE - 1), byteCount);
                    unannouncedBytes += byteCount;
                }
            }
        }
    }

    private void widenBuckets() {
        bucketBits++;
        List<Long> widerKeys = announcedKeys.stream().map(key -> key >>> 1).toList();
        announcedKeys.clear();
        announcedKeys.addAll(widerKeys);
        List<Region> narrowBuckets = List.copyOf(buckets.values());
        buckets.clear();
        for (Region narrow : narrowBuckets) {
            buckets.computeIfAbsent(narrow.firstId >>> bucketBits, _ -> new Region())
                    .include(narrow.firstId, narrow.lastId, narrow.byteCount);
        }
    }

    private @Nullable Region findBucket(long key) {
        Region bucket = buckets.get(key);
        if (bucket == null && !announcedKeys.contains(key)) {
            bucket = new Region();
            buckets.put(key, bucket);
        }
        return bucket;
    }

    /** Lets placement cut and spread the ranges of each region, waits for that, and forgets the batches. */
    public void announceRegions(ClusterAdmin admin) {
        List<Region> regions = new ArrayList<>();
        for (Region bucket : new TreeMap<>(buckets).values()) {
            if (bucket.byteCount < MIN_BUCKET_BYTES) {
                continue;
            }
            if (announcedKeys.size() < MAX_BUCKET_COUNT) {
                announcedKeys.add(bucket.firstId >>> bucketBits);
            }
            if (regions.isEmpty()
                    || (bucket.firstId - regions.getLast().lastId - 1) >>> bucketBits >= MAX_GAP_BUCKETS) {
                regions.add(bucket);
            } else {
                regions.getLast().include(bucket.firstId, bucket.lastId, bucket.byteCount);
            }
        }
        buckets.clear();
        unannouncedBytes = 0;
        for (Region region : regions) {
            if (region.byteCount >= MIN_REGION_BYTES) {
                InterruptibleFutures.awaitResult(admin.prepareImport(
                        new IdInterval(region.firstId, region.lastId), region.byteCount, tagCounter.estimateCount()));
            }
        }
    }
}
