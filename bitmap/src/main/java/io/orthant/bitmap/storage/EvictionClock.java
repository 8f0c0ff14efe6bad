package io.orthant.bitmap.storage;

/** Evicts the tags of one range that no query has read since the previous sweep (the CLOCK algorithm). */
final class EvictionClock {
    private int nextPosition;

    /** Visits each tag at most once, until about {@code targetBytes} are evicted. Returns the evicted bytes. */
    long evictTags(RangeContent content, long targetBytes) {
        TagKey[] keys = content.keys.toArray();
        TagEditor editor = new TagEditor(content.heap);
        long evictedBytes = 0;
        for (int step = 0; step < keys.length && evictedBytes < targetBytes; step++) {
            nextPosition %= keys.length;
            TagKey key = keys[nextPosition++];
            long entry = content.directory.findEntry(key);
            long block = Blocks.getBlock(Entries.getHandle(entry));
            if (Entries.isAccessed(entry)) {
                Entries.setAccessed(entry, false);
            } else if (block != 0
                    && content.log.isSaved(Entries.getRewritePosition(entry))
                    && !key.isAlwaysResident()) {
                evictedBytes += content.heap.getCapacity(block);
                editor.replaceBlock(content.directory.provideEntry(key), Blocks.COLD);
            }
        }
        return evictedBytes;
    }
}
