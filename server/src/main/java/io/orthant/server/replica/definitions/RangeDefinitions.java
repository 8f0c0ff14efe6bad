package io.orthant.server.replica.definitions;

import io.orthant.server.replica.tags.TagOperation;
import io.orthant.server.replica.tags.TagStep;
import io.orthant.server.replica.tags.TagVersions;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A range's catalog, and the updates that it has staged. A staged update takes effect when its operation or its restore commits,
 * and is discarded otherwise. The map never changes.
 *
 * @param stagedUpdates each encoded {@link CatalogUpdate} by its operation ID
 */
public record RangeDefinitions(Catalog catalog, NavigableMap<Long, String> stagedUpdates) {
    public static final RangeDefinitions EMPTY = new RangeDefinitions(Catalog.EMPTY, new TreeMap<>());

    /** Stands for a restore; no operation has this ID. */
    public static final long RESTORE_ID = 0;

    /** These keys of an image's metadata are a stored format. */
    private static final String CATALOG_KEY = "definitions";

    private static final String STAGED_KEY_PREFIX = "definitions/staged/";

    /** Every range stages the same update. */
    private static final WeakInterner<String> STAGED_UPDATES = new WeakInterner<>();

    /** Decodes its entries of an image's {@code metadata}, and removes them. */
    public static RangeDefinitions takeFrom(NavigableMap<String, String> metadata) {
        String catalog = metadata.remove(CATALOG_KEY);
        Map<String, String> stagedEntries = metadata.subMap(STAGED_KEY_PREFIX, STAGED_KEY_PREFIX + Character.MAX_VALUE);
        NavigableMap<Long, String> updates = new TreeMap<>();
        stagedEntries.forEach((key, update) ->
                updates.put(Long.parseLong(key.substring(STAGED_KEY_PREFIX.length())), STAGED_UPDATES.intern(update)));
        stagedEntries.clear();
        return new RangeDefinitions(catalog == null ? Catalog.EMPTY : Catalog.decode(catalog), updates);
    }

    /** Adds its entries to an image's {@code metadata}. */
    public void writeTo(Map<String, String> metadata) {
        if (catalog.getVersion() > 0) {
            metadata.put(CATALOG_KEY, catalog.encode());
        }
        stagedUpdates.forEach((operationId, update) -> metadata.put(STAGED_KEY_PREFIX + operationId, update));
    }

    public long estimateEncodedBytes() {
        return catalog.estimateEncodedBytes()
                + stagedUpdates.values().stream().mapToLong(String::length).sum();
    }

    /** Follows a step of a staged commit, after which the range has {@code versions}. */
    public RangeDefinitions applyStep(TagStep step, TagVersions versions) {
        RangeDefinitions next = switch (step) {
            case TagStep.Stage(long operationId, TagOperation.Define(String update)) -> withStaged(operationId, update);
            case TagStep.Resolve resolve -> withResolved(resolve.operationId(), resolve.isCommitted());
            default -> this;
        };
        // A step may be refused, or end other operations than its own.
        for (long operationId : next.stagedUpdates.keySet()) {
            if (versions.findStaged(operationId) == null) {
                next = next.withResolved(operationId, false);
            }
        }
        return next;
    }

    public RangeDefinitions withStaged(long operationId, String update) {
        NavigableMap<Long, String> updates = new TreeMap<>(stagedUpdates);
        updates.put(operationId, STAGED_UPDATES.intern(update));
        return new RangeDefinitions(catalog, updates);
    }

    public RangeDefinitions withResolved(long operationId, boolean isCommitted) {
        String update = stagedUpdates.get(operationId);
        if (update == null) {
            return this;
        }
        NavigableMap<Long, String> updates = new TreeMap<>(stagedUpdates);
        updates.remove(operationId);
        return new RangeDefinitions(isCommitted ? catalog.applyUpdate(CatalogUpdate.decode(update)) : catalog, updates);
    }
}
