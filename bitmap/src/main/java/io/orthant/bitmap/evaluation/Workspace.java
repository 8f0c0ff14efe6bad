package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetCopier;
import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The memory and cursors that one thread reuses for all evaluations. Closing it ends an evaluation; until then its
 * cursors keep the version's files mapped.
 */
final class Workspace implements AutoCloseable {
    /** Enough for a shared pass of typical queries; a wide pattern allocates the rest. */
    private static final int MAX_POOLED_LEAVES = 1024;

    /** 2 MiB; further bitsets are added to their clause one by one. */
    private static final int MAX_LEAF_BLOCKS = 256;

    /** The lists of more tags would evict each other from the L2 cache. */
    private static final int MAX_PREFETCHED_LEAVES = 256;

    private static final Node[] NO_NODES = {};

    final Scratch scratch = new Scratch();
    final FusedPass pass = new FusedPass();
    /** Receives the results of prefetching loads, so that the JIT keeps them. */
    int prefetchSink;

    private final Scratch leafBlocks = new Scratch();
    private final BitsetCopier copier = new BitsetCopier();
    private final Leaf[] unfinishedCopies = new Leaf[MAX_LEAF_BLOCKS];
    private int unfinishedCount;

    private final List<Leaf> leaves = new ArrayList<>();
    private int usedLeafCount;
    private long nextPrefetchChunk;
    /** Null unless several plans are bound. */
    private @Nullable Map<TagKey, Leaf> sharedLeaves;

    /** Makes the plans that are bound from now on share their leaves. They must all be bound to the same version. */
    void shareLeaves() {
        sharedLeaves = new HashMap<>();
    }

    /** Opens cursors for the tags of {@code plan}. */
    Node bind(Plan plan, RangeVersion version) {
        prefetchSink += LOOKUP ? version.prefetch(plan.keys) : 0;
        return bindIntersection(plan.root, version);
    }

    private static final boolean LOOKUP = !Boolean.getBoolean("tune.nolookup");
    private static final boolean PREFETCH = !Boolean.getBoolean("tune.noprefetch");

    Leaf acquireLeaf() {
        if (usedLeafCount == leaves.size()) {
            leaves.add(new Leaf(new TagCursor(scratch)));
        }
        Leaf leaf = leaves.get(usedLeafCount++);
        leaf.block = 0;
        leaf.copiedChunk = -1;
        return leaf;
    }

    /** Call before evaluating a chunk. Loads the lists of all tags ahead, since one by one their cache misses add up. */
    void prefetchLists(long chunkIndex) {
        if (chunkIndex >= nextPrefetchChunk && PREFETCH) {
            nextPrefetchChunk = chunkIndex + TagCursor.PREFETCH_CHUNKS - chunkIndex % TagCursor.PREFETCH_CHUNKS;
            for (int index = 0; index < Math.min(usedLeafCount, MAX_PREFETCHED_LEAVES); index++) {
                prefetchSink += leaves.get(index).cursor.prefetch(chunkIndex);
            }
        }
    }

    /** Makes the leaf's block hold its loaded chunk after {@link #finishCopies}; returns false if no block is left. */
    boolean beginCopy(Leaf leaf, long chunkIndex) {
        if (leaf.block == 0) {
            if (leafBlocks.getDepth() == MAX_LEAF_BLOCKS) {
                return false;
            }
            leaf.block = leafBlocks.push();
        }
        if (leaf.copiedChunk != chunkIndex) {
            leaf.copiedChunk = chunkIndex;
            leaf.cursor.beginCopy(leaf.block, copier);

            unfinishedCopies[unfinishedCount++] = leaf;
        }
        return true;
    }

    void finishCopies() {
        copier.flush();
        for (int index = 0; index < unfinishedCount; index++) {
            unfinishedCopies[index].cursor.finishCopy(unfinishedCopies[index].block);
        }
        unfinishedCount = 0;
    }

    @Override
    public void close() {
        for (int index = 0; index < usedLeafCount; index++) {
            leaves.get(index).cursor.close();
        }
        usedLeafCount = 0;
        nextPrefetchChunk = 0;
        if (leaves.size() > MAX_POOLED_LEAVES) {
            leaves.subList(MAX_POOLED_LEAVES, leaves.size()).clear();
        }
        sharedLeaves = null;
        unfinishedCount = 0;
        copier.reset();
        pass.reset();
        leafBlocks.popTo(0);
        scratch.popTo(0);
        Reference.reachabilityFence(this);
    }

    private Node bindIntersection(Term.Intersection term, RangeVersion version) {
        Operands[] clauses = new Operands[term.unions().size() + 1];
        for (int index = 0; index < clauses.length - 1; index++) {
            clauses[index] = bindOperands(term.unions().get(index), version);
        }
        clauses[clauses.length - 1] = bindOperands(term.excluded(), version);
        return new IntersectionNode(this, clauses);
    }

    private Operands bindOperands(List<Term> terms, RangeVersion version) {
        List<Leaf> tags = new ArrayList<>(terms.size());
        List<Node> nodes = new ArrayList<>();
        for (Term term : terms) {
            switch (term) {
                case Term.Tag tag -> bindTag(tag.key(), version, tags);
                case Term.Pattern pattern ->
                    version.streamTags(pattern.prefix(), null).forEach(key -> bindTag(key, version, tags));
                case Term.Intersection intersection -> nodes.add(bindIntersection(intersection, version));
                case Term.AtLeast atLeast ->
                    nodes.add(new CounterNode(scratch, bindOperands(atLeast.operands(), version), atLeast.threshold()));
                case Term.Xor xor -> nodes.add(new CounterNode(scratch, bindOperands(xor.operands(), version), 1));
            }
        }
        return new Operands(tags.toArray(new Leaf[0]), nodes.toArray(NO_NODES));
    }

    private void bindTag(TagKey key, RangeVersion version, List<Leaf> tags) {
        Leaf leaf = sharedLeaves == null ? null : sharedLeaves.get(key);
        if (leaf == null) {
            leaf = acquireLeaf();
            leaf.cursor.open(version, key);
            if (sharedLeaves != null) {
                sharedLeaves.put(key, leaf);
            }
        }
        tags.add(leaf);
    }
}
