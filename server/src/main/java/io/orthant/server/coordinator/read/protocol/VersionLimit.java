package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.replica.tags.TagVersions;
import java.util.List;

/**
 * The saves, replaces and drops that an earlier attempt of a read found in any of its ranges. A range that has switched to a
 * further one since then may answer from the version before that switch. That version is later in the log than the one which the
 * earlier attempt took, so it is as fresh.
 *
 * @param readerId the read's {@link Message.KeepVersions}
 * @param completedId includes every operation up to this ID
 * @param committedIds the later included operations
 */
public record VersionLimit(long readerId, long completedId, List<Long> committedIds) {
    /** Returns whether the switch of {@code operationId} exceeds this limit, and {@code before} has all that the limit includes. */
    public boolean isExceededBy(long operationId, TagVersions before) {
        return operationId > completedId
                && !committedIds.contains(operationId)
                && before.computeResolvedPrefixId() >= completedId
                && committedIds.stream().allMatch(before::isResolved);
    }
}
