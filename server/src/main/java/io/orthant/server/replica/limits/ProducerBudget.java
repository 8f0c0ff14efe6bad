package io.orthant.server.replica.limits;

import io.orthant.server.replica.range.ProducerList;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.Write;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.MemoryPool;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the producer tables and stream positions of a node's replicas, on the heap and in the log (I8). A record that splits have copied takes the
 * heap once, and the log once per range. The limits are in percent of the usage at which new producers are refused.
 */
public final class ProducerBudget {
    private static final Logger LOGGER = LoggerFactory.getLogger(ProducerBudget.class);

    public static final int NEW_PRODUCER_PERCENT = 100;

    private static final int SPLIT_PERCENT = 120;

    /** For the first write after a split or a start of a producer whose record other ranges may share. */
    public static final int COPY_PERCENT = 130;

    /** For saves, drops and deletions of new producers. */
    private static final int RESERVE_PERCENT = 140;

    /** For a new replica. It is above the limits of clients, so that a node can rebuild all that it has held. */
    private static final int SNAPSHOT_PERCENT = 160;

    private static final int NODE_PRODUCER_PERCENT = 200;

    /** A start writes all tables in one batch of the log, which is limited to 2 GiB. */
    private static final long MAX_ENCODED_BYTES = 768 << 20;

    /** A table of about 1,000 producers. Those of the nodes alone must not keep a range from splitting or moving. */
    private static final long SMALL_TABLE_ENCODED_BYTES = 48 << 10;

    private final MemoryPool pool;
    private final long heapLimitBytes;
    private final long encodedLimitBytes;
    private final BackgroundMeasurement measurement = new BackgroundMeasurement();

    /** The heap of the distinct records: as last measured, plus those that were created since. */
    private long recordBytes;

    private long createdBytes;
    private int usagePercent;
    private int dataRangeCount = 1;

    ProducerBudget(MemoryPool pool) {
        this.pool = pool;
        heapLimitBytes = pool.getMaxBytes();
        encodedLimitBytes = Math.min(6 * heapLimitBytes, MAX_ENCODED_BYTES);
    }

    /** Returns the usage from which {@code write} is refused if its range does not know its producer. */
    public static int getLimitPercent(Write write, int maxProducerCount) {
        if (write.producerId().startsWith(Write.NODE_PRODUCER_PREFIX)) {
            return NODE_PRODUCER_PERCENT;
        }
        return maxProducerCount > Write.MAX_PRODUCER_COUNT ? RESERVE_PERCENT : NEW_PRODUCER_PERCENT;
    }

    public static boolean admitsSplit(ProducerTable table, long streamBytes, int usagePercent) {
        return usagePercent < SPLIT_PERCENT
                || Math.max(table.getEncodedBytes(), streamBytes) <= SMALL_TABLE_ENCODED_BYTES;
    }

    /**
     * Returns whether the streams of a range may grow to {@code streamBytes}. The same request grows all ranges at once, so each gets an
     * equal share. Existing streams have a reserve, since the metadata of a running consumer varies in length.
     *
     * @param memberUsagePercent the highest usage of the range's members
     */
    public boolean admitsStreams(long streamBytes, boolean createsStreams, int memberUsagePercent) {
        return memberUsagePercent < (createsStreams ? NEW_PRODUCER_PERCENT : SNAPSHOT_PERCENT)
                && 100 * streamBytes * dataRangeCount
                        <= heapLimitBytes * (createsStreams ? NEW_PRODUCER_PERCENT : COPY_PERCENT);
    }

    public boolean admitsReplica(RangeImage image) {
        return usagePercent < SNAPSHOT_PERCENT
                || ProducerList.copyOf(image.producers()).getEncodedBytes() <= SMALL_TABLE_ENCODED_BYTES;
    }

    int getUsagePercent() {
        return usagePercent;
    }

    public void updateUsage(Environment environment, List<ProducerTable> tables, long streamBytes) {
        // One replica may be that of the system range.
        dataRangeCount = Math.max(1, tables.size() - 1);
        long unsharedBytes = 0;
        long referenceBytes = streamBytes;
        long encodedBytes = streamBytes;
        for (ProducerTable table : tables) {
            unsharedBytes += table.getByteCount();
            referenceBytes += table.getReferenceBytes();
            encodedBytes += table.getEncodedBytes();
            long newBytes = table.takeCreatedBytes();
            createdBytes += newBytes;
            recordBytes += newBytes;
        }
        if (unsharedBytes <= heapLimitBytes / 2) {
            recordBytes = unsharedBytes;
        } else {
            long startBytes = createdBytes;
            measurement.startIfDue(
                    environment,
                    List.of(unsharedBytes, createdBytes),
                    () -> () -> ProducerTable.countDistinctBytes(tables),
                    distinctBytes -> recordBytes = distinctBytes + createdBytes - startBytes);
        }
        long heapBytes = Math.min(recordBytes, unsharedBytes) + referenceBytes;
        pool.setUsedBytes(heapBytes);
        int previousPercent = usagePercent;
        usagePercent = (int) Math.max(100 * heapBytes / heapLimitBytes, 100 * encodedBytes / encodedLimitBytes);
        if (previousPercent < NEW_PRODUCER_PERCENT && usagePercent >= NEW_PRODUCER_PERCENT) {
            LOGGER.warn(
                    "The producer tables and stream positions take {} bytes of heap and {} of the log, so new producer IDs and streams are refused until old ones expire; reuse clients, or raise the heap",
                    heapBytes,
                    encodedBytes);
        }
    }
}
