package io.orthant.server.coordinator.definitions;

import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.replica.definitions.StoredDefinition;
import org.jspecify.annotations.Nullable;

/** The content that a definition must have for a change to apply. A null component accepts any. */
public record DefinitionCondition(
        @Nullable String expression, @Nullable String description) {
    public static final DefinitionCondition NONE = new DefinitionCondition(null, null);

    /** Throws {@code conflict} unless it holds. A definition that the caller cannot see counts as absent. */
    void checkDefinition(String name, VisibleDefinitions visible) {
        if (equals(NONE)) {
            return;
        }
        StoredDefinition current = visible.findDefinition(name);
        String problem;
        if (current == null) {
            problem = "does not exist, so it cannot match if_expression or if_description";
        } else if (expression != null && !expression.equals(current.expression())) {
            problem = "has another expression than if_expression";
        } else if (description != null && !description.equals(current.description())) {
            problem = "has another description than if_description";
        } else {
            return;
        }
        throw new OrthantException(ErrorCode.CONFLICT, ExpressionExpander.formatReference(name) + " " + problem);
    }
}
