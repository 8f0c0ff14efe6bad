package io.orthant.bitmap.storage;

import io.orthant.bitmap.rows.DictionaryFootprint;
import java.util.IdentityHashMap;

/** Estimates the Java heap of several versions, without their tag names. What they share counts once. */
public final class HeapFootprint {
    /** The objects of a version whose size is constant, and its holder's map entry. */
    private static final int VERSION_BYTES = 768;

    private final IdentityHashMap<Object, Long> bytesByPart = new IdentityHashMap<>();
    private final DictionaryFootprint dictionaries = new DictionaryFootprint();

    /** Returns the bytes that {@code version} holds beyond those of the versions that were added before. */
    public long addVersion(RangeVersion version) {
        RangeContent content = version.getContent();
        return addPart(content, VERSION_BYTES + content.directory.getRootBytes())
                + content.log.addBatchesTo(this)
                + content.coldLog.addPagesTo(this)
                + addRowsAndFiles(version);
    }

    /** Like {@link #addVersion}, but only for the row dictionary and the files, which do not depend on a version's tags. */
    public long addRowsAndFiles(RangeVersion version) {
        RangeContent content = version.getContent();
        return dictionaries.addDictionary(content.dictionary)
                + (content.source == null ? 0 : content.source.addIndexesTo(this));
    }

    /** Returns by how much {@code byteCount} exceeds all earlier sizes of {@code part}. */
    public long addPart(Object part, long byteCount) {
        long countedBytes = bytesByPart.getOrDefault(part, 0L);
        if (byteCount <= countedBytes) {
            return 0;
        }
        bytesByPart.put(part, byteCount);
        return byteCount - countedBytes;
    }
}
