package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.storage.RangeStore;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.TagRecordExpiry;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.tags.TagVersions;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Deletes the names in the records of completed drops in replicas whose clock stands still, where {@link TagRecordExpiry} never becomes due.
 * Replicas may differ in such records: the state's digest omits them, and a query's digest bounds the deleted ones.
 */
final class LeaderlessRecordExpiry {
    /** A leader advances its range's clock several times in this period. */
    private static final long CHECK_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Consumer<Replica> checkpointRequester;
    private Map<Long, Long> clockMillisByRangeId = Map.of();
    private long nextCheckNanos;

    LeaderlessRecordExpiry(long nowNanos, Consumer<Replica> checkpointRequester) {
        this.checkpointRequester = checkpointRequester;
        nextCheckNanos = nowNanos;
    }

    void checkIfDue(Collection<Replica> replicas, long nowNanos) {
        if (nowNanos - nextCheckNanos < 0) {
            return;
        }
        nextCheckNanos = nowNanos + CHECK_PERIOD_NANOS;
        Map<Long, Long> previousClocks = clockMillisByRangeId;
        clockMillisByRangeId = new HashMap<>();
        for (Replica replica : replicas) {
            long clockMillis = replica.getApplier().getView().clockMillis();
            clockMillisByRangeId.put(replica.getRangeId(), clockMillis);
            if (previousClocks.getOrDefault(replica.getRangeId(), -1L) == clockMillis) {
                expireRecords(replica);
            }
        }
    }

    /** Each check repeats the request until an image lacks the records, since a checkpoint can fail. */
    private void expireRecords(Replica replica) {
        RangeStore store = replica.getApplier().findIdleStore();
        if (store == null) {
            return;
        }
        TagVersions versions = replica.getView().tagVersions();
        long dropId = TagRecordExpiry.findLastDropId(versions, store.getVersion(), versions.completedId());
        if (dropId > 0) {
            replica.getApplier().runExclusively(RangeState::expireCompletedDrops);
        }
        RangeImage image = replica.getPersistence().getImage();
        if (image != null
                && Math.max(dropId, versions.forgottenId())
                        > ImageMetadata.copyOf(image.metadata())
                                .getTags()
                                .versions()
                                .forgottenId()) {
            checkpointRequester.accept(replica);
        }
    }
}
