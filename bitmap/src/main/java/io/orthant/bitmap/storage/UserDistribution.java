package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import java.lang.ref.Reference;
import java.util.Arrays;
import java.util.stream.LongStream;

/** The known users per chunk, which stand in for the distribution of a range's bytes and load over its IDs. */
final class UserDistribution {
    private static final long[] EVERY_VALUE =
            LongStream.generate(() -> -1L).limit(Bitsets.WORDS).toArray();

    private final long[] chunkIndexes;
    private final long[] cumulativeCounts;

    UserDistribution(RangeVersion version) {
        LongStream.Builder chunks = LongStream.builder();
        LongStream.Builder counts = LongStream.builder();
        TagCursor cursor = new TagCursor(new Scratch());
        cursor.open(version, TagKey.KNOWN_USERS);
        long total = 0;
        for (long chunk = cursor.loadNextChunk(0);
                chunk != TagCursor.NO_CHUNK;
                chunk = cursor.loadNextChunk(chunk + 1)) {
            int count = cursor.countMembersIn(EVERY_VALUE);
            if (count > 0) {
                total += count;
                chunks.add(chunk);
                counts.add(total);
            }
        }
        Reference.reachabilityFence(cursor);
        chunkIndexes = chunks.build().toArray();
        cumulativeCounts = counts.build().toArray();
    }

    /** Returns the fraction of the users that lie in {@code interval}. */
    double getShare(IdInterval interval) {
        long inside = countBefore((interval.lastId() >>> IdInterval.CHUNK_BITS) + 1)
                - countBefore(interval.firstId() >>> IdInterval.CHUNK_BITS);
        return (double) inside / Math.max(1, countBefore(TagCursor.NO_CHUNK));
    }

    /** Returns the chunk bound with users on both sides that has closest to {@code fraction} of them below it, or -1. */
    long findQuantile(double fraction) {
        double target = fraction * (double) countBefore(TagCursor.NO_CHUNK);
        long bestId = -1;
        double bestError = Double.POSITIVE_INFINITY;
        for (int index = 1; index < chunkIndexes.length; index++) {
            double error = Math.abs((double) cumulativeCounts[index - 1] - target);
            if (error < bestError) {
                bestError = error;
                bestId = chunkIndexes[index] << IdInterval.CHUNK_BITS;
            }
        }
        return bestId;
    }

    private long countBefore(long chunkIndex) {
        int found = Arrays.binarySearch(chunkIndexes, chunkIndex);
        int end = found >= 0 ? found : -found - 1;
        return end == 0 ? 0 : cumulativeCounts[end - 1];
    }
}
