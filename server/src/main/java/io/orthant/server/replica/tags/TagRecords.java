package io.orthant.server.replica.tags;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagNames;
import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Disjoint {@link TagRecord}s in the order of their names. Immutable, and any thread may use it.
 *
 * <p>All ranges of a node switch the same operations, in different orders, and must share the heap of their records. So this is a persistent
 * treap whose priorities are hashes of the names: a change copies one path, and equal contents have equal shapes. A table of roots
 * then finds an equal tree of another range, in a time that depends only on the nodes that the two do not share yet.
 */
public final class TagRecords extends AbstractList<TagRecord> {
    static final TagRecords EMPTY = new TagRecords(null);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
    private static final Map<Node, WeakReference<Node>> SHARED_ROOTS = new WeakHashMap<>();

    private static final class Node {
        final @Nullable Node left;
        final TagRecord entry;
        final long priority;
        final @Nullable Node right;

        // These three describe the subtree.
        final int size;
        final int hash;
        final long minOperationId;

        Node(@Nullable Node left, TagRecord entry, long priority, @Nullable Node right) {
            this.left = left;
            this.entry = entry;
            this.priority = priority;
            this.right = right;
            size = getSize(left) + 1 + getSize(right);
            hash = Objects.hashCode(left) + Long.hashCode(priority * entry.operationId()) + Objects.hashCode(right);
            minOperationId = Math.min(entry.operationId(), Math.min(getMinId(left), getMinId(right)));
        }

