package io.orthant.server.http.endpoint;

import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.http.parameter.Parameters;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tag names and prefixes outside expressions are literal. One that has the syntax of an expression would match nothing without an
 * error, so it is refused unless a tag really has that text.
 */
final class LiteralNames {
    private LiteralNames() {}

    /** The result fails with {@code invalid_request}, whose message ends with {@code outcome}. */
    static CompletableFuture<Void> checkNames(
            QueryCoordinator queries, TagSet tags, ReadOptions options, String outcome) {
        CompletableFuture<Void> result = CompletableFuture.completedFuture(null);
        for (String text :
                Stream.concat(tags.names().stream(), tags.prefixes().stream()).toList()) {
            String advice = findAdvice(text);
            if (advice != null) {
                boolean isPrefix = tags.prefixes().contains(text);
                result = result.thenCompose(_ -> queries.listTags(text, null, 1, options))
                        .thenAccept(listing -> {
                            if (listing.tags().stream()
                                    .noneMatch(tag -> isPrefix || tag.tag().equals(text))) {
                                throw Parameters.createError((isPrefix ? "no tag starts with " : "no tag is named ")
                                        + TagNames.describe(text) + "; " + advice + outcome);
                            }
                        });
            }
        }
        return result;
    }

    private static @Nullable String findAdvice(String text) {
        if (ExpressionExpander.hasRelativeDate(text)) {
            return "only expressions expand relative dates, so write the date out";
        }
        if (text.contains("*")) {
            return "only expressions expand *, so omit the * and pass the text before it as a prefix";
        }
        return text.startsWith("\"") || text.startsWith("'") ? "only expressions need quotes, so omit them" : null;
    }
}
