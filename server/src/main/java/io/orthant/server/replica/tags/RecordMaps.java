package io.orthant.server.replica.tags;

import java.lang.ref.WeakReference;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Shares equal maps of {@link TagVersions} between ranges, which all switch the same operations. Thread-safe. */
final class RecordMaps {
    private static final Map<NavigableMap<String, Long>, WeakReference<NavigableMap<String, Long>>> INTERNED_MAPS =
            new WeakHashMap<>();

    /** Compares with another sorted map in one pass. {@link TreeMap} would search that map for each key. */
    @SuppressWarnings("serial")
    private static final class RecordMap extends TreeMap<String, Long> {
        RecordMap(NavigableMap<String, Long> ids) {
            super(ids);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            if (!(other instanceof NavigableMap<?, ?> map) || map.comparator() != null || map.size() != size()) {
                return super.equals(other);
            }
            Iterator<?> otherEntries = map.entrySet().iterator();
            for (Map.Entry<String, Long> entry : entrySet()) {
                if (!entry.equals(otherEntries.next())) {
                    return false;
                }
            }
            return true;
        }

        @Override
        public int hashCode() {
            return super.hashCode();
        }
    }

    private RecordMaps() {}

    /** Returns a mutable copy of {@code ids} for {@link #internMap}. */
    static NavigableMap<String, Long> copyMap(NavigableMap<String, Long> ids) {
        return new RecordMap(ids);
    }

    /** Returns a map that equals {@code ids}. Neither may change afterwards. */
    static synchronized NavigableMap<String, Long> internMap(NavigableMap<String, Long> ids) {
        WeakReference<NavigableMap<String, Long>> reference = INTERNED_MAPS.get(ids);
        NavigableMap<String, Long> interned = reference == null ? null : reference.get();
        if (interned != null) {
            return interned;
        }
        INTERNED_MAPS.put(ids, new WeakReference<>(ids));
        return ids;
    }
}
