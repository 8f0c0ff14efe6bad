package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Selector;
import io.orthant.bitmap.storage.TagKey;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An expression in canonical form. It is immutable and independent of any range, so threads and ranges share it. Plans are equal if
 * their expressions differ only in spelling, in the order of operands, or in the nesting of unions and intersections.
 */
public final class Plan implements Selector {
    /** The Java heap of a term, or of a tag with a typical name. */
    private static final int PART_BYTES = 96;

    /** The Java heap of the resolved tags, apart from the IDs of the named ones. */
    private static final int RESOLVED_BYTES = 1024;

    /** The resolved tags are kept unless the patterns and tag ranges select more. Most share their IDs with other plans. */
    private static final int MAX_KEPT_MATCHES = 256;

    final Term.Intersection root;

    /** The estimate of the last scan of a whole range, or 0. Threads race on it. */
    int scanCostPerTile;

    private final boolean readsKnownUsers;
    private final int partCount;
    private final boolean hasUnboundedPart;
    private volatile @Nullable ResolvedPlan resolved;

    private Plan(Expression expression, Function<String, TagKey> keyProvider) {
        TermCompiler compiler = new TermCompiler(keyProvider);
        root = compiler.compileIntersection(expression);
        readsKnownUsers = compiler.readsKnownUsers;
        partCount = compiler.partCount;
        hasUnboundedPart = compiler.hasUnboundedPart;
    }

    public static Plan compile(Expression expression) {
        return compile(expression, TagKey::of);
    }

    /** @param keyProvider returns a key of the name, which the caller may share to save its lookups */
    public static Plan compile(Expression expression, Function<String, TagKey> keyProvider) {
        return new Plan(expression, keyProvider);
    }

    /** Returns whether the result depends on the set of known users, as that of {@code NOT a} does. */
    public boolean readsKnownUsers() {
        return readsKnownUsers;
    }

    /** Returns about the Java heap that this plan retains. */
    public long getHeapBytes() {
        return (long) partCount * PART_BYTES + RESOLVED_BYTES;
    }

    /** Returns about the CPU time of a count on {@code version} without shared work, from a sample of its tags. It loads no cold tag. */
    @Override
    public long estimateCostNanos(RangeVersion version) {
        return new CostEstimator(version).estimateTerm(root);
    }

    /** Returns whether so few tags are cheaper than {@code maxNanos} on {@code version}, whatever they hold. It looks at none of them. */
    public boolean isSurelyCheaperThan(long maxNanos, RangeVersion version) {
        return !hasUnboundedPart && partCount * new CostEstimator(version).getMaxTagCost() < maxNanos;
    }

    @Override
    public BooleanSupplier startSelection(RangeVersion version, ObjIntConsumer<long[]> consumer) {
        return new SlicedEvaluation<>(workspace -> startPass(workspace, version, IdInterval.ALL, consumer), () -> true)
                ::runSlice;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other
                || (other instanceof Plan plan && readsKnownUsers == plan.readsKnownUsers && root.equals(plan.root));
    }

    @Override
    public int hashCode() {
        return root.hashCode();
    }

    /** The caller must have retained the version that it reads. */
    ResolvedPlan resolveTags(TagDictionary dictionary, StoredSets.@Nullable Reader storedSets) {
        ResolvedPlan current = resolved;
        if (current == null || !current.isCurrent(dictionary)) {
            current = new ResolvedPlan(root, dictionary, storedSets, current);
            resolved = current.factors.isEmpty() || current.tagCount <= partCount + MAX_KEPT_MATCHES ? current : null;
        }
        return current;
    }

    /** Writes the IDs of the named tags of the root's small groups to {@code tagIds}, as far as they fit, and returns their count. */
    int findLeadingTags(TagDictionary dictionary, int[] tagIds) {
        int count = 0;
        for (int index = 0; index < root.getFactorCount(); index++) {
            if (root.getFactor(index) instanceof Term.Group group
                    && group.tags().size() <= Math.min(GroupFrame.LEADING_TAG_COUNT, tagIds.length - count)) {
                for (int tagIndex = 0; tagIndex < group.tags().size(); tagIndex++) {
                    tagIds[count++] = group.tags().get(tagIndex).findId(dictionary);
                }
            }
        }
        return count;
    }

    /** Returns an operation that gives {@code consumer} the words of the result, tile by tile. It may omit empty tiles. */
    Operation startPass(
            Workspace workspace, RangeVersion version, IdInterval interval, ObjIntConsumer<long[]> consumer) {
        long[] words = new long[Bitsets.WORDS];
        return new PassRunner(
                workspace, List.of(this), version, interval, CountOptions.DEFAULT, (_, node, fromTile) -> {
                    int toTile = node.pass.getSpanEnd(fromTile);
                    long position = workspace.scratch.getPosition();
                    long result = workspace.allocateBitsets(toTile - fromTile);
                    node.writeSpan(result, fromTile, toTile, Node.Candidates.ALL_ROWS);
                    for (int tile = fromTile; tile < toTile; tile++) {
                        Memory.read(result + (long) (tile - fromTile) * Bitsets.BYTES, words);
                        consumer.accept(words, tile);
                        workspace.cost += Costs.RESULT_TILE;
                    }
                    workspace.scratch.releaseTo(position);
                    return toTile;
                });
    }
}
