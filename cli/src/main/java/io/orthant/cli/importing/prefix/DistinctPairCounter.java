package io.orthant.cli.importing.prefix;

import io.orthant.bitmap.ids.IdSet;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;

/**
 * Counts the pairs of entries that are sorted by tag, in bounded memory. A tag has several entries only if it is too large to unite, and
 * those may overlap. Its users are then estimated from the ones with the lowest hashes, to within about half a percent.
 */
final class DistinctPairCounter {
    private static final int MAX_SAMPLE_COUNT = 1 << 17;

    /** The hashes of the current tag's users that start with {@link #zeroBitCount} zeros. */
    private final Set<Long> sample = new HashSet<>();

    private int zeroBitCount;
    private String tag = "";
    private IdSet firstUsers = IdSet.EMPTY;
    private long tagCount;

    /** Returns by how much {@code entry} changes the count. */
    long addEntry(SpoolFile.Entry entry) {
        if (!entry.tag().equals(tag)) {
            tag = entry.tag();
            firstUsers = entry.userIds();
            sample.clear();
            zeroBitCount = 0;
            tagCount = firstUsers.getCardinality();
            return tagCount;
        }
        firstUsers.forEach(this::sampleUser);
        firstUsers = IdSet.EMPTY;
        entry.userIds().forEach(this::sampleUser);
        long previousCount = tagCount;
        tagCount = (long) sample.size() << zeroBitCount;
        return tagCount - previousCount;
    }

    private void sampleUser(long position) {
        long hash = new SplittableRandom(position).nextLong();
        if (Long.numberOfLeadingZeros(hash) >= zeroBitCount && sample.add(hash) && sample.size() > MAX_SAMPLE_COUNT) {
            zeroBitCount++;
            sample.removeIf(other -> Long.numberOfLeadingZeros(other) < zeroBitCount);
        }
    }
}
