package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Function;

/**
 * Translates an expression into its canonical form. It flattens nested unions and intersections, removes their repeated operands,
 * unites the negated operands of an intersection, and sorts all operands. So the spelling and the order of operands do not matter.
 */
final class TermCompiler {
    /** Two operands with equal hashes may stay in either order, which only costs their sharing. */
    private static final Comparator<Object> HASH_ORDER = Comparator.comparingInt(Object::hashCode);

    boolean readsKnownUsers;

    /** The tags, matchers and terms so far. */
    int partCount;

    /** Whether a part may cost more than one tag, as a matcher or a condition does. */
    boolean hasUnboundedPart;

    private final Function<String, TagKey> keyProvider;

    TermCompiler(Function<String, TagKey> keyProvider) {
        this.keyProvider = keyProvider;
    }

    Term.Intersection compileIntersection(Expression expression) {
        Factors factors = new Factors();
        factors.addFactor(expression, false);
        partCount++;
        // Every tag is a subset of the known users, so those are read only if nothing else bounds the result.
        if (factors.included.isEmpty()) {
            factors.included.add(Term.KNOWN_USERS);
            readsKnownUsers |= !factors.hasBoundedCondition;
        }
        List<Term> included = sortOperands(factors.included, true);
        included.addAll(sortOperands(factors.includedLeaves, true));
        List<Term> excluded = sortOperands(factors.excludedLeaves, true);
        if (!factors.excluded.isEmpty()) {
            excluded.add(compileGroup(1, factors.excluded));
        }
        return Term.Intersection.of(included, excluded);
    }

    private Term compileTerm(Expression expression) {
        return switch (expression) {
            case Expression.TagTerm _, Expression.All _ -> compileGroup(1, List.of(expression));
            case Expression.Or or -> compileGroup(1, or.operands());
            case Expression.Xor xor -> compileGroup(Term.Group.PARITY, xor.operands());
            case Expression.AtLeast atLeast -> compileGroup(atLeast.threshold(), atLeast.operands());
            default -> {
                Term.Intersection intersection = compileIntersection(expression);
                yield intersection.getFactorCount() == 1 ? intersection.getFactor(0) : intersection;
            }
        };
    }

    private Term compileGroup(int threshold, List<Expression> operands) {
        List<TagKey> tags = new ArrayList<>();
        List<Expression.TagMatcher> matchers = new ArrayList<>();
        List<Term> subterms = new ArrayList<>();
        boolean isUnion = threshold == 1;
        for (Expression operand : operands) {
            switch (operand) {
                case Expression.Tag tag -> tags.add(keyProvider.apply(tag.name()));
                case Expression.TagMatcher matcher -> matchers.add(matcher);
                case Expression.All _ -> {
                    tags.add(TagKey.KNOWN_USERS);
                    readsKnownUsers = true;
                }
                default -> {
                    Term term = compileTerm(operand);
                    if (isUnion && term instanceof Term.Group group && group.isUnion()) {
                        tags.addAll(group.tags());
                        matchers.addAll(group.matchers());
                        subterms.addAll(group.subterms());
                    } else {
                        subterms.add(term);
                    }
                }
            }
        }
        partCount += 1 + operands.size();
        hasUnboundedPart |= !matchers.isEmpty();
        if (matchers.isEmpty() && threshold > tags.size() + subterms.size()) {
            return Term.EMPTY;
        }
        if (isUnion && tags.isEmpty() && matchers.isEmpty() && subterms.size() == 1) {
            return subterms.getFirst();
        }
        return Term.Group.of(
                threshold,
                sortOperands(tags, isUnion),
                sortOperands(matchers, isUnion),
                sortOperands(subterms, isUnion));
    }

    private static <T> List<T> sortOperands(List<T> operands, boolean removesRepeats) {
        if (operands.size() < 2) {
            return operands;
        }
        List<T> sorted = removesRepeats ? new ArrayList<>(new LinkedHashSet<>(operands)) : operands;
        sorted.sort(HASH_ORDER);
        return sorted;
    }

    private final class Factors {
        final List<Term> included = new ArrayList<>();
        final List<Term> includedLeaves = new ArrayList<>();
        final List<Term> excludedLeaves = new ArrayList<>();
        final List<Expression> excluded = new ArrayList<>();
        boolean hasBoundedCondition;

        void addFactor(Expression expression, boolean isExcluded) {
            switch (expression) {
                case Expression.Not not -> addFactor(not.operand(), !isExcluded);
                case Expression.Sample sample -> addCondition(SampleCondition.of(sample), isExcluded);
                case Expression.All _ when !isExcluded -> {}
                case Expression.And and
                when !isExcluded -> and.operands().forEach(operand -> addFactor(operand, false));
                case Expression.Comparison comparison -> addCondition(new ComparisonCondition(comparison), isExcluded);
                default -> {
                    if (isExcluded) {
                        excluded.add(expression);
                    } else {
                        included.add(compileTerm(expression));
                    }
                }
            }
        }

        private void addCondition(Condition condition, boolean isExcluded) {
            (isExcluded ? excludedLeaves : includedLeaves).add(new Term.Leaf(condition));
            hasBoundedCondition |= !isExcluded && !condition.acceptsUntaggedRows();
            hasUnboundedPart = true;
            partCount += 1 + condition.listTagTerms().size();
        }
    }
}
