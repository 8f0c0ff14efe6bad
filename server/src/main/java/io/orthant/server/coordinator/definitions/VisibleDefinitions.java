package io.orthant.server.coordinator.definitions;

import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.read.service.NearMatches;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.StoredDefinition;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of a catalog that exist for one caller: those with a readable name that use only readable tags and visible
 * definitions. One thread at a time may use it.
 */
public final class VisibleDefinitions {
    private final Catalog catalog;
    private final ReadScope scope;
    private final LocalDate today;
    private final Map<String, Boolean> visibilityByName = new HashMap<>();

    public VisibleDefinitions(Catalog catalog, ReadScope scope, LocalDate today) {
        this.catalog = catalog;
        this.scope = scope;
        this.today = today;
    }

    public boolean isVisible(String name) {
        return isVisible(name, 0);
    }

    @Nullable
    StoredDefinition findDefinition(String name) {
        return isVisible(name) ? catalog.getDefinitions().get(name) : null;
    }

    ExpressionExpander createExpander() {
        return new ExpressionExpander(
                name -> {
                    StoredDefinition definition = findDefinition(name);
                    if (definition == null) {
                        throw new IllegalArgumentException(describeUnknownName(name));
                    }
                    return definition.expression();
                },
                today);
    }

    String describeUnknownName(String name) {
        List<String> matches = NearMatches.selectNearest(
                        name,
                        catalog.getDefinitions().keySet().stream()
                                .filter(scope::canRead)
                                .toList())
                .stream()
                .filter(this::isVisible)
                .map(ExpressionExpander::formatReference)
                .toList();
        return "unknown definition " + TagNames.describe(name)
                + (matches.isEmpty() ? "" : " (did you mean " + String.join(" or ", matches) + "?)");
    }

    private boolean isVisible(String name, int depth) {
        StoredDefinition definition = catalog.getDefinitions().get(name);
        if (definition == null || scope.readsAllTags()) {
            return definition != null;
        }
        if (depth > ExpressionParser.MAX_DEPTH || !scope.canRead(name)) {
            return false;
        }
        Boolean isVisible = visibilityByName.get(name);
        if (isVisible == null) {
            String text = definition.expression();
            isVisible = scope.findUnreadableOperand(ExpressionExpander.parseOwnOperands(text, today)) == null
                    && ExpressionExpander.listReferences(text).stream().allMatch(used -> isVisible(used, depth + 1));
            visibilityByName.put(name, isVisible);
        }
        return isVisible;
    }
}
