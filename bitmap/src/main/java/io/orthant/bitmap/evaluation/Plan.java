package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Selector;
import io.orthant.bitmap.storage.TagKey;
import java.util.ArrayList;
import java.util.List;

/** A compiled expression. It is immutable and independent of any range, so threads and ranges share it. */
public final class Plan implements Selector {
    private static final Term KNOWN_USERS = new Term.Tag(TagKey.KNOWN_USERS);

    final Term.Intersection root;
    final TagKey[] keys;
    private final List<String> prefixes;

    private Plan(Expression expression) {
        root = compileIntersection(expression);
        keys = expression.listTags().stream().map(TagKey::of).toArray(TagKey[]::new);
        prefixes = expression.listPrefixes();
    }

    public static Plan compile(Expression expression) {
        return new Plan(expression);
    }

    /** Returns whether the plan contains a prefix pattern, whose cost is unbounded. */
    public boolean hasPatterns() {
        return !prefixes.isEmpty();
    }

    /** Returns whether {@code version} knows every tag that the plan names, and a tag for each pattern. */
    public boolean hasAllOperands(RangeVersion version) {
        for (TagKey key : keys) {
            if (!version.hasTag(key)) {
                return false;
            }
        }
        return prefixes.isEmpty() || prefixes.stream().allMatch(version::hasTagWithPrefix);
    }

    @Override
    public IdSet selectAll(RangeVersion version) {
        return Evaluator.getForCurrentThread()
                .select(this, version, IdInterval.ALL, Long.MAX_VALUE, Integer.MAX_VALUE)
                .ids();
    }

    /** Every tag is a subset of the known users, so those are read only if nothing else bounds the result. */
    private static Term.Intersection compileIntersection(Expression expression) {
        List<List<Term>> unions = new ArrayList<>();
        List<Term> excluded = new ArrayList<>();
        collectClauses(expression, unions, excluded);
        return new Term.Intersection(unions.isEmpty() ? List.of(List.of(KNOWN_USERS)) : unions, excluded);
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
        return expression.getChildren().stream()
                .flatMap(operand -> compileUnion(operand).stream())
                .toList();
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
