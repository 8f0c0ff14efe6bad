package io.orthant.server.coordinator.write;

import io.orthant.server.replica.Cursors.Cursor;

/**
 * A stored cursor, and what the cluster knows of its own returns to an older state.
 *
 * @param recoveryEpoch rises whenever the first range continues from copied disks or after an accepted loss
 * @param lossGeneration 0 until a range has continued after {@code --accept-data-loss}. It rises by over 2^19 at each such step, and by a little at later moves
 */
public record CursorResult(Cursor cursor, long recoveryEpoch, long lossGeneration) {}
