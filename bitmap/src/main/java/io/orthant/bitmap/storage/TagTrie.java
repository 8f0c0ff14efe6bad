package io.orthant.bitmap.storage;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A persistent hash trie of {@link TagDelta}s. A node is an array whose slots hold null, a tag, a node, or, once the hash
 * is used up, a list of tags. Its last element names the owner that may still change it in place, so one batch copies
 * each node at most once.
 */
final class TagTrie {
    /** 60,000 tags are then about four levels deep, and copying a node costs two cache lines. */
    private static final int BITS_PER_LEVEL = 5;

    private static final int SLOT_COUNT = 1 << BITS_PER_LEVEL;
    static final @Nullable Object[] EMPTY = new Object[SLOT_COUNT + 1];

    private record Collisions(TagDelta tag, @Nullable Collisions next) {}

    private TagTrie() {}

    static @Nullable TagDelta find(@Nullable Object[] root, TagKey key) {
        Object slot = root;
        for (int shift = 0; slot instanceof Object[] node; shift += BITS_PER_LEVEL) {
            slot = node[getSlotIndex(key, shift)];
        }
        if (slot instanceof TagDelta tag) {
            return tag.key.equals(key) ? tag : null;
        }
        for (Collisions list = (Collisions) slot; list != null; list = list.next) {
            if (list.tag.key.equals(key)) {
                return list.tag;
            }
        }
        return null;
    }

    /** Returns the root of the trie with {@code tag}; nodes that {@code owner} made are changed in place. */
    static @Nullable Object[] put(@Nullable Object[] root, TagDelta tag, Object owner) {
        return put(root, 0, tag, owner);
    }

    static void collectTags(@Nullable Object[] node, List<TagDelta> tags) {
        for (int index = 0; index < SLOT_COUNT; index++) {
            switch (node[index]) {
                case Object[] child -> collectTags(child, tags);
                case TagDelta tag -> tags.add(tag);
                case Collisions first -> {
                    for (Collisions list = first; list != null; list = list.next) {
                        tags.add(list.tag);
                    }
                }
                case null, default -> {}
            }
        }
    }

    /** Descends for all keys level by level, so that their cache misses overlap; the result means nothing. */
    static int prefetch(@Nullable Object[] root, TagKey[] keys) {
        @Nullable Object[] slots = new Object[keys.length];
        Arrays.fill(slots, root);
        boolean hasNodes = true;
        for (int shift = 0; hasNodes; shift += BITS_PER_LEVEL) {
            hasNodes = false;
            for (int index = 0; index < keys.length; index++) {
                if (slots[index] instanceof Object[] node) {
                    slots[index] = node[getSlotIndex(keys[index], shift)];
                    hasNodes = true;
                }
            }
        }
        int sum = 0;
        for (Object slot : slots) {
            if (slot instanceof TagDelta tag) {
                sum += tag.key.name.length + tag.chunkIndexes.length + tag.edits.length;
            }
        }
        for (Object slot : slots) {
            if (slot instanceof TagDelta tag) {
                // A typical range has 16 chunks; beyond that the lookups no longer dominate.
                for (int index = 0; index < Math.min(tag.entryCount, 16); index++) {
                    sum += tag.edits[index].length + (int) tag.chunkIndexes[index];
                }
            }
        }
        return sum;
    }

    private static @Nullable Object[] put(@Nullable Object[] node, int shift, TagDelta tag, Object owner) {
        @Nullable Object[] result = owner.equals(node[SLOT_COUNT]) ? node : node.clone();
        result[SLOT_COUNT] = owner;
        int index = getSlotIndex(tag.key, shift);
        int childShift = shift + BITS_PER_LEVEL;
        Object slot = node[index];
        if (slot instanceof Object[] child) {
            result[index] = put(child, childShift, tag, owner);
        } else if (slot instanceof Collisions list) {
            result[index] = addCollision(list, tag);
        } else if (!(slot instanceof TagDelta other) || other.key.equals(tag.key)) {
            result[index] = tag;
        } else if (childShift >= Integer.SIZE) {
            result[index] = addCollision(new Collisions(other, null), tag);
        } else {
            result[index] = put(put(EMPTY, childShift, other, owner), childShift, tag, owner);
        }
        return result;
    }

    private static Collisions addCollision(Collisions first, TagDelta tag) {
        Collisions result = new Collisions(tag, null);
        for (Collisions list = first; list != null; list = list.next) {
            if (!list.tag.key.equals(tag.key)) {
                result = new Collisions(list.tag, result);
            }
        }
        return result;
    }

    private static int getSlotIndex(TagKey key, int shift) {
        return key.hash >>> shift & (SLOT_COUNT - 1);
    }
}
