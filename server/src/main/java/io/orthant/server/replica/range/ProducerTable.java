package io.orthant.server.replica.range;

import io.netty.buffer.ByteBufUtil;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.server.replica.range.RangeImage.Producer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The last sequence of each producer that wrote to a range. It is part of the replicated state. Its buckets are immutable
 * arrays, so that the halves of a split and their images share them. One thread at a time may change it; any may read its
 * sizes and look up a producer.
 */
public final class ProducerTable {
    /** An hour above the documented 24. */
    private static final long RETENTION_MILLIS = TimeUnit.HOURS.toMillis(25);

    /** An hour above the documented 30 days. Kafka keeps a stopped consumer's offsets for 7 by default. */
    private static final long LONG_RETENTION_MILLIS = TimeUnit.HOURS.toMillis(30 * 24 + 1);

    /** The heap of a record, its string and its entry in {@link ProducerList}'s intern table, besides the characters. */
    private static final int ENTRY_OVERHEAD_BYTES = 144;

    /** The references to a record in a bucket, in an older bucket of the last image, and in that image's list. */
    private static final int REFERENCE_BYTES = 12;

    /** The length of the ID, a sequence and a clock, as variable-length integers. */
    private static final int ENCODED_OVERHEAD_BYTES = 10;

    private static final int RESERVED_PRODUCER_COUNT = Write.MAX_PRODUCER_COUNT / 10;

    /** A write copies one bucket, which takes about 2 KB in a full table. */
    private static final int BUCKET_COUNT = 256;

    private static final Comparator<Producer> ID_ORDER = Comparator.comparing(Producer::producerId);

    /** Each is sorted by {@link #ID_ORDER}. */
    private final AtomicReferenceArray<Producer[]> buckets;

    /** For each bucket, a clock value through which none of its records expires. */
    private final long[] bucketExpiryMillis = new long[BUCKET_COUNT];

    private final AtomicInteger producerCount = new AtomicInteger();
    private final AtomicLong encodedBytes = new AtomicLong();
    private final AtomicLong createdBytes = new AtomicLong();
    private long expiryMillis;
    private long clockMillis;

    /** Another table may hold the records through this clock value too. */
    private volatile long sharedClockMillis;

    public ProducerTable(List<Producer> producers, long clockMillis) {
        ProducerList list = ProducerList.copyOf(producers);
        buckets = new AtomicReferenceArray<>(Objects.requireNonNullElseGet(list.findBuckets(), () -> toBuckets(list)));
        producerCount.set(list.size());
        encodedBytes.set(list.getEncodedBytes());
        this.clockMillis = clockMillis;
        sharedClockMillis = clockMillis;
    }

    private static Producer[][] toBuckets(List<Producer> producers) {
        Map<Integer, List<Producer>> groups =
                producers.stream().collect(Collectors.groupingBy(producer -> toBucketIndex(producer.producerId())));
        Producer[][] buckets = new Producer[BUCKET_COUNT][0];
        groups.forEach((index, group) ->
                buckets[index] = group.stream().sorted(ID_ORDER).toArray(Producer[]::new));
        return buckets;
    }

    private static int toBucketIndex(String producerId) {
        return Math.floorMod((producerId.hashCode() * 0x9E3779B9) >> Short.SIZE, BUCKET_COUNT);
    }

    static long estimateEncodedBytes(Producer producer) {
        return ENCODED_OVERHEAD_BYTES + (long) ByteBufUtil.utf8Bytes(producer.producerId()) + getCountBytes(producer);
    }

    private static int getCountBytes(Producer producer) {
        return producer.count() == null ? 0 : StoredCount.BYTES;
    }

    private static long estimateHeapBytes(long producerCount, long encodedBytes) {
        return producerCount * (ENTRY_OVERHEAD_BYTES - ENCODED_OVERHEAD_BYTES) + encodedBytes;
    }

