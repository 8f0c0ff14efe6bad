package io.orthant.server.coordinator.write;

import io.orthant.server.replica.Cursors.Cursor;

/**
 * A stored cursor, and what the cluster knows of its own returns to an older state.
 *
 * @param recoveryEpoch rises whenever the first range continues from copied disks or after an accepted loss
 */
public record CursorResult(Cursor cursor, long recoveryEpoch) {}
