package io.orthant.bitmap.segment;

/**
 * What a file records about the deleted data in itself and the earlier files, so that a restart does not postpone its removal.
 *
 * @param cleanMillis a wall-clock time before which none of that data was deleted
 * @param hasDroppedTags whether an earlier file may hold a dropped tag; deleted users show as hidden rows instead
 */
public record PurgeState(long cleanMillis, boolean hasDroppedTags) {}
