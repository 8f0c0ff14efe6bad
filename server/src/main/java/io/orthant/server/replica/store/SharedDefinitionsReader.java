package io.orthant.server.replica.store;

import io.orthant.server.replica.definitions.Catalog;
import io.orthant.server.replica.definitions.CatalogChunk;
import io.orthant.server.replica.definitions.RangeDefinitions;
import io.orthant.server.replica.range.LogRecords.ImageDefinitions;
import io.orthant.server.replica.range.LogRecords.SharedText;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Resolves the records of {@link SharedDefinitionsWriter}, which it must get in the order of the log. */
final class SharedDefinitionsReader {
    private final Map<Integer, String> textsByIndex = new HashMap<>();

    /** Weak, so that the chunks of superseded images leave the heap during the replay. */
    private final Map<Integer, WeakReference<CatalogChunk>> chunksByIndex = new HashMap<>();

    void addText(SharedText shared) {
        textsByIndex.put(shared.index(), shared.text());
        chunksByIndex.remove(shared.index());
    }

    RangeDefinitions resolveDefinitions(ImageDefinitions references) {
        List<CatalogChunk> chunks =
                references.chunkIndexes().stream().map(this::decodeChunk).toList();
        NavigableMap<Long, String> stagedUpdates = new TreeMap<>();
        references.stagedIndexes().forEach((operationId, index) -> stagedUpdates.put(operationId, getText(index)));
        return new RangeDefinitions(Catalog.of(references.version(), references.timeZone(), chunks), stagedUpdates);
    }

    private CatalogChunk decodeChunk(int index) {
        WeakReference<CatalogChunk> reference = chunksByIndex.get(index);
        CatalogChunk chunk = reference == null ? null : reference.get();
        if (chunk == null) {
            chunk = CatalogChunk.decode(getText(index));
            chunksByIndex.put(index, new WeakReference<>(chunk));
        }
        return chunk;
    }

    private String getText(int index) {
        return Objects.requireNonNull(textsByIndex.get(index), () -> "the log lacks the shared text " + index);
    }
}
