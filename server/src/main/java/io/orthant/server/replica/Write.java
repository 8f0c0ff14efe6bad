package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;

/**
 * The part of a request that belongs to one range.
 *
 * @param interval the bounds for which the part was cut; a range with other bounds rejects it
 * @param producerId the range applies each {@code sequence} of a producer at most once, and never after a higher one
 */
public record Write(IdInterval interval, String producerId, long sequence, Operation operation) {
    /** The producers that a range remembers, about 10 MB of heap; a further one is refused until one expires. */
    public static final int MAX_PRODUCER_COUNT = 100_000;
}
