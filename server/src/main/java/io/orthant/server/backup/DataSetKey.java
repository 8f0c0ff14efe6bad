package io.orthant.server.backup;

import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.erasures.ErasureLog;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The copy of the data set's ID in the cluster's metadata, for the ranges that a recovery starts empty or from before the first backup. */
record DataSetKey(ClusterView view, ClusterAdmin admin) {
    /** A stored format: the value is the ID in decimal. */
    private static final String METADATA_KEY = "backup/data-set";

    /** Returns {@code storedId}, which a range has, unless that range has lost it. */
    static long resolveDataSetId(ClusterView view, long storedId) {
        String text = storedId != ErasureLog.NO_DATA_SET
                        || view.getPreviousClusterIds().isEmpty()
                ? null
                : view.getMetadata().get(METADATA_KEY);
        return text == null ? storedId : Long.parseLong(text);
    }

    /** It blocks for a few seconds at most, and ignores a failure: backups must work without the controller, and it is called again. */
    void storeDataSetId(long dataSetId) {
        updateKey(dataSetId, SettingsBackup.CONTROLLER_TIMEOUT)
                .handle((_, _) -> true)
                .join();
    }

    /** For a restore, which may end the cluster's data set. It blocks, and needs the controller only if the cluster had another one. */
    void replaceDataSetId(long dataSetId, Duration timeout) {
        if (view.getMetadata().containsKey(METADATA_KEY)) {
            updateKey(dataSetId, timeout).join();
        } else {
            storeDataSetId(dataSetId);
        }
    }

    private CompletableFuture<?> updateKey(long dataSetId, Duration timeout) {
        String text = dataSetId == ErasureLog.NO_DATA_SET ? null : Long.toString(dataSetId);
        return Objects.equals(text, view.getMetadata().get(METADATA_KEY))
                ? CompletableFuture.completedFuture(true)
                : admin.updateMetadata(METADATA_KEY, () -> text, timeout);
    }
}
