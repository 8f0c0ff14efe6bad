package io.orthant.bitmap.storage;

/** Evicts the tags of one range that no query has read since the previous sweep (the CLOCK algorithm). */
final class EvictionClock {
    private int nextPosition;

    /** Visits each tag at most once, until about {@code targetBytes} are evicted. Returns the evicted bytes. */
    long evictTags(RangeContent content, long targetBytes) {
        TagKey[] keys = content.keys.toArray();

        long evictedBytes = 0;
        for (int step = 0; step < keys.length && evictedBytes < targetBytes; step++) {
            nextPosition %= keys.length;
            TagKey key = keys[nextPosition++];
            long entry = content.directory.findEntry(key);

            if (Entries.isAccessed(entry)) {
                Entries.setAccessed(entry, false);
            } else {
                evictedBytes += content.evictTag(key);
            }
        }
        return evictedBytes;
    }
}
