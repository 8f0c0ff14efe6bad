package io.orthant.server.replica.state;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagVersions;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a range deletes the records in {@link TagVersions} that name dropped tags. One pending expiry is stored in the
 * range's metadata and runs on the range's clock, so a restart does not postpone it.
 *
 * @param operationId the records up to this ID expire; 0 if none is pending
 * @param startMillis the last time of the range's clock at which the operation was new, or not known to be complete
 */
public record TagRecordExpiry(long operationId, long startMillis) {
    public static final long CHECK_PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(1);

    /** An export plan that precedes a drop stays valid this long. A record waits for at most two expiries, then for the log. */
    private static final long DELAY_MILLIS = TimeUnit.MINUTES.toMillis(12);

    private static final String OPERATION_ID = "erasure/operation-id";
    private static final String START_MILLIS = "erasure/start-millis";

    static TagRecordExpiry readFrom(Map<String, String> metadata) {
        return new TagRecordExpiry(
                Long.parseLong(metadata.getOrDefault(OPERATION_ID, "0")),
                Long.parseLong(metadata.getOrDefault(START_MILLIS, "0")));
    }

    /** Returns the highest operation ID with a record of several tags, or of a tag that {@code data} does not own; 0 if there is none. */
    public static long findLastDropId(TagVersions versions, RangeVersion data) {
        return findLastDropId(versions, data, Long.MAX_VALUE);
    }

    /** Considers only the operations up to {@code maxOperationId}. */
    public static long findLastDropId(TagVersions versions, RangeVersion data, long maxOperationId) {
        return versions.records().stream()
                .filter(entry -> entry.toName() != null || !data.ownsTag(TagKey.of(entry.fromName())))
                .map(TagRecord::operationId)
                .filter(operationId -> operationId > versions.forgottenId() && operationId <= maxOperationId)
                .reduce(0L, Math::max);
    }

    boolean isDue(TagVersions versions, long clockMillis) {
        return operationId > 0 && operationId <= versions.completedId() && clockMillis - startMillis >= DELAY_MILLIS;
    }

    /** Returns the expiry that is pending after a check at {@code clockMillis}. */
    TagRecordExpiry computeNext(TagVersions versions, RangeVersion data, long clockMillis) {
        if (operationId <= versions.forgottenId()) {
            long dropId = findLastDropId(versions, data);
            return new TagRecordExpiry(dropId, dropId == 0 ? 0 : clockMillis);
        }
        return operationId > versions.completedId() ? new TagRecordExpiry(operationId, clockMillis) : this;
    }

    Map<String, String> writeTo(Map<String, String> metadata) {
        if (equals(readFrom(metadata))) {
            return metadata;
        }
        Map<String, String> copy = new TreeMap<>(metadata);
        copy.compute(OPERATION_ID, (_, _) -> operationId == 0 ? null : Long.toString(operationId));
        copy.compute(START_MILLIS, (_, _) -> operationId == 0 ? null : Long.toString(startMillis));
        return Collections.unmodifiableMap(copy);
    }
}
