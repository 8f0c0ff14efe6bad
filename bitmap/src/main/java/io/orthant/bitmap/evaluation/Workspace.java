package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.BitsetLoader;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagCache;
import io.orthant.bitmap.storage.TagCursor;
import io.orthant.bitmap.storage.TagKey;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The memory and cursors that one thread reuses for all evaluations. Closing it ends an evaluation; until then its
 * cursors keep the version's files mapped.
 */
final class Workspace implements AutoCloseable {
    /** A pattern that would take an evaluation past this many cursors, about 3 MB, becomes a {@link WidePattern}. */
    static final int MAX_CURSORS = 8192;

    /** Enough for a shared pass of typical queries. */
    private static final int MAX_POOLED_CURSORS = 1536;

    /** The lists of more tags would evict each other from the L2 cache. */
    private static final int MAX_PREFETCHED_CURSORS = 64;

    /** 3.5 MiB; further wide patterns visit their tags once per chunk, and further clauses concatenate no lists. */
    private static final int MAX_WINDOW_BLOCKS = 448;
    /** Enough for a shared pass of typical queries. */
    private static final int MAX_POOLED_TABLE_LENGTH = 1 << 17;

    final Scratch scratch = new Scratch();
    final Scratch spanScratch = new Scratch(Bitsets.MAX_SPAN_CHUNKS);
    final long[] containers = new long[TagCursor.WINDOW_CHUNKS];
    final Program program = new Program();
    final DeferredCounts deferredCounts = new DeferredCounts();
    final BitsetLoader loader = new BitsetLoader();

    /** The tables of all clauses. */
    long[] table = new long[0];

    private int tableLength;
    private final TagCache cache;
    private final Scratch windowBlocks = new Scratch();
    private final List<TagCursor> cursors = new ArrayList<>();
    private int usedCursorCount;
    /** Counts a shared cursor once per use, since each takes room in the table. */
    private int boundTagCount;
    /** Null unless several plans are bound. */
    private @Nullable Map<TagKey, TagCursor> sharedCursors;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private int prefetchSink;

    Workspace(TagCache cache) {
        this.cache = cache;
    }

    /** Makes the plans that are bound from now on, all to the same version, open each tag only once. */
    void shareCursors() {
        sharedCursors = new HashMap<>();
    }

    /** Opens cursors for the tags of {@code plan}. */
    IntersectionNode bind(Plan plan, RangeVersion version) {
        cache.recordEvaluation(version);
        prefetchSink += cache.prefetch(version, plan.keys);
        return bindIntersection(plan.root, version);
    }

    TagCursor acquireCursor() {
        if (usedCursorCount == cursors.size()) {
            cursors.add(new TagCursor(scratch));
        }
        return cursors.get(usedCursorCount++);
    }

    /** Reserves {@code length} elements of {@link #table}, which it may replace, and returns the index of the first. */
    int allocateTable(int length) {
        tableLength += length;
        if (tableLength > table.length) {
            table = Arrays.copyOf(table, 2 * tableLength);
        }
        return tableLength - length;
    }

    /** Returns a block that stays reserved until the evaluation ends, or 0 if too many are. */
    long acquireWindowBlock() {
        return windowBlocks.getDepth() < MAX_WINDOW_BLOCKS ? windowBlocks.push() : 0;
    }

    int getUsedCursorCount() {
        return usedCursorCount;
    }

    /** Loads the lists of the cursors with indexes in {@code [from, to)} ahead, since one by one their cache misses add up. */
    void prefetchLists(int from, int to, long chunkIndex) {
        for (int index = from; index < Math.min(to, from + MAX_PREFETCHED_CURSORS); index++) {
            prefetchSink += cursors.get(index).prefetch(chunkIndex);
        }
    }

    @Override
    public void close() {
        try {
            releaseResources();
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    private void releaseResources() {
        for (int index = 0; index < usedCursorCount; index++) {
            cursors.get(index).close();
        }
        usedCursorCount = 0;
        boundTagCount = 0;
        if (cursors.size() > MAX_POOLED_CURSORS) {
            cursors.subList(MAX_POOLED_CURSORS, cursors.size()).clear();
        }
        tableLength = 0;
        if (table.length > MAX_POOLED_TABLE_LENGTH) {
            table = new long[0];
        }
        sharedCursors = null;
        program.reset();
        loader.reset();
        deferredCounts.reset();
        windowBlocks.popTo(0);
        spanScratch.popTo(0);
        scratch.popTo(0);
    }

    private IntersectionNode bindIntersection(Term.Intersection term, RangeVersion version) {
        UnionClause[] clauses = new UnionClause[term.unions().size() + 1];
        for (int index = 0; index < clauses.length; index++) {
            List<Term> terms = index < clauses.length - 1 ? term.unions().get(index) : term.excluded();
            clauses[index] = new UnionClause(this, bindOperands(terms, version, true));
        }
        return new IntersectionNode(this, clauses);
    }

    private Operands bindOperands(List<Term> terms, RangeVersion version, boolean isUnion) {
        List<TagCursor> tags = new ArrayList<>(terms.size());
        List<Node> nodes = new ArrayList<>(0);
        for (Term term : terms) {
            switch (term) {
                case Term.Tag tag -> tags.add(bindTag(tag.key(), version));
                case Term.Pattern(String prefix) -> {
                    int freeCount = Math.max(0, MAX_CURSORS - boundTagCount);
                    List<TagKey> keys = version.streamTags(prefix, null)
                            .limit(freeCount + 1L)
                            .toList();
                    if (keys.size() <= freeCount) {
                        keys.forEach(key -> tags.add(bindTag(key, version)));
                    } else {
                        nodes.add(new WidePattern(this, version, prefix, isUnion ? acquireWindow() : new long[0]));
                    }
                }
                case Term.Intersection intersection -> nodes.add(bindIntersection(intersection, version));
                case Term.AtLeast(int threshold, List<Term> operands) ->
                    nodes.add(new CounterNode(scratch, bindOperands(operands, version, false), threshold));
                case Term.Xor xor ->
                    nodes.add(new CounterNode(scratch, bindOperands(xor.operands(), version, false), 1));
            }
        }
        return new Operands(tags.toArray(new TagCursor[0]), nodes.toArray(new Node[0]));
    }

    private TagCursor bindTag(TagKey key, RangeVersion version) {
        boundTagCount++;
        TagCursor cursor = sharedCursors == null ? null : sharedCursors.get(key);
        if (cursor == null) {
            cursor = acquireCursor();
            cursor.openCached(version, key, cache);
            if (sharedCursors != null) {
                sharedCursors.put(key, cursor);
            }
        }
        return cursor;
    }

    private long[] acquireWindow() {
        int length = windowBlocks.getDepth() < MAX_WINDOW_BLOCKS ? WidePattern.WINDOW_CHUNKS : 0;
        return LongStream.generate(windowBlocks::push).limit(length).toArray();
    }
}
