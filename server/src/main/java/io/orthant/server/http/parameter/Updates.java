package io.orthant.server.http.parameter;

import io.orthant.bitmap.ids.UpdateBatch;

/**
 * The validated content of an update request.
 *
 * @param submittedPairCount counts repeated pairs too, unlike the batch
 * @param deletedIdCount the part of those pairs that deletes users
 */
public record Updates(UpdateBatch batch, long submittedPairCount, long deletedIdCount) {}
