package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One axis of a crosstab: either the tags with {@code prefix}, or {@code expressions}. */
public record Dimension(@Nullable String prefix, @Nullable List<NamedExpression> expressions) {
    public record NamedExpression(String name, String expression) {}

    public static Dimension ofPrefix(String prefix) {
        return new Dimension(prefix, null);
    }

    public static Dimension ofExpressions(List<NamedExpression> expressions) {
        return new Dimension(null, List.copyOf(expressions));
    }
}
