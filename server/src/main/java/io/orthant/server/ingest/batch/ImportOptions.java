package io.orthant.server.ingest.batch;

import io.orthant.bitmap.expression.TagInterval;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ReplacedPrefix;
import io.orthant.client.api.TableColumns;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of an import.
 *
 * @param tag not normalized yet; required for formats that name no tags
 * @param replaces whether the input replaces the members of {@code tag}, or of all tags of the tag columns, instead of adding to them
 * @param replacedTags unless null, the input names its tags, which must lie in this interval, and replaces all of the interval
 * @param replacedPrefix the parameters that give {@code replacedTags}
 * @param allowsEmpty whether a replace accepts an input that adds no user
 * @param allowsShrink whether a replace may leave a target with less than half of its pairs; {@code allowsEmpty} implies it
 * @param write its timeout limits the wait for each acknowledgement, and its producer fences earlier attempts
 * @param readScope limits the sizes of tags that an error may state
 * @param disclosesOverflows whether an error may name an increment that has overflowed, and their number
 * @param clientId the client that the node charges for the work
 * @param isAbandoned returns true once the client has disconnected
 * @param revocationCheck throws {@code unauthenticated} once the request's token is revoked
 */
public record ImportOptions(
        ImportFormat format,
        IdScheme idScheme,
        @Nullable String tag,
        TableColumns columns,
        boolean replaces,
        @Nullable TagInterval replacedTags,
        @Nullable ReplacedPrefix replacedPrefix,
        boolean allowsEmpty,
        boolean allowsShrink,
        WriteOptions write,
        TagScope scope,
        ReadScope readScope,
        boolean disclosesOverflows,
        long clientId,
        BooleanSupplier isAbandoned,
        Runnable revocationCheck) {
    /** Returns whether the input takes effect as a whole, at its end. Sums that are not increments fill empty tags in this way. */
    public boolean isAtomic() {
        return replaces || (columns.rules().hasSums() && columns.rules().incrementId() == null);
    }
}
