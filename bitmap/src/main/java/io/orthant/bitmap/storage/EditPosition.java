package io.orthant.bitmap.storage;

/**
 * A point in the history of one replica. Two versions with equal positions have equal rows, members and values.
 *
 * @param rowEpoch unique in this process; a split, a renumbering or a load starts another, since rows then change their meaning
 * @param editCount the edits that the replica's stream had recorded
 */
public record EditPosition(long rowEpoch, long editCount) {}
