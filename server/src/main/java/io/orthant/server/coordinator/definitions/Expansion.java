package io.orthant.server.coordinator.definitions;

import io.orthant.server.coordinator.read.context.ReadOptions;
import java.time.LocalDate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The expressions of a request without references and relative dates. Every expression of a caller becomes one before it is
 * evaluated, so this is where its {@link ReadScope} is enforced: the constructor throws {@code forbidden}.
 *
 * @param today null if the request has neither set nor used it
 * @param options those of the request, with the timeout that remains
 */
public record Expansion(List<String> expressions, @Nullable LocalDate today, ReadOptions options) {
    public Expansion {
        for (String expression : expressions) {
            options.scope().checkExpression(expression);
        }
    }

    /** Returns the expression of a request that has one. */
    public String getExpression() {
        return expressions.getFirst();
    }
}
