package io.orthant.bitmap.storage;

import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Merges the sorted names of a few layers, without duplicates. */
final class NameMerger {
    private final List<Iterator<TagKey>> sources;
    private final @Nullable TagKey[] heads;

    NameMerger(List<Layer> layers, Function<Layer, Iterator<TagKey>> listNames) {
        sources = layers.stream().map(listNames).toList();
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
        for (int index = 0; smallest != null && index < heads.length; index++) {
            if (smallest.equals(heads[index])) {
                advance(index);
            }
        }
        return smallest;
    }

    private void advance(int index) {
        Iterator<TagKey> source = sources.get(index);
        heads[index] = source.hasNext() ? source.next() : null;
    }
}
