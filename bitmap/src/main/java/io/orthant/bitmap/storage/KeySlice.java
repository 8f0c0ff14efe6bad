package io.orthant.bitmap.storage;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Consecutive keys of a {@link SortedKeys}. Forks with equal keys under a prefix share one slice. Thread-safe. */
final class KeySlice {
    /** A prefix with at most this many keys gets no slice of its own. */
    static final int MIN_SHARED_KEY_COUNT = 256;

    private static final Map<KeySlice, WeakReference<KeySlice>> INTERNED_SLICES = new WeakHashMap<>();

    /** In ascending order. The caller must not change them. */
    final TagKey[] keys;

    private final int hash;

    private KeySlice(TagKey[] sortedKeys, int from, int to) {
        keys = Arrays.copyOfRange(sortedKeys, from, to);
        hash = Arrays.hashCode(keys);
    }

    /** Splits {@code sortedKeys} into consecutive slices, so that the keys of each of {@code prefixes} lie in one. */
    static List<KeySlice> splitKeys(TagKey[] sortedKeys, List<String> prefixes) {
        List<KeySlice> slices = new ArrayList<>();
        int nextIndex = 0;
        for (TagKey prefix : prefixes.stream().map(TagKey::of).sorted().toList()) {
            int from = SortedKeys.findLowerBound(sortedKeys, prefix);
            if (from < nextIndex) {
                // The previous slice belongs to a shorter prefix of this one.
                continue;
            }
            int to = from;
            while (to < sortedKeys.length && sortedKeys[to].startsWith(prefix)) {
                to++;
            }
            if (to - from > MIN_SHARED_KEY_COUNT) {
                slices.add(new KeySlice(sortedKeys, nextIndex, from));
                slices.add(internSlice(new KeySlice(sortedKeys, from, to)));
                nextIndex = to;
            }
        }
        slices.add(new KeySlice(sortedKeys, nextIndex, sortedKeys.length));
        return List.copyOf(slices);
    }

    boolean hasKeyWithPrefix(TagKey prefix) {
        int index = SortedKeys.findLowerBound(keys, prefix);
        return index < keys.length && keys[index].startsWith(prefix);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof KeySlice slice && Arrays.equals(keys, slice.keys);
    }

    @Override
    public int hashCode() {
        return hash;
    }

    private static synchronized KeySlice internSlice(KeySlice slice) {
        WeakReference<KeySlice> reference = INTERNED_SLICES.get(slice);
        KeySlice interned = reference == null ? null : reference.get();
        if (interned != null) {
            return interned;
        }
        INTERNED_SLICES.put(slice, new WeakReference<>(slice));
        return slice;
    }
}
