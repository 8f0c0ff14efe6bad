package io.orthant.bitmap.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** An immutable set of keys. Adding one takes constant time, and the first reader afterwards sorts. Thread-safe. */
final class SortedKeys {
    private sealed interface State {}

    private record Sorted(TagKey[] keys) implements State {}

    /** The slices are in ascending order. Their concatenation is never stored, since no other set would share it. */
    private record Sliced(List<KeySlice> slices) implements State {}

    private record Added(SortedKeys previous, TagKey key) implements State {}

    /** The calls of {@link #withKey} that led to this set. */
    final long addedCount;

    /** The heap of the names; a key that was added twice counts twice. */
    final long maxNameBytes;

    /** A key that was added twice counts twice. */
    final long maxKeyCount;

    private volatile State state;

    SortedKeys(TagKey[] sortedKeys) {
        this(sortedKeys, new Sorted(sortedKeys));
    }

    /** Creates a set that shares the keys of each of {@code prefixes} with the other such sets in which they are equal. */
    SortedKeys(TagKey[] sortedKeys, List<String> prefixes) {
        this(
                sortedKeys,
                sortedKeys.length > KeySlice.MIN_SHARED_KEY_COUNT
                        ? new Sliced(KeySlice.splitKeys(sortedKeys, prefixes))
                        : new Sorted(sortedKeys));
    }

    private SortedKeys(TagKey[] sortedKeys, State state) {
        this.state = state;
        addedCount = 0;
        maxKeyCount = sortedKeys.length;
        maxNameBytes =
                Arrays.stream(sortedKeys).mapToLong(TagNameUsage::getByteCount).sum();
    }

    private SortedKeys(Added added) {
        state = added;
        addedCount = added.previous().addedCount + 1;
        maxKeyCount = added.previous().maxKeyCount + 1;
        maxNameBytes = added.previous().maxNameBytes + TagNameUsage.getByteCount(added.key());
    }

    SortedKeys withKey(TagKey key) {
        return new SortedKeys(new Added(this, key));
    }

    /** Returns the arrays that this set holds, which lack the keys that were added since the last sort. */
    List<TagKey[]> getLastSortedKeys() {
        State current = state;
        while (current instanceof Added added) {
            current = added.previous().state;
        }
        return current instanceof Sliced(List<KeySlice> slices)
                ? slices.stream().map(slice -> slice.keys).toList()
                : List.<TagKey[]>of(((Sorted) current).keys());
    }

    /** Returns keys in ascending order that include all with {@code prefix}. The caller must not change them. */
    TagKey[] getKeysCovering(TagKey prefix) {
        return state instanceof Sliced(List<KeySlice> slices)
                ? concatenateSlices(slices.stream()
                        .filter(slice -> slice.hasKeyWithPrefix(prefix))
                        .toList())
                : toArray();
    }

    /** Returns the index of the first of {@code sortedKeys} that is not below {@code key}, or their number. */
    static int findLowerBound(TagKey[] sortedKeys, TagKey key) {
        int position = Arrays.binarySearch(sortedKeys, key);
        return Math.max(position, ~position);
    }

    /** Returns the keys in ascending order. The caller must not change them. */
    TagKey[] toArray() {
        State current = state;
        if (!(current instanceof Added)) {
            return getBaseKeys(current);
        }
        List<TagKey> addedKeys = new ArrayList<>();
        while (current instanceof Added(SortedKeys previous, TagKey key)) {
            addedKeys.add(key);
            current = previous.state;
        }
        Collections.sort(addedKeys);
        TagKey[] keys = mergeKeys(getBaseKeys(current), addedKeys);
        state = new Sorted(keys);
        return keys;
    }

    private static TagKey[] getBaseKeys(State base) {
        return base instanceof Sliced(List<KeySlice> slices) ? concatenateSlices(slices) : ((Sorted) base).keys();
    }

    private static TagKey[] concatenateSlices(List<KeySlice> slices) {
        return slices.size() == 1
                ? slices.getFirst().keys
                : slices.stream().flatMap(slice -> Arrays.stream(slice.keys)).toArray(TagKey[]::new);
    }

    private static TagKey[] mergeKeys(TagKey[] keys, List<TagKey> addedKeys) {
        TagKey[] merged = new TagKey[keys.length + addedKeys.size()];
        int count = 0;
        int from = 0;
        for (TagKey key : addedKeys) {
            int position = ~Arrays.binarySearch(keys, from, keys.length, key);
            if (position >= 0 && (count == 0 || !key.equals(merged[count - 1]))) {
                System.arraycopy(keys, from, merged, count, position - from);
                count += position - from;
                from = position;
                merged[count++] = key;
            }
        }
        System.arraycopy(keys, from, merged, count, keys.length - from);
        return Arrays.copyOf(merged, count + keys.length - from);
    }
}
