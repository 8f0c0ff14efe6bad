package io.orthant.server.replica.state;

import io.orthant.server.replica.range.Command;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** What a {@link Command.Reconcile} leaves in the metadata of the system range. The key is stored, so a change needs a migration. */
public final class ReconciliationKeys {
    private static final String VERSION_OFFSET = "recovery/version-offset";

    /** Covers versions that no node has reported, such as those in delayed messages. */
    private static final long VERSION_MARGIN = 1 << 20;

    private ReconciliationKeys() {}

    /** Returns the version of the system range's metadata at {@code index}. It rises even if the range has lost entries. */
    public static long readMetadataVersion(Map<String, String> metadata, long index) {
        return index + Long.parseLong(metadata.getOrDefault(VERSION_OFFSET, "0"));
    }

    /** Returns the system range's metadata after {@code command}, which is its entry at {@code index} in {@code term}. */
    public static Map<String, String> adoptNewerMetadata(
            Map<String, String> metadata, long index, long term, Command.Reconcile command) {
        long ownVersion = readMetadataVersion(metadata, index);
        Map<String, String> newest = command.metadataVersion() >= ownVersion ? command.metadata() : metadata;
        long version = Math.max(ownVersion, command.metadataVersion() + 1);
        if (command.acceptsDataLoss()) {
            // Release 0.3.0 derived the term from the wall clock, and its entries must replay to the same version.
            version = Math.max(version + VERSION_MARGIN, term);
        }
        return withValue(newest, VERSION_OFFSET, version - index);
    }

    private static Map<String, String> withValue(Map<String, String> metadata, String key, long value) {
        Map<String, String> copy = new TreeMap<>(metadata);
        copy.compute(key, (_, _) -> value == 0 ? null : Long.toString(value));
        return Collections.unmodifiableMap(copy);
    }
}
