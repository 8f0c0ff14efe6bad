package io.orthant.server.replica.range;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.replica.erasures.ReplayFence;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a restore asks of a range, in this order. Each step is idempotent; {@link RestoreFence} decides whether it applies. */
public sealed interface RestoreStep {
    /** Makes the range refuse every lower epoch. It changes no data, and neither opens nor closes the range. */
    record Claim() implements RestoreStep {}

    /**
     * Closes the range to clients and discards what an unfinished restore has loaded. An open range that holds data stays
     * as it is, and the write's count is then 1.
     */
    record Close(long backupHash) implements RestoreStep {}

    /** Applies an encoded {@code UpdateBatch}. It only adds IDs, so order and repetition do not matter. */
    record Load(byte[] batch) implements RestoreStep {}

    /** Opens the range and ends the epoch. Loaded data is discarded unless {@code restoredEpoch} loaded it. */
    record Open(long restoredEpoch) implements RestoreStep {}

    /** Stores those of the backup's stream positions that lie inside the range. It is admitted like a {@link Load}. */
    record LoadStreams(List<StreamSegment> segments) implements RestoreStep {}

    /** Stages an encoded {@code CatalogUpdate}, which takes effect with the loaded data. It is admitted like a {@link Load}. */
    record LoadDefinitions(String update) implements RestoreStep {}

    /**
     * Adds to the {@code ErasureLog}s of the ranges that overlap {@code interval}. It is admitted like a {@link Load}.
     *
     * @param dataSetId null leaves it unchanged
     */
    record LoadErasures(
            IdInterval interval,
            List<ReplayFence> fences,
            @Nullable Long dataSetId) implements RestoreStep {}
}
