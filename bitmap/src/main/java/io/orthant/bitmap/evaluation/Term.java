package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.TagKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of an expression in canonical form; see {@link TermCompiler}. Terms are immutable. Those with children hold their hash as
 * their first component, so that comparing two different ones takes constant time.
 */
sealed interface Term {
    Group KNOWN_USERS = Group.of(1, List.of(TagKey.KNOWN_USERS), List.of(), List.of());
    Group EMPTY = Group.of(1, List.of(), List.of(), List.of());

    /**
     * The rows in at least {@code threshold} operands, or with {@link #PARITY} in an odd number. A matcher is one operand per tag.
     *
     * @param family the {@link ColumnTags family} of all tags and matchers, or null if they have none in common
     */
    record Group(
            int hash,
            int threshold,
            List<TagKey> tags,
            List<Expression.TagMatcher> matchers,
            List<Term> subterms,
            @Nullable String family)
            implements Term {
        static final int PARITY = 0;

        static Group of(int threshold, List<TagKey> tags, List<Expression.TagMatcher> matchers, List<Term> subterms) {
            int hash = ((threshold * 31 + tags.hashCode()) * 31 + matchers.hashCode()) * 31 + subterms.hashCode();
            return new Group(
                    mixBits(hash),
                    threshold,
                    List.copyOf(tags),
                    List.copyOf(matchers),
                    List.copyOf(subterms),
                    ColumnTags.findFamily(tags, matchers));
        }

        /** Returns whether a row in {@code count} operands is a member of a group with {@code threshold}. */
        static boolean acceptsCount(int threshold, long count) {
            return threshold == PARITY ? (count & 1) != 0 : count >= threshold;
        }

        boolean isUnion() {
            return threshold == 1;
        }

        @SuppressWarnings("ReferenceEquality") // Plans that are compared with themselves are common.
        @Override
        public boolean equals(Object other) {
            return this == other
                    || (other instanceof Group group
                            && hash == group.hash
                            && threshold == group.threshold
                            && tags.equals(group.tags)
                            && matchers.equals(group.matchers)
                            && subterms.equals(group.subterms));
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** The rows in all {@code included} terms, of which the first is no leaf, and in no {@code excluded} one. */
    record Intersection(int hash, List<Term> included, List<Term> excluded) implements Term {
        static Intersection of(List<Term> included, List<Term> excluded) {
            return new Intersection(
                    mixBits(included.hashCode() * 31 - excluded.hashCode()),
                    List.copyOf(included),
                    List.copyOf(excluded));
        }

        int getFactorCount() {
            return included.size() + excluded.size();
        }

        /** The included factors come first. */
        Term getFactor(int index) {
            return isExcluded(index) ? excluded.get(index - included.size()) : included.get(index);
        }

        boolean isExcluded(int index) {
            return index >= included.size();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Intersection intersection
                    && hash == intersection.hash
                    && included.equals(intersection.included)
                    && excluded.equals(intersection.excluded);
        }

        @Override
        public int hashCode() {
            return hash;
        }
    }

    /** Occurs only as a factor of an {@link Intersection}. */
    record Leaf(Condition condition) implements Term {}

    private static int mixBits(int hash) {
        return Integer.rotateLeft(hash * 0x9E3779B9, 15);
    }
}
