package io.orthant.bitmap;

import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The user IDs from {@code firstId} through {@code lastId}. Both bounds are inclusive because the exclusive bound of the
 * ID space, 2^63, does not fit a long. The interval is empty if {@code lastId == firstId - 1}.
 */
public record IdInterval(long firstId, long lastId) {
    public static final IdInterval ALL = new IdInterval(0, Long.MAX_VALUE);

    /** A chunk holds 2^16 consecutive IDs, and range bounds are chunk bounds. */
    public static final int CHUNK_BITS = 16;

    private static final int MAX_DESCRIBED_COUNT = 4;

    public IdInterval {
        if (firstId < 0 || lastId < firstId - 1) {
            throw new IllegalArgumentException("invalid ID interval: firstId=" + firstId + ", lastId=" + lastId);
        }
    }

    /** Converts the half-open bounds of the public API; a null {@code toId} means no upper bound. */
    public static IdInterval ofHalfOpen(long fromId, @Nullable Long toId) {
        return new IdInterval(fromId, toId == null ? Long.MAX_VALUE : toId - 1);
    }

    /** Returns the first few of {@code intervals} as text for an error message. */
    public static String describeAll(List<IdInterval> intervals) {
        int otherCount = intervals.size() - MAX_DESCRIBED_COUNT;
        return intervals.stream()
                        .limit(MAX_DESCRIBED_COUNT)
                        .map(IdInterval::toString)
                        .collect(Collectors.joining(", "))
                + (otherCount > 0 ? " and " + otherCount + " more" : "");
    }

    /** Returns the exclusive upper bound, or null if there is none. */
    public @Nullable Long getToId() {
        return lastId == Long.MAX_VALUE ? null : lastId + 1;
    }

    public boolean isEmpty() {
        return lastId < firstId;
    }

    public boolean contains(long userId) {
        return firstId <= userId && userId <= lastId;
    }

    public boolean contains(IdInterval other) {
        return firstId <= other.firstId && other.lastId <= lastId;
    }

    public boolean overlaps(IdInterval other) {
        return !intersect(other).isEmpty();
    }

    public IdInterval intersect(IdInterval other) {
        long first = Math.max(firstId, other.firstId);
        return new IdInterval(first, Math.max(first - 1, Math.min(lastId, other.lastId)));
    }

    @Override
    public String toString() {
        return "[" + firstId + ", " + (lastId == Long.MAX_VALUE ? "end" : Long.toString(lastId + 1)) + ")";
    }
}
