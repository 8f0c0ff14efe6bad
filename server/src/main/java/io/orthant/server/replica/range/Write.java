package io.orthant.server.replica.range;

import io.orthant.bitmap.IdInterval;

/**
 * The part of a request that belongs to one range.
 *
 * @param interval the bounds for which the part was cut; a range with other bounds rejects it
 * @param producerId the range applies each {@code sequence} of a producer at most once, and never after a higher one
 */
public record Write(IdInterval interval, String producerId, long sequence, Operation operation) {
    /** A range that remembers this many producers, about 16 MB of heap, refuses the updates of a further client. */
    public static final int MAX_PRODUCER_COUNT = 100_000;

    /** Starts the producer IDs that nodes create. It is a control character, which a client's ID cannot contain. */
    public static final String NODE_PRODUCER_PREFIX = "\u0001";

    /** Ranges remember a producer ID with this suffix for 30 days instead of one. Replicas must agree on it, so it never changes. */
    public static final String LONG_LIVED_PRODUCER_SUFFIX = "/long-lived";
}
