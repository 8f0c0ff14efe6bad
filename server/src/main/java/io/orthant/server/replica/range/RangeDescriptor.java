package io.orthant.server.replica.range;

import io.orthant.bitmap.IdInterval;
import io.orthant.raft.Configuration;

/**
 * The bounds and members of a range at one log index. Of two descriptors that overlap, the one with the higher
 * generation is newer, because both halves of a split continue the generation of their parent.
 */
public record RangeDescriptor(IdInterval interval, Configuration configuration) {
    /** The range that holds no users but the cluster's metadata. Its leader runs the placement controller. */
    public static final long SYSTEM_RANGE_ID = -1;

    /** The interval of the system range: empty, so that it overlaps no other. */
    public static final IdInterval SYSTEM_INTERVAL = new IdInterval(0, -1);

    /** Ranges never merge, so the first chunk identifies a range for good, and a split needs no ID allocation. */
    public static long toRangeId(long firstId) {
        return firstId >>> IdInterval.CHUNK_BITS;
    }

    public long getRangeId() {
        return interval.isEmpty() ? SYSTEM_RANGE_ID : toRangeId(interval.firstId());
    }

    public long getGeneration() {
        return configuration.generation();
    }
}
