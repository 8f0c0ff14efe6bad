package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Selector;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** A compiled expression. It is immutable and independent of any range, so threads and ranges share it. */
public final class Plan implements Selector {
    /** Each union of an intersection takes two scratch blocks at the same time, so longer ones are nested. */
    private static final int MAX_UNIONS = 32;

    private static final Term KNOWN_USERS = new Term.Tag(TagKey.KNOWN_USERS);

    final Term.Intersection root;
    final TagKey[] keys;
    private final boolean hasPatterns;

    private Plan(Expression expression) {
        root = compileIntersection(expression);
        List<TagKey> keyList = new ArrayList<>();
        hasPatterns = collectKeys(List.of(root), keyList);
        keys = keyList.toArray(new TagKey[0]);
    }

    public static Plan compile(Expression expression) {
        return new Plan(expression);
    }

    /** Returns whether the result depends on the set of known users, as that of {@code NOT a} does. */
    public boolean readsKnownUsers() {
        return List.of(keys).contains(TagKey.KNOWN_USERS);
    }

    boolean hasPatterns() {
        return hasPatterns;
    }

    @Override
    public IdSet selectAll(RangeVersion version) {
        return Evaluator.getForCurrentThread()
                .select(this, version, IdInterval.ALL, Long.MAX_VALUE, Integer.MAX_VALUE)
                .ids();
    }

    /** Adds the tags of {@code terms} to {@code keys}, and returns whether the terms have a pattern. */
    private static boolean collectKeys(List<Term> terms, List<TagKey> keys) {
        boolean hasPattern = false;
        for (Term term : terms) {
            switch (term) {
                case Term.Tag tag -> keys.add(tag.key());
                case Term.Pattern _ -> hasPattern = true;
                case Term.AtLeast atLeast -> hasPattern |= collectKeys(atLeast.operands(), keys);
                case Term.Xor xor -> hasPattern |= collectKeys(xor.operands(), keys);
                case Term.Intersection intersection -> {
                    for (List<Term> union : intersection.unions()) {
                        hasPattern |= collectKeys(union, keys);
                    }
                    hasPattern |= collectKeys(intersection.excluded(), keys);
                }
            }
        }
        return hasPattern;
    }

    /** Every tag is a subset of the known users, so those are read only if nothing else bounds the result. */
    private static Term.Intersection compileIntersection(Expression expression) {
        List<List<Term>> unions = new ArrayList<>();
        List<Term> excluded = new ArrayList<>();
        collectClauses(expression, unions, excluded);
        return createIntersection(
                unions.isEmpty() ? List.of(List.of(KNOWN_USERS)) : List.copyOf(new LinkedHashSet<>(unions)),
                List.copyOf(new LinkedHashSet<>(excluded)));
    }

    private static Term.Intersection createIntersection(List<List<Term>> unions, List<Term> excluded) {
        if (unions.size() <= MAX_UNIONS) {
            return new Term.Intersection(unions, excluded);
        }
        List<List<Term>> outer = new ArrayList<>(unions.subList(0, MAX_UNIONS));
        outer.add(List.of(createIntersection(unions.subList(MAX_UNIONS, unions.size()), List.of())));
        return new Term.Intersection(outer, excluded);
    }

    private static void collectClauses(Expression expression, List<List<Term>> unions, List<Term> excluded) {
        switch (expression) {
            case Expression.All _ -> {}
            case Expression.And and -> and.operands().forEach(operand -> collectClauses(operand, unions, excluded));
            case Expression.Not(Expression.Not(Expression operand)) -> collectClauses(operand, unions, excluded);
            case Expression.Not not -> excluded.addAll(compileUnion(not.operand()));
            default -> unions.add(compileUnion(expression));
        }
    }

    private static List<Term> compileUnion(Expression expression) {
        if (!isUnion(expression)) {
            return List.of(compileOperand(expression));
        }
        Set<Term> terms = new LinkedHashSet<>();
        for (Expression operand : expression.getChildren()) {
            terms.addAll(compileUnion(operand));
        }
        return List.copyOf(terms);
    }

    private static Term compileOperand(Expression expression) {
        return switch (expression) {
            case Expression.Tag tag -> new Term.Tag(TagKey.of(tag.name()));
            case Expression.Pattern pattern -> new Term.Pattern(pattern.prefix());
            case Expression.All _ -> KNOWN_USERS;
            case Expression.Xor xor -> new Term.Xor(compileOperands(xor));
            case Expression.AtLeast atLeast
            when !isUnion(atLeast) -> new Term.AtLeast(atLeast.threshold(), compileOperands(atLeast));
            default -> compileIntersection(expression);
        };
    }

    private static List<Term> compileOperands(Expression expression) {
        return expression.getChildren().stream().map(Plan::compileOperand).toList();
    }

    private static boolean isUnion(Expression expression) {
        return expression instanceof Expression.Or
                || (expression instanceof Expression.AtLeast atLeast && atLeast.threshold() == 1);
    }
}
