package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.FusedPass;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * The memory and cursors that one thread reuses for all evaluations. Closing it ends an evaluation; until then its
 * cursors keep the version's files mapped.
 */
final class Workspace implements AutoCloseable {
    /** Enough for a shared pass of typical queries; a wide pattern allocates the rest. */
    private static final int MAX_POOLED_CURSORS = 1024;

    private static final Node[] NO_NODES = {};

    final Scratch scratch = new Scratch();
    final FusedPass pass = new FusedPass();
    /** Receives the results of prefetching loads, so that the JIT keeps them. */
    int prefetchSink;

    private final List<TagCursor> cursors = new ArrayList<>();
    private int usedCursorCount;

    /** Opens cursors for the tags of {@code plan}. */
    Node bind(Plan plan, RangeVersion version) {
        prefetchSink += Boolean.getBoolean("tune.nolookup") ? 0 : version.prefetch(plan.keys);
        return bindIntersection(plan.root, version);
    }

    TagCursor acquireCursor() {
        if (usedCursorCount == cursors.size()) {
            cursors.add(new TagCursor(scratch));
        }
        return cursors.get(usedCursorCount++);
    }

    @Override
    public void close() {
        for (int index = 0; index < usedCursorCount; index++) {
            cursors.get(index).close();
        }
        usedCursorCount = 0;
        if (cursors.size() > MAX_POOLED_CURSORS) {
            cursors.subList(MAX_POOLED_CURSORS, cursors.size()).clear();
        }
        pass.reset();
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
        List<TagCursor> tags = new ArrayList<>(terms.size());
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
        return new Operands(tags.toArray(new TagCursor[0]), nodes.toArray(NO_NODES));
    }

    private void bindTag(TagKey key, RangeVersion version, List<TagCursor> tags) {
        TagCursor cursor = acquireCursor();
        if (cursor.open(version, key)) {
            tags.add(cursor);
        } else {
            cursor.close();
            usedCursorCount--;
        }
    }
}
