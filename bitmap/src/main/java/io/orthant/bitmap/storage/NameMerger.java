package io.orthant.bitmap.storage;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the sorted names of a few layers, without duplicates. */
final class NameMerger {
    private final List<Iterator<TagKey>> sources;
    private final @Nullable TagKey[] heads;

    private int oldestLayer;

    NameMerger(List<Layer> layers, TagKey from) {
        sources = layers.stream().map(layer -> layer.listNames(from)).toList();
        heads = new TagKey[sources.size()];
        for (int index = 0; index < heads.length; index++) {
            advance(index);
        }
    }

    /** Returns the next name, or null at the end. */
    @Nullable
    TagKey readNext() {
        TagKey smallest = null;
        for (TagKey head : heads) {
            if (head != null && (smallest == null || head.compareTo(smallest) < 0)) {
                smallest = head;
            }
        }
        for (int index = heads.length - 1; smallest != null && index >= 0; index--) {
            if (smallest.equals(heads[index])) {
                oldestLayer = index;
                advance(index);
            }
        }
        return smallest;
    }

    /** Returns the index of the first layer that listed the last name. */
    int getOldestLayer() {
        return oldestLayer;
    }

    private void advance(int index) {
        Iterator<TagKey> source = sources.get(index);
        heads[index] = source.hasNext() ? source.next() : null;
    }
}