    /** Returns an estimate of the heap of the records in {@code tables}, in which equal records count once. */
    public static long countDistinctBytes(List<ProducerTable> tables) {
        long byteCount = 0;
        for (int index = 0; index < BUCKET_COUNT; index++) {
            Set<Producer[]> visitedBuckets = Collections.newSetFromMap(new IdentityHashMap<>());
            Set<Producer> visitedProducers = new HashSet<>();
            for (ProducerTable table : tables) {
                Producer[] bucket = table.buckets.get(index);
                if (visitedBuckets.add(bucket)) {
                    for (Producer producer : bucket) {
                        if (visitedProducers.add(producer)) {
                            byteCount += estimateHeapBytes(1, estimateEncodedBytes(producer));
                        }
                    }
                }
            }
        }
        return byteCount;
    }

    /**
     * Returns the table size from which {@code write} is refused if its producer is new. One reserve is for saves, drops
     * and deletions, and a second one for the nodes' own producers, so that no client can block those.
     */
    public static int getMaxProducerCount(Write write) {
        if (write.producerId().startsWith(Write.NODE_PRODUCER_PREFIX)) {
            return Write.MAX_PRODUCER_COUNT + 2 * RESERVED_PRODUCER_COUNT;
        }
        return Write.MAX_PRODUCER_COUNT + (isPlainUpdate(write.operation()) ? 0 : RESERVED_PRODUCER_COUNT);
    }

    private static boolean isPlainUpdate(Operation operation) {
        if (!(operation instanceof Operation.Update(byte[] batch))) {
            return false;
        }
        UpdateBatch.Cursor cursor = UpdateBatch.wrap(batch).openCursor();
        return !cursor.next()
                || switch (cursor.getKind()) {
                    case DROP, DELETE_USERS, SUPPRESS_USERS, UNSUPPRESS_USERS -> false;
                    default -> true;
                };
    }

    public List<Producer> getProducers() {
        Producer[][] copy = new Producer[BUCKET_COUNT][];
        Arrays.setAll(copy, buckets::get);
        return new ProducerList(copy, producerCount.get(), encodedBytes.get());
    }

    /** Returns an estimate of the heap of the records, as if no other table shared them. */
    public long getByteCount() {
        return estimateHeapBytes(producerCount.get(), encodedBytes.get());
    }

    /** Returns the heap that the table takes besides its records. */
    public long getReferenceBytes() {
        return (long) producerCount.get() * REFERENCE_BYTES;
    }

    public long getEncodedBytes() {
        return encodedBytes.get();
    }

    /** Returns the heap of the records that were created since the last call and replaced none, or a shared one. */
    public long takeCreatedBytes() {
        return createdBytes.getAndSet(0);
    }

    /** Notes that a split has copied the table. */
    public void markShared() {
        sharedClockMillis = clockMillis;
    }

    public boolean hasProducer(String producerId) {
        return findProducer(producerId) != null;
    }

    /** Returns whether the producer has a record that no other table holds, so that its next write takes no memory. */
    public boolean hasUnsharedRecord(String producerId) {
        Producer producer = findProducer(producerId);
        return producer != null && producer.clockMillis() > sharedClockMillis;
    }

    public long getClockMillis() {
        return clockMillis;
    }

    public void advanceClock(long elapsedMillis) {
        clockMillis += elapsedMillis;
        if (clockMillis <= expiryMillis) {
            return;
        }
        expiryMillis = Long.MAX_VALUE;
        for (int index = 0; index < BUCKET_COUNT; index++) {
            if (clockMillis > bucketExpiryMillis[index]) {
                removeExpired(index);
            }
            expiryMillis = Math.min(expiryMillis, bucketExpiryMillis[index]);
        }
    }

    private void removeExpired(int bucketIndex) {
        Producer[] bucket = buckets.get(bucketIndex);
        List<Producer> retained = new ArrayList<>(bucket.length);
        bucketExpiryMillis[bucketIndex] = Long.MAX_VALUE;
        for (Producer producer : bucket) {
            long producerExpiryMillis = getExpiryMillis(producer);
            if (clockMillis > producerExpiryMillis) {
                producerCount.decrementAndGet();
                encodedBytes.addAndGet(-estimateEncodedBytes(producer));
            } else {
                retained.add(producer);
                bucketExpiryMillis[bucketIndex] = Math.min(bucketExpiryMillis[bucketIndex], producerExpiryMillis);
            }
        }
        if (retained.size() < bucket.length) {
            buckets.set(bucketIndex, retained.toArray(Producer[]::new));
        }
    }

