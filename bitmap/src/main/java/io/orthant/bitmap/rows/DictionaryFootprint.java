package io.orthant.bitmap.rows;

import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/** Estimates the Java heap of several dictionaries: their tile maps and retired rows. What they share counts once. */
public final class DictionaryFootprint {
    private final Set<Object> countedParts = Collections.newSetFromMap(new IdentityHashMap<>());

    /** The tiles of these masks are not in {@link #countedParts}, so the first mask of a lineage takes constant time. */
    private final IdentityHashMap<Object, RowMask> firstMasksByLineage = new IdentityHashMap<>();

    /** Returns the bytes that {@code dictionary} holds beyond those of the dictionaries that were added before. */
    public long addDictionary(RowDictionary dictionary) {
        TileMap tiles = dictionary.getTiles();
        return (countedParts.add(tiles) ? tiles.getByteCount() : 0) + addMask(dictionary.getRetiredRows());
    }

    private long addMask(RowMask mask) {
        if (!countedParts.add(mask)) {
            return 0;
        }
        RowMask firstMask = firstMasksByLineage.putIfAbsent(mask.getLineage(), mask);
        return firstMask == null ? mask.getByteCount() : mask.countUnsharedBytes(firstMask, countedParts);
    }
}
