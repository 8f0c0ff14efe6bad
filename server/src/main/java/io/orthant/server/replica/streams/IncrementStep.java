package io.orthant.server.replica.streams;

import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One write of an import of increments. It is logged as an ordinary update, whose producer ID and sequence encode this record. Only
 * a cluster with feature version 2 may propose it.
 *
 * @param importKey the same in each repetition of the import
 * @param digest that of all batches of the import
 * @param legacyProducerPrefix precedes the index of a batch in the producer IDs that the import has below feature version 2
 * @param batchIndex {@link #CLAIM_INDEX}, or that of the batch. All earlier batches must be durable
 */
public record IncrementStep(String importKey, String digest, String legacyProducerPrefix, long batchIndex) {
    /** A claim records or compares the digest. Its updates only select the ranges, and are not applied. */
    public static final long CLAIM_INDEX = -1;

    /** The count of a range that has another digest for the key. It outweighs any sum of other counts. */
    public static final long OTHER_DIGEST = -(1L << 44);

    /** The count of a claim in a range that has a producer with {@code legacyProducerPrefix}. */
    public static final long LEGACY_IMPORT = 1;

    private static final int LEGACY_IN_FLIGHT_COUNT = 16;

    /** No client's producer ID contains a control character. */
    private static final String SEPARATOR = "\u0004";

    /** Returns null for any other write. */
    public static @Nullable IncrementStep parseProducer(String producerId, long sequence) {
        if (!producerId.startsWith(SEPARATOR)) {
            return null;
        }
        String[] parts = producerId.split(SEPARATOR, -1);
        return new IncrementStep(parts[1], parts[2], parts[3], sequence + CLAIM_INDEX);
    }

    /** Returns whether {@code isKnownProducer} accepts the legacy producer of one of the batches that may have applied first. */
    public boolean hasLegacyProducer(Predicate<String> isKnownProducer) {
        return IntStream.range(0, LEGACY_IN_FLIGHT_COUNT)
                .anyMatch(index -> isKnownProducer.test(legacyProducerPrefix + index));
    }

    public String toProducerId() {
        return String.join(SEPARATOR, "", importKey, digest, legacyProducerPrefix);
    }

    public long toSequence() {
        return batchIndex - CLAIM_INDEX;
    }

    public IncrementStep withBatchIndex(long otherIndex) {
        return new IncrementStep(importKey, digest, legacyProducerPrefix, otherIndex);
    }
}
