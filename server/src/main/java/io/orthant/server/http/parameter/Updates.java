package io.orthant.server.http.parameter;

import io.orthant.bitmap.ids.UpdateBatch;
import org.jspecify.annotations.Nullable;

/**
 * The validated content of an update request.
 *
 * @param submittedPairCount counts repeated pairs too, unlike the batch
 * @param deletedIdCount the part of those pairs that deletes users
 * @param nameWithRelativeDate one of the tags and prefixes that contain <code>{today}</code> or the like
 */
public record Updates(
        UpdateBatch batch,
        long submittedPairCount,
        long deletedIdCount,
        @Nullable String nameWithRelativeDate) {}
