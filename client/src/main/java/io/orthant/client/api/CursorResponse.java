package io.orthant.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The cursor that the cluster stores for a producer. Without one, {@code sequence} is 0 and {@code value} is empty.
 *
 * @param tagPrefix that of the request's token; each prefix has its own producers and cursors
 * @param recoveryEpoch rises whenever the first range continues from copied disks or after an accepted loss
 * @param lossGeneration 0 until a range has continued after {@code --accept-data-loss}. It rises by over 2^19 at each such step, and by a little at later moves
 */
public record CursorResponse(
        @Required long sequence,
        @Required String value,
        @Nullable String tagPrefix,
        long recoveryEpoch,
        long lossGeneration) {}
