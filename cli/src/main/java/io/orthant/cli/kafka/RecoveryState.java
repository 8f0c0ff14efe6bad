package io.orthant.cli.kafka;

/**
 * What the cluster reported of its own recoveries when a cursor or a commit was written. It is stored in a {@link PartitionCursor}.
 *
 * @param epoch see {@link io.orthant.client.api.CursorResponse}
 */
record RecoveryState(long epoch) {}
