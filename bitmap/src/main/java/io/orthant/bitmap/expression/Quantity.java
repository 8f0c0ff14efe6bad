package io.orthant.bitmap.expression;

import java.util.List;

/**
 * A number per user. Without {@code isSum} it is the value of the one {@link Expression.Tag} in {@code terms}, and only that tag's
 * members have it. A sum exists for every known user: a tag that lacks the user adds 0, and a tag that is written twice counts twice.
 */
public record Quantity(List<Expression.TagTerm> terms, boolean isSum) {
    public Quantity {
        terms = List.copyOf(terms);
    }

    public static Quantity ofTag(String name) {
        return new Quantity(List.of(new Expression.Tag(name)), false);
    }
}
