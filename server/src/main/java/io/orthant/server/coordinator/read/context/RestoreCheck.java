package io.orthant.server.coordinator.read.context;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.RestoreVersions;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.range.RestoreFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps a result that holds a part of a backup from becoming an answer. */
public final class RestoreCheck {
    /** Version 0.1.0 left this cluster metadata key, and no fence, after an interrupted restore. Nothing writes it now. */
    private static final String UNFENCED_RESTORE_KEY = "restore";

    private RestoreCheck() {}

    static @Nullable OrthantException findFailure(JobResult result, ReadOptions options, ClusterView view) {
        if (view.getMetadata().containsKey(UNFENCED_RESTORE_KEY)) {
            return createFailure(
                    "version 0.1.0 left a restore unfinished, so the data is incomplete; restore into a new cluster",
                    options);
        }
        return result.restoreVersion() == RestoreVersions.INCOMPLETE && !options.ignoresRestoreFence()
                ? createFailure(RestoreFence.CLOSED_DETAIL, options)
                : null;
    }

    /** Decodes the result of a {@code ReadFence} job. */
    public static List<RestoreFence> listFences(JobResult result) {
        return result.tiles().stream()
                .map(tile -> RestoreFence.fromValues(tile.evaluation().values()))
                .toList();
    }

    private static OrthantException createFailure(String detail, ReadOptions options) {
        return new OrthantException(
                ErrorCode.RANGE_UNAVAILABLE, detail, ReadContext.toFailedRanges(List.of(options.interval())));
    }
}
