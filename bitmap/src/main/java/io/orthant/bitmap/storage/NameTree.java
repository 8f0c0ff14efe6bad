package io.orthant.bitmap.storage;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A persistent sorted set of tag names, as an AVL tree; null is the empty set. */
final class NameTree {
    private final @Nullable NameTree left;
    private final TagKey key;
    private final @Nullable NameTree right;
    private final int height;

    private NameTree(@Nullable NameTree left, TagKey key, @Nullable NameTree right) {
        this.left = left;
        this.key = key;
        this.right = right;
        height = 1 + Math.max(getHeight(left), getHeight(right));
    }

    static NameTree add(@Nullable NameTree tree, TagKey key) {
        if (tree == null) {
            return new NameTree(null, key, null);
        }
        int order = key.compareTo(tree.key);
        if (order == 0) {
            return tree;
        }
        return order < 0
                ? balance(add(tree.left, key), tree.key, tree.right)
                : balance(tree.left, tree.key, add(tree.right, key));
    }

    /** Returns the names from {@code from} on, in order. */
    static Iterator<TagKey> listNames(@Nullable NameTree tree, TagKey from) {
        Deque<NameTree> path = new ArrayDeque<>();
        descend(tree, from, path);
        return new Iterator<>() {
            @Override
            public boolean hasNext() {
                return !path.isEmpty();
            }

            @Override
            public TagKey next() {
                NameTree node = path.pop();
                descend(node.right, from, path);
                return node.key;
            }
        };
    }

    private static void descend(@Nullable NameTree tree, TagKey from, Deque<NameTree> path) {
        for (NameTree node = tree; node != null; ) {
            if (node.key.compareTo(from) >= 0) {
                path.push(node);
                node = node.left;
            } else {
                node = node.right;
            }
        }
    }

    private static NameTree balance(@Nullable NameTree left, TagKey key, @Nullable NameTree right) {
        if (left != null && left.height > getHeight(right) + 1) {
            NameTree inner = left.right;
            return inner != null && inner.height > getHeight(left.left)
                    ? new NameTree(
                            new NameTree(left.left, left.key, inner.left),
                            inner.key,
                            new NameTree(inner.right, key, right))
                    : new NameTree(left.left, left.key, new NameTree(inner, key, right));
        }
        if (right != null && right.height > getHeight(left) + 1) {
            NameTree inner = right.left;
            return inner != null && inner.height > getHeight(right.right)
                    ? new NameTree(
                            new NameTree(left, key, inner.left),
                            inner.key,
                            new NameTree(inner.right, right.key, right.right))
                    : new NameTree(new NameTree(left, key, inner), right.key, right.right);
        }
        return new NameTree(left, key, right);
    }

    private static int getHeight(@Nullable NameTree tree) {
        return tree == null ? 0 : tree.height;
    }
}
