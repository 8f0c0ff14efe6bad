package io.orthant.server.replica.definitions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Definitions with adjacent names. The boundaries of chunks depend only on the definitions beside them, and equal chunks are one
 * object. So the versions of a catalog share all chunks but the changed ones, also if each was decoded separately. Immutable.
 */
public final class CatalogChunk {
    private static final int MEAN_WEIGHT = 32 << 10;

    /** Added to the characters of a definition, so that a chunk of short ones has few entries. */
    private static final int DEFINITION_WEIGHT = 64;

    private static final WeakInterner<CatalogChunk> CHUNKS = new WeakInterner<>();
    private static final WeakInterner<StoredDefinition> DEFINITIONS = new WeakInterner<>();

    private final NavigableMap<String, StoredDefinition> definitions;
    private final int hashCode;
    private volatile @Nullable String encoding;

    private CatalogChunk(NavigableMap<String, StoredDefinition> definitions) {
        this.definitions = Collections.unmodifiableNavigableMap(definitions);
        hashCode = definitions.hashCode();
    }

    /** Reads the result of {@link #encode}. */
    public static CatalogChunk decode(String text) {
        CatalogChunk chunk = copyOf(CatalogUpdate.decode(text).definitions());
        chunk.encoding = text;
        return chunk;
    }

    /** Returns the chunks of {@code definitions}, in the order of their names. */
    static List<CatalogChunk> splitDefinitions(NavigableMap<String, StoredDefinition> definitions) {
        List<CatalogChunk> chunks = new ArrayList<>();
        NavigableMap<String, StoredDefinition> pending = new TreeMap<>();
        definitions.forEach((name, definition) -> {
            boolean isSeparator = isSeparator(name, definition);
            if (isSeparator) {
                flushChunk(pending, chunks);
            }
            pending.put(name, definition);
            if (isSeparator) {
                flushChunk(pending, chunks);
            }
        });
        flushChunk(pending, chunks);
        return chunks;
    }

    NavigableMap<String, StoredDefinition> getDefinitions() {
        return definitions;
    }

    /** Returns a stored format. */
    public String encode() {
        String text = encoding;
        if (text == null) {
            text = new CatalogUpdate(0, true, "", definitions, List.of()).encode();
            encoding = text;
        }
        return text;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof CatalogChunk chunk && definitions.equals(chunk.definitions));
    }

    @Override
    public int hashCode() {
        return hashCode;
    }

    /** A separator is a chunk by itself. The probability is proportional to the size, so every large definition is one. */
    private static boolean isSeparator(String name, StoredDefinition definition) {
        return new SplittableRandom(name.hashCode()).nextInt(MEAN_WEIGHT)
                < DEFINITION_WEIGHT
                        + name.length()
                        + definition.expression().length()
                        + definition.description().length();
    }

    private static void flushChunk(NavigableMap<String, StoredDefinition> pending, List<CatalogChunk> chunks) {
        if (!pending.isEmpty()) {
            chunks.add(copyOf(pending));
            pending.clear();
        }
    }

    private static CatalogChunk copyOf(NavigableMap<String, StoredDefinition> definitions) {
        NavigableMap<String, StoredDefinition> copy = new TreeMap<>(definitions);
        copy.replaceAll((_, definition) -> DEFINITIONS.intern(definition));
        return CHUNKS.intern(new CatalogChunk(copy));
    }
}
