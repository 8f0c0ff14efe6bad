package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.ids.IdSet;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of the IDs that a plan selects.
 *
 * @param nextId the first selected ID after {@code ids}, or null if the interval has no more
 */
public record Selection(IdSet ids, @Nullable Long nextId) {}
