package io.orthant.client.api;

import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One axis of a crosstab: either the tags with {@code prefix}, or {@code expressions}. */
public record Dimension(@Nullable String prefix, @Nullable List<NamedExpression> expressions) {
    public record NamedExpression(String name, String expression) {}

    /** A semicolon inside a quoted name separates nothing. As in an expression, any quote of its family closes a typographic one. */
    private static final Pattern LIST_ITEM = Pattern.compile("(?:([\"'])(?:\\\\.|(?!\\1).)*+\\1"
            + "|[“”„‟«»](?:\\\\.|[^\"“”„‟«»])*+[\"“”„‟«»]|[‘’‚‛‹›](?:\\\\.|[^'‘’‚‛‹›])*+['‘’‚‛‹›]|[^;])++");

    /** Reads a prefix that is followed by {@code *}, or else expressions between semicolons, each of which is its own name. */
    public static Dimension parse(String text) {
        String stripped = text.strip();
        if (stripped.endsWith("*")) {
            return ofPrefix(stripped.substring(0, stripped.length() - 1));
        }
        return ofExpressions(LIST_ITEM
                .matcher(text)
                .results()
                .map(item -> item.group().strip())
                .filter(item -> !item.isEmpty())
                .map(item -> new NamedExpression(item, item))
                .toList());
    }

    public static Dimension ofPrefix(String prefix) {
        return new Dimension(prefix, null);
    }

    public static Dimension ofExpressions(List<NamedExpression> expressions) {
        return new Dimension(null, List.copyOf(expressions));
    }
}
