package io.orthant.server.replica.definitions;

import java.lang.ref.SoftReference;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster's definitions and time zone. Each committed change raises the version by one. Equal catalogs are one
 * object, and different versions share their {@link CatalogChunk chunks}, so a node holds each definition once for all its ranges
 * and their images. Immutable.
 */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(0, "UTC", List.of());

    private static final WeakInterner<Catalog> CATALOGS = new WeakInterner<>();

    private final long version;
    private final String timeZone;
    private final List<CatalogChunk> chunks;
    private final int hashCode;

    /** Soft, because each range's image may hold another version, and their encodings share nothing. */
    private volatile SoftReference<String> encoding = new SoftReference<>(null);

    private volatile long encodedBytes = -1;

    private Catalog(long version, String timeZone, List<CatalogChunk> chunks) {
        this.version = version;
        this.timeZone = timeZone;
        this.chunks = List.copyOf(chunks);
        hashCode = Objects.hash(
                version,
                timeZone,
                chunks.stream().mapToInt(CatalogChunk::hashCode).sum());
    }

    /** @param chunks the result of {@link #getChunks} */
    public static Catalog of(long version, String timeZone, List<CatalogChunk> chunks) {
        return CATALOGS.intern(new Catalog(version, timeZone, chunks));
    }

    /** Reads the result of {@link #encode}. */
    public static Catalog decode(String text) {
        Catalog catalog = EMPTY.applyUpdate(CatalogUpdate.decode(text));
        if (catalog.encoding.get() == null) {
            catalog.encoding = new SoftReference<>(text);
        }
        return catalog;
    }

    public long getVersion() {
        return version;
    }

    /** Returns the ID of a {@link java.time.ZoneId}. */
    public String getTimeZone() {
        return timeZone;
    }

    /** Returns an unmodifiable view, in the order of the names. */
    public Map<String, StoredDefinition> getDefinitions() {
        return new DefinitionMap();
    }

    public List<CatalogChunk> getChunks() {
        return chunks;
    }

    /** Returns this catalog if {@code update} does not apply to its version. Only a recovery with a loss of data causes that. */
    public Catalog applyUpdate(CatalogUpdate update) {
        if (update.isComplete() ? update.version() <= version : update.version() != version + 1) {
            return this;
        }
        List<CatalogChunk> newChunks = new ArrayList<>(update.isComplete() ? List.of() : chunks);
        List<CatalogChunk> affected = update.isComplete() ? newChunks : selectAffectedChunks(newChunks, update);
        NavigableMap<String, StoredDefinition> changed = new TreeMap<>();
        affected.forEach(chunk -> changed.putAll(chunk.getDefinitions()));
        changed.putAll(update.definitions());
        update.deletedNames().forEach(changed::remove);
        affected.clear();
        affected.addAll(CatalogChunk.splitDefinitions(changed));
        return of(update.version(), update.timeZone(), newChunks);
    }

    /** Returns the encoded update that turns any earlier catalog into this one. */
    public String encode() {
        String text = encoding.get();
        if (text == null) {
            text = new CatalogUpdate(version, true, timeZone, new TreeMap<>(getDefinitions()), List.of()).encode();
            encoding = new SoftReference<>(text);
        }
        return text;
    }

    /** Returns the size of the encoded chunks, which is slightly above that of {@link #encode}. */
    public long estimateEncodedBytes() {
        if (encodedBytes < 0) {
            encodedBytes =
                    chunks.stream().mapToLong(chunk -> chunk.encode().length()).sum();
        }
        return encodedBytes;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Catalog catalog
                && version == catalog.version
                && timeZone.equals(catalog.timeZone)
                && chunks.equals(catalog.chunks);
    }

    /** It is part of a range's digest, so it is the same in every process and release. */
    @Override
    public int hashCode() {
        return hashCode;
    }

    /** Returns the view of {@code copy}, a copy of the chunks, that {@code update} can change. A deletion may join two neighbors. */
    private List<CatalogChunk> selectAffectedChunks(List<CatalogChunk> copy, CatalogUpdate update) {
        IntSummaryStatistics indexes = Stream.concat(
                        update.definitions().keySet().stream(), update.deletedNames().stream())
                .mapToInt(this::findChunkIndex)
                .summaryStatistics();
        return indexes.getCount() == 0
                ? copy.subList(0, 0)
                : copy.subList(Math.max(0, indexes.getMin() - 1), Math.min(copy.size(), indexes.getMax() + 2));
    }

    /** Returns the index of the last chunk that starts at or before {@code name}, or 0. */
    private int findChunkIndex(String name) {
        int low = 0;
        int high = chunks.size() - 1;
        while (low < high) {
            int middle = (low + high + 1) >>> 1;
            if (chunks.get(middle).getDefinitions().firstKey().compareTo(name) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private final class DefinitionMap extends AbstractMap<String, StoredDefinition> {
        @Override
        public @Nullable StoredDefinition get(@Nullable Object key) {
            return key instanceof String name && !chunks.isEmpty()
                    ? chunks.get(findChunkIndex(name)).getDefinitions().get(name)
                    : null;
        }

        @Override
        public boolean containsKey(@Nullable Object key) {
            return get(key) != null;
        }

        @Override
        public Set<Entry<String, StoredDefinition>> entrySet() {
            return new AbstractSet<>() {
                @Override
                public Iterator<Entry<String, StoredDefinition>> iterator() {
                    return chunks.stream()
                            .flatMap(chunk -> chunk.getDefinitions().entrySet().stream())
                            .iterator();
                }

                @Override
                public int size() {
                    return chunks.stream()
                            .mapToInt(chunk -> chunk.getDefinitions().size())
                            .sum();
                }
            };
        }
    }
}
