package io.orthant.server.placement.policy;

import io.orthant.bitmap.IdInterval;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** Finds where a range's leader cuts it. Every result is a chunk bound strictly inside the range. */
public final class SplitPoints {
    private static final int CHUNK_BITS = IdInterval.CHUNK_BITS;

    /** With fewer samples, one large request could decide the split. */
    private static final int MIN_WRITE_SAMPLES = 16;

    /** A split for writes must take at least this fraction of them off either half. */
    private static final double MIN_WRITE_FRACTION = 0.15;

    /** Sequential writes get a new range after this many IDs at the earliest; it spreads them over time. */
    private static final long MIN_TAIL_USERS = 1 << 19;

    private SplitPoints() {}

    /**
     * Returns the first ID of the right half, or nothing if no split would help.
     *
     * @param userCounter returns the number of known users in an interval
     * @param writtenIds samples of recent writes, oldest first
     */
    public static OptionalLong findSplitId(
            SplitReason reason, IdInterval range, ToLongFunction<IdInterval> userCounter, long[] writtenIds) {
        long userCount = userCounter.applyAsLong(range);
        if (userCount == 0) {
            return OptionalLong.empty();
        }
        return switch (reason) {
            case SIZE -> findUserMedian(range, userCounter, userCount);
            case TAIL -> findTailEnd(range, userCounter, userCount);
            case WRITES -> {
                OptionalLong median = findWriteMedian(range, writtenIds);
                yield median.isEmpty() && range.getToId() == null && userCount >= MIN_TAIL_USERS
                        ? findTailEnd(range, userCounter, userCount)
                        : median;
            }
        };
    }

    private static OptionalLong findUserMedian(
            IdInterval range, ToLongFunction<IdInterval> userCounter, long userCount) {
        long chunk = findChunkOfUser(range, userCounter, (userCount + 1) / 2);
        long countBefore = countBelow(range, userCounter, chunk);
        long countAfter = userCount - countBelow(range, userCounter, chunk + 1);
        if (countBefore == 0 && countAfter == 0) {
            return OptionalLong.empty();
        }
        // The median's chunk joins the smaller side.
        return OptionalLong.of((countBefore > countAfter ? chunk : chunk + 1) << CHUNK_BITS);
    }

    private static OptionalLong findTailEnd(IdInterval range, ToLongFunction<IdInterval> userCounter, long userCount) {
        long lastChunk = findChunkOfUser(range, userCounter, userCount);
        long spannedChunks = lastChunk - findChunkOfUser(range, userCounter, 1);
        // Hashed IDs leave no room for another range after the last user. Sequential and Snowflake IDs do.
        if ((range.lastId() >>> CHUNK_BITS) - lastChunk <= spannedChunks) {
            return OptionalLong.empty();
        }
        return OptionalLong.of((lastChunk + 1) << CHUNK_BITS);
    }

    /**
     * Returns a bound that divides both the older and the newer samples. Sequential writes have none: whichever bound
     * they have crossed, they all go to one half from then on.
     */
    private static OptionalLong findWriteMedian(IdInterval range, long[] writtenIds) {
        long[] samples = Arrays.stream(writtenIds).filter(range::contains).toArray();
        if (samples.length < MIN_WRITE_SAMPLES) {
            return OptionalLong.empty();
        }
        long[] newer = Arrays.copyOfRange(samples, samples.length / 2, samples.length);
        long[] older = Arrays.copyOf(samples, samples.length / 2);
        OptionalLong best = OptionalLong.empty();
        double bestFraction = MIN_WRITE_FRACTION;
        for (long sample : samples) {
            long bound = sample >>> CHUNK_BITS << CHUNK_BITS;
            double fraction = Math.min(getSmallerFraction(older, bound), getSmallerFraction(newer, bound));
            if (fraction > bestFraction) {
                best = OptionalLong.of(bound);
                bestFraction = fraction;
            }
        }
        return best;
    }

    private static double getSmallerFraction(long[] samples, long bound) {
        long countBelow =
                Arrays.stream(samples).filter(userId -> userId < bound).count();
        return (double) Math.min(countBelow, samples.length - countBelow) / samples.length;
    }

    /** Returns the index of the chunk that holds the range's {@code rank}-th user, counted from 1. */
    private static long findChunkOfUser(IdInterval range, ToLongFunction<IdInterval> userCounter, long rank) {
        long low = range.firstId() >>> CHUNK_BITS;
        long high = range.lastId() >>> CHUNK_BITS;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (countBelow(range, userCounter, middle + 1) >= rank) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private static long countBelow(IdInterval range, ToLongFunction<IdInterval> userCounter, long chunk) {
        // For the bound after the last chunk, the shift overflows and the subtraction returns to Long.MAX_VALUE.
        return userCounter.applyAsLong(new IdInterval(range.firstId(), (chunk << CHUNK_BITS) - 1));
    }
}