        Node withChildren(@Nullable Node newLeft, @Nullable Node newRight) {
            return new Node(newLeft, entry, priority, newRight);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Node node
                    && hash == node.hash
                    && entry.equals(node.entry)
                    && Objects.equals(left, node.left)
                    && Objects.equals(right, node.right);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    private final @Nullable Node root;

    private TagRecords(@Nullable Node root) {
        this.root = root;
    }

    static TagRecords copyOf(List<TagRecord> records) {
        return records instanceof TagRecords tree ? tree : EMPTY.withRecords(records.stream());
    }

    /** Returns the ID in the record that covers {@code tag}, or 0. */
    long getOperationId(String tag) {
        TagRecord floor = findFloor(root, tag);
        return floor != null && (floor.toName() == null ? floor.fromName().equals(tag) : endsAfter(floor, tag))
                ? floor.operationId()
                : 0;
    }

    /** Visits the records that overlap {@code tags}, in order. */
    void forEachOverlap(TagInterval tags, Consumer<TagRecord> visitor) {
        visitOverlaps(root, tags, visitor);
    }

    /** Returns {@link Long#MAX_VALUE} if there is no record. */
    long getMinOperationId() {
        return getMinId(root);
    }

    /** Each of {@code records} replaces the parts of earlier ones that it covers. */
    TagRecords withRecords(Stream<TagRecord> records) {
        Node tree = root;
        List<TagRecord> overlaps = new ArrayList<>();
        for (TagRecord added : records.toList()) {
            TagInterval tags = added.getTags();
            overlaps.clear();
            visitOverlaps(tree, tags, overlaps::add);
            tree = joinTrees(
                    joinTrees(selectBefore(tree, tags.fromName()), createLeaf(added)), selectFrom(tree, tags.toName()));
            if (!overlaps.isEmpty()) {
                tree = insertPart(tree, overlaps.getFirst(), null, tags.fromName());
                tree = insertPart(tree, overlaps.getLast(), tags.toName(), null);
            }
        }
        return new TagRecords(shareRoot(tree));
    }

    TagRecords retainAbove(long lastDeletedId) {
        return getMinId(root) > lastDeletedId ? this : new TagRecords(shareRoot(selectAbove(root, lastDeletedId)));
    }

    @Override
    public TagRecord get(int index) {
        Node node = Objects.requireNonNull(root);
        for (int rank = Objects.checkIndex(index, size()); rank != getSize(node.left); ) {
            boolean isLeft = rank < getSize(node.left);
            rank -= isLeft ? 0 : getSize(node.left) + 1;
            node = Objects.requireNonNull(isLeft ? node.left : node.right);
        }
        return node.entry;
    }

    @Override
    public int size() {
        return getSize(root);
    }

    @Override
    public Iterator<TagRecord> iterator() {
        List<TagRecord> records = new ArrayList<>(size());
        visitBetween(root, "", null, records::add);
        return records.iterator();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TagRecords tree ? Objects.equals(root, tree.root) : super.equals(other);
    }

    @Override
    public int hashCode() {
        return super.hashCode();
    }

    private static synchronized @Nullable Node shareRoot(@Nullable Node tree) {
        WeakReference<Node> reference = tree == null ? null : SHARED_ROOTS.get(tree);
        Node shared = reference == null ? null : reference.get();
        if (shared == null && tree != null) {
            SHARED_ROOTS.put(tree, new WeakReference<>(tree));
        }
        return shared == null ? tree : shared;
    }

    private static void visitOverlaps(@Nullable Node tree, TagInterval tags, Consumer<TagRecord> visitor) {
        TagRecord floor = findFloor(tree, tags.fromName());
        boolean hasEarlierStart = floor != null && endsAfter(floor, tags.fromName());
        visitBetween(
                tree, floor != null && hasEarlierStart ? floor.fromName() : tags.fromName(), tags.toName(), visitor);
    }

    /** Visits the records that start from {@code fromName} up to {@code toName}, or to the end if that is null. */
    private static void visitBetween(
            @Nullable Node node, String fromName, @Nullable String toName, Consumer<TagRecord> visitor) {
        if (node == null) {
            return;
        }
        boolean isBefore = startsBefore(node, fromName);
        boolean isAfter = toName != null && !startsBefore(node, toName);
        if (!isBefore) {
            visitBetween(node.left, fromName, toName, visitor);
        }
        if (!isBefore && !isAfter) {
            visitor.accept(node.entry);
        }
        if (!isAfter) {
            visitBetween(node.right, fromName, toName, visitor);
        }
    }

    /** Returns the last record that does not start after {@code name}. */
    private static @Nullable TagRecord findFloor(@Nullable Node tree, String name) {
        TagRecord floor = null;
        for (Node node = tree; node != null; ) {
            boolean isFloor = TagNames.compare(node.entry.fromName(), name) <= 0;
            floor = isFloor ? node.entry : floor;
            node = isFloor ? node.right : node.left;
        }
        return floor;
    }

    /** Puts a part of {@code whole}, unless it is empty, in place of the record that starts there. */
    private static @Nullable Node insertPart(
            @Nullable Node tree, TagRecord whole, @Nullable String fromName, @Nullable String toName) {
        TagInterval part = whole.getTags().findPart(fromName, toName);
        return part == null
                ? tree
                : joinTrees(
                        joinTrees(
                                selectBefore(tree, part.fromName()),
                                createLeaf(TagRecord.of(part, whole.operationId()))),
                        selectFrom(tree, part.toName()));
    }

    private static @Nullable Node selectBefore(@Nullable Node node, String name) {
        if (node == null) {
            return null;
        }
        return startsBefore(node, name)
                ? node.withChildren(node.left, selectBefore(node.right, name))
                : selectBefore(node.left, name);
    }

    private static @Nullable Node selectFrom(@Nullable Node node, String name) {
        if (node == null) {
            return null;
        }
        return startsBefore(node, name)
                ? selectFrom(node.right, name)
                : node.withChildren(selectFrom(node.left, name), node.right);
    }

    private static @Nullable Node selectAbove(@Nullable Node node, long lastDeletedId) {
        if (node == null || node.minOperationId > lastDeletedId) {
            return node;
        }
        Node left = selectAbove(node.left, lastDeletedId);
        Node right = selectAbove(node.right, lastDeletedId);
        return node.entry.operationId() > lastDeletedId ? node.withChildren(left, right) : joinTrees(left, right);
    }

    /** All records of {@code left} precede those of {@code right}. */
    private static @Nullable Node joinTrees(@Nullable Node left, @Nullable Node right) {
        if (left == null || right == null) {
            return left == null ? right : left;
        }
        return left.priority >= right.priority
                ? left.withChildren(left.left, joinTrees(left.right, right))
                : right.withChildren(joinTrees(left, right.left), right.right);
    }

    private static Node createLeaf(TagRecord entry) {
        long priority = 1;
        for (int index = 0; index < entry.fromName().length(); index++) {
            priority = (priority + entry.fromName().charAt(index)) * MULTIPLIER;
            priority ^= priority >>> 32;
        }
        return new Node(null, entry, priority * MULTIPLIER, null);
    }

    private static boolean startsBefore(Node node, String name) {
        return TagNames.compare(node.entry.fromName(), name) < 0;
    }

    /** Returns false for the record of one tag. */
    private static boolean endsAfter(TagRecord entry, String name) {
        return entry.toName() != null && TagNames.compare(name, entry.toName()) < 0;
    }

    private static int getSize(@Nullable Node node) {
        return node == null ? 0 : node.size;
    }

    private static long getMinId(@Nullable Node node) {
        return node == null ? Long.MAX_VALUE : node.minOperationId;
    }
}
