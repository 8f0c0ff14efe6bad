package io.orthant.server.backup;

import io.orthant.client.api.Definition;
import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.StoredDefinition;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A catalog as a manifest holds it, with the definitions in the form of the API. */
public record CatalogCopy(String timeZone, List<Definition> definitions) {
    static CatalogCopy of(Catalog catalog) {
        return new CatalogCopy(catalog.getTimeZone(), listDefinitions(catalog, ""));
    }

    /** Returns the definitions whose names start with {@code prefix}. */
    public static List<Definition> listDefinitions(Catalog catalog, String prefix) {
        return catalog.getDefinitions().entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .map(entry -> new Definition(
                        entry.getKey(),
                        entry.getValue().expression(),
                        entry.getValue().description(),
                        entry.getValue().owner(),
                        Instant.ofEpochMilli(entry.getValue().updatedAtMillis())
                                .truncatedTo(ChronoUnit.SECONDS)
                                .toString()))
                .toList();
    }

    void checkContent() throws IOException {
        try {
            var _ = ZoneId.of(timeZone);
            var _ = toStoredDefinitions();
        } catch (DateTimeException e) {
            throw new IOException("the manifest has an invalid time or time zone: " + e.getMessage(), e);
        }
    }

    Map<String, StoredDefinition> toStoredDefinitions() {
        Map<String, StoredDefinition> stored = new TreeMap<>();
        for (Definition definition : definitions) {
            stored.put(
                    definition.name(),
                    new StoredDefinition(
                            definition.expression(),
                            definition.description(),
                            definition.owner(),
                            Instant.parse(definition.updatedAt()).toEpochMilli()));
        }
        return stored;
    }
}
