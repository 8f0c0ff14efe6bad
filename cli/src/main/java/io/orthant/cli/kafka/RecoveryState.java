package io.orthant.cli.kafka;

/**
 * What the cluster reported of its own recoveries when a cursor or a commit was written. It is stored in a {@link PartitionCursor}.
 *
 * @param epoch see {@link io.orthant.client.api.CursorResponse}
 * @param lossGeneration as at the first write of the cursor, because no later check can show that an accepted loss has spared the group
 */
record RecoveryState(long epoch, long lossGeneration) {}