    /** Returns the last clock value at which the table holds {@code producer}. */
    private static long getExpiryMillis(Producer producer) {
        boolean isLongLived = producer.producerId().endsWith(Write.LONG_LIVED_PRODUCER_SUFFIX);
        return producer.clockMillis() + (isLongLived ? LONG_RETENTION_MILLIS : RETENTION_MILLIS);
    }

    /** Returns a negative number for a stale sequence, 0 for a repeated one and a positive number for a new one. */
    public int compareSequence(String producerId, long sequence) {
        Producer producer = findProducer(producerId);
        return producer == null ? 1 : Long.compare(sequence, producer.sequence());
    }

    /** Returns -1 for an unknown producer. */
    public long getLastSequence(String producerId) {
        Producer producer = findProducer(producerId);
        return producer == null ? -1 : producer.sequence();
    }

    /** Returns whether the producer's last sequence is {@code sequence}, and was recorded before {@code endClockMillis}. */
    public boolean hasSequenceBefore(String producerId, long sequence, long endClockMillis) {
        Producer producer = findProducer(producerId);
        return producer != null && producer.sequence() == sequence && producer.clockMillis() < endClockMillis;
    }

    /** Returns false, and records nothing, if the producer is new and the table has {@code maxProducerCount} entries. */
    public boolean recordSequence(String producerId, long sequence, int maxProducerCount) {
        if (producerCount.get() >= maxProducerCount && !hasProducer(producerId)) {
            return false;
        }
        putProducer(new Producer(producerId, sequence, clockMillis));
        return true;
    }

    /** Stores the count of {@code write}, whose sequence is the last that was recorded for its producer. */
    public void recordCount(Write write, long count) {
        putProducer(new Producer(write.producerId(), write.sequence(), clockMillis, StoredCount.of(write, count)));
    }

    /** Returns the count for a duplicate of its producer's last write. */
    public long getCount(Write duplicate) {
        StoredCount count =
                Objects.requireNonNull(findProducer(duplicate.producerId())).count();
        return count == null ? 0 : count.getCount(duplicate);
    }

    private @Nullable Producer findProducer(String producerId) {
        Producer[] bucket = buckets.get(toBucketIndex(producerId));
        int position = Arrays.binarySearch(bucket, new Producer(producerId, 0, 0), ID_ORDER);
        return position < 0 ? null : bucket[position];
    }

    /** Returns the record that follows {@code previous}. That of a duplicate keeps the count. */
    private Producer replaceRecord(Producer previous, Producer next) {
        if (previous.count() != null && previous.sequence() == next.sequence()) {
            return new Producer(next.producerId(), next.sequence(), next.clockMillis(), previous.count());
        }
        if (getCountBytes(next) != getCountBytes(previous)) {
            encodedBytes.addAndGet((long) getCountBytes(next) - getCountBytes(previous));
        }
        return next;
    }

    private void putProducer(Producer producer) {
        int bucketIndex = toBucketIndex(producer.producerId());
        Producer[] bucket = buckets.get(bucketIndex);
        int position = Arrays.binarySearch(bucket, producer, ID_ORDER);
        if (position < 0 || bucket[position].clockMillis() <= sharedClockMillis) {
            createdBytes.addAndGet(estimateHeapBytes(1, estimateEncodedBytes(producer)));
        }
        boolean isNew = position < 0;
        Producer[] changed = Arrays.copyOf(bucket, bucket.length + (isNew ? 1 : 0));
        if (isNew) {
            position = ~position;
            System.arraycopy(bucket, position, changed, position + 1, bucket.length - position);
            producerCount.incrementAndGet();
            encodedBytes.addAndGet(estimateEncodedBytes(producer));
        }
        changed[position] = isNew ? producer : replaceRecord(bucket[position], producer);
        buckets.set(bucketIndex, changed);
        bucketExpiryMillis[bucketIndex] = Math.min(bucketExpiryMillis[bucketIndex], getExpiryMillis(producer));
        expiryMillis = Math.min(expiryMillis, bucketExpiryMillis[bucketIndex]);
    }
}
