package io.orthant.server.replica.range;

import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.server.replica.tags.TagRecord;
import io.orthant.server.replica.tags.TagVersions;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a range deletes the records in {@link TagVersions} that name dropped tags. One pending expiry is stored in the
 * range's attributes and runs on the range's clock, so a restart does not postpone it.
 *
 * @param operationId the records up to this ID expire; 0 if none is pending
 * @param startMillis the last time of the range's clock at which the operation was new, or not known to be complete
 */
public record TagRecordExpiry(long operationId, long startMillis) {
    public static final long CHECK_PERIOD_MILLIS = TimeUnit.MINUTES.toMillis(1);

    /** An export plan that precedes a drop stays valid this long. A record waits for at most two expiries, then for the log. */
    private static final long DELAY_MILLIS = TimeUnit.MINUTES.toMillis(12);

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

    public boolean isDue(TagVersions versions, long clockMillis) {
        return operationId > 0 && operationId <= versions.completedId() && clockMillis - startMillis >= DELAY_MILLIS;
    }

    /** Returns the expiry that is pending after a check at {@code clockMillis}. */
    public TagRecordExpiry computeNext(TagVersions versions, RangeVersion data, long clockMillis) {
        if (operationId <= versions.forgottenId()) {
            long dropId = findLastDropId(versions, data);
            return new TagRecordExpiry(dropId, dropId == 0 ? 0 : clockMillis);
        }
        return operationId > versions.completedId() ? new TagRecordExpiry(operationId, clockMillis) : this;
    }
}
