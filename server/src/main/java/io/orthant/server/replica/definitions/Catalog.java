package io.orthant.server.replica.definitions;

import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of the cluster's definitions and time zone. Each committed change raises the version by one. Equal catalogs are one
 * object, so a node holds and encodes the definitions once for all its ranges. Immutable.
 */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(0, "UTC", new TreeMap<>());

    private static final Map<Catalog, WeakReference<Catalog>> INTERNED = new WeakHashMap<>();

    private final long version;
    private final String timeZone;
    private final NavigableMap<String, StoredDefinition> definitions;
    private final int hashCode;
    private volatile @Nullable String encoding;

    private Catalog(long version, String timeZone, NavigableMap<String, StoredDefinition> definitions) {
        this.version = version;
        this.timeZone = timeZone;
        this.definitions = Collections.unmodifiableNavigableMap(definitions);
        hashCode = Objects.hash(version, timeZone, definitions);
    }

    /** Reads the result of {@link #encode}. */
    public static Catalog decode(String text) {
        Catalog catalog = EMPTY.applyUpdate(CatalogUpdate.decode(text));
        if (catalog.encoding == null) {
            catalog.encoding = text;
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

    public NavigableMap<String, StoredDefinition> getDefinitions() {
        return definitions;
    }

    /** Returns this catalog if {@code update} does not apply to its version. Only a recovery with a loss of data causes that. */
    public Catalog applyUpdate(CatalogUpdate update) {
        if (update.isComplete() ? update.version() <= version : update.version() != version + 1) {
            return this;
        }
        NavigableMap<String, StoredDefinition> changed =
                update.isComplete() ? new TreeMap<>() : new TreeMap<>(definitions);
        changed.putAll(update.definitions());
        update.deletedNames().forEach(changed::remove);
        return intern(new Catalog(update.version(), update.timeZone(), changed));
    }

    /** Returns the encoded update that turns any earlier catalog into this one. */
    public String encode() {
        String text = encoding;
        if (text == null) {
            text = new CatalogUpdate(version, true, timeZone, definitions, List.of()).encode();
            encoding = text;
        }
        return text;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Catalog catalog
                && version == catalog.version
                && timeZone.equals(catalog.timeZone)
                && definitions.equals(catalog.definitions);
    }

    /** It is the same in every process. */
    @Override
    public int hashCode() {
        return hashCode;
    }

    private static synchronized Catalog intern(Catalog catalog) {
        WeakReference<Catalog> reference = INTERNED.get(catalog);
        Catalog interned = reference == null ? null : reference.get();
        if (interned != null) {
            return interned;
        }
        INTERNED.put(catalog, new WeakReference<>(catalog));
        return catalog;
    }
}
