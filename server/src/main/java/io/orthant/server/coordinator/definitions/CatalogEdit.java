package io.orthant.server.coordinator.definitions;

import io.netty.buffer.ByteBufUtil;
import io.orthant.bitmap.expression.ExpressionExpander;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.CatalogUpdate;
import io.orthant.server.replica.definitions.StoredDefinition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Plans the updates of {@code catalog}, and checks the rules that concern several definitions. */
record CatalogEdit(Catalog catalog) {
    /** Every image of every range holds the catalog, compressed. */
    private static final int MAX_DEFINITION_COUNT = 20_000;

    private static final int MAX_TEXT_BYTES = 4 << 20;

    private static final int MAX_LISTED_NAME_COUNT = 5;

    CatalogUpdate putDefinitions(Map<String, StoredDefinition> definitions, String timeZone) {
        CatalogUpdate update =
                new CatalogUpdate(catalog.getVersion() + 1, false, timeZone, new TreeMap<>(definitions), List.of());
        Map<String, StoredDefinition> result = catalog.applyUpdate(update).getDefinitions();
        long textBytes = result.entrySet().stream()
                .mapToLong(entry -> (long) ByteBufUtil.utf8Bytes(entry.getKey())
                        + ByteBufUtil.utf8Bytes(entry.getValue().expression())
                        + ByteBufUtil.utf8Bytes(entry.getValue().description()))
                .sum();
        if (result.size() > MAX_DEFINITION_COUNT || textBytes > MAX_TEXT_BYTES) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the cluster would have " + result.size() + " definitions with " + textBytes
                            + " bytes of text; the limits are " + MAX_DEFINITION_COUNT + " and " + MAX_TEXT_BYTES);
        }
        return update;
    }

    CatalogUpdate deleteDefinition(String name, VisibleDefinitions visible) {
        if (!catalog.getDefinitions().containsKey(name)) {
            throw new OrthantException(ErrorCode.NOT_FOUND, visible.describeUnknownName(name));
        }
        List<String> dependents = catalog.getDefinitions().entrySet().stream()
                .filter(entry -> ExpressionExpander.listReferences(
                                entry.getValue().expression())
                        .contains(name))
                .map(entry -> visible.isVisible(entry.getKey())
                        ? ExpressionExpander.formatReference(entry.getKey())
                        : "a definition of another group")
                .toList();
        if (!dependents.isEmpty()) {
            int otherCount = dependents.size() - MAX_LISTED_NAME_COUNT;
            throw new OrthantException(
                    ErrorCode.CONFLICT,
                    ExpressionExpander.formatReference(name) + " is used by "
                            + dependents.stream().limit(MAX_LISTED_NAME_COUNT).collect(Collectors.joining(", "))
                            + (otherCount > 0 ? " and " + otherCount + " more" : "")
                            + "; change or delete those first");
        }
        return new CatalogUpdate(
                catalog.getVersion() + 1, false, catalog.getTimeZone(), new TreeMap<>(), List.of(name));
    }
}
