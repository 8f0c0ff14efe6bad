package io.orthant.bitmap.storage;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Merges the sorted names of a few layers, without duplicates. */
final class NameMerger {
    private final List<Iterator<TagKey>> sources;
    private final @Nullable TagKey[] heads;

    private int oldestLayer;
    private int layerCount;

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
        layerCount = 0;
        for (int index = heads.length - 1; smallest != null && index >= 0; index--) {
            if (smallest.equals(heads[index])) {
                layerCount++;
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

    /** Returns how many layers listed the last name. */
    int getLayerCount() {
        return layerCount;
    }

    private void advance(int index) {
        Iterator<TagKey> source = sources.get(index);
        heads[index] = source.hasNext() ? source.next() : null;
    }
}
