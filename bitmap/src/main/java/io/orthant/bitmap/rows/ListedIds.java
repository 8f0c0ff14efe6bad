package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.StringId;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;

/** The IDs that a dictionary stores explicitly. An <em>entry</em> is an index into the sorted base followed by the appended IDs. */
final class ListedIds {
    /** The appended IDs that {@link #findLastId} samples in the interval that it returns. */
    private static final int SAMPLE_COUNT = 32;

    final SortedIds base;
    final AppendedIds appended;

    /** Takes over both parts. */
    ListedIds(SortedIds base, AppendedIds appended) {
        this.base = base;
        this.appended = appended;
    }

    ListedIds fork() {
        return new ListedIds(base.retain(), new AppendedIds(appended));
    }

    void release() {
        base.release();
        appended.release();
    }

    int getCount() {
        return base.getCount() + appended.getCount();
    }

    long getId(int entry) {
        return entry < base.getCount() ? base.column.getId(entry) : appended.column.getId(entry - base.getCount());
    }

    byte[] readText(int entry) {
        return entry < base.getCount()
                ? base.column.readText(entry)
                : appended.column.readText(entry - base.getCount());
    }

    /** Returns the entry of an ID in the base, or -1. {@code lowerBound} is that of {@link SortedIds#findLowerBound}. */
    int findBaseEntry(long id, byte[] text, int lowerBound) {
        for (int entry = lowerBound; entry < base.getCount() && base.column.getId(entry) == id; entry++) {
            if (base.column.hasId(entry, id, text)) {
                return entry;
            }
        }
        return -1;
    }

    /** Returns the last appended entry of an ID, or -1. */
    int findAppendedEntry(long id, byte[] text) {
        int index = appended.findLastIndex(id, text);
        return index < 0 ? -1 : base.getCount() + index;
    }

    /** Returns the entries whose IDs are in {@code interval}. Scans the appended IDs. */
    BitSet selectEntries(IdInterval interval) {
        long[] words = new long[Math.ceilDiv(getCount(), Long.SIZE)];
        for (int index = 0; index < appended.getCount(); index++) {
            long id = appended.column.getId(index);
            int entry = base.getCount() + index;
            // Without a branch, which hashed IDs would mispredict.
            words[entry >>> 6] |= (~((id - interval.firstId()) | (interval.lastId() - id)) >>> 63) << entry;
        }
        BitSet entries = BitSet.valueOf(words);
        entries.set(base.findLowerBound(interval.firstId()), base.findUpperBound(interval.lastId()));
        return entries;
    }

    /** Returns an ID up to which each part has at most about {@code entryCount} IDs from {@code fromId} on. */
    long findLastId(long fromId, int entryCount) {
        long baseEntry = (long) base.findLowerBound(fromId) + entryCount;
        int stride = Math.ceilDiv(entryCount, SAMPLE_COUNT);
        long appendedId = IntStream.range(0, appended.getCount() / stride)
                .mapToLong(sample -> appended.column.getId(sample * stride))
                .filter(id -> id >= fromId)
                .sorted()
                .skip(entryCount / stride)
                .findFirst()
                .orElse(Long.MAX_VALUE);
        return Math.min(appendedId, baseEntry < base.getCount() ? getId((int) baseEntry) : Long.MAX_VALUE);
    }

    /** Returns the IDs of the ascending {@code entries}. */
    IdSet toIds(int[] entries) {
        int position = Arrays.binarySearch(entries, base.getCount());
        int baseCount = Math.max(position, ~position);
        IdSet.Builder baseIds = new IdSet.Builder();
        for (int index = 0; index < baseCount; index++) {
            byte[] text = readText(entries[index]);
            if (text.length == 0) {
                baseIds.add(getId(entries[index]));
            } else {
                baseIds.add(new StringId(getId(entries[index]), text));
            }
        }
        IntStream others = Arrays.stream(entries, baseCount, entries.length);
        return IdSets.unite(
                baseIds.build(),
                appended.column.hasTexts()
                        ? IdSet.ofStrings(others.mapToObj(entry -> new StringId(getId(entry), readText(entry)))
                                .toList())
                        : IdSet.of(others.mapToLong(this::getId).toArray()));
    }
}
