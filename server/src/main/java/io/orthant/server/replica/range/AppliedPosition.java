package io.orthant.server.replica.range;

import io.orthant.bitmap.storage.EditPosition;

/**
 * Where a replica's edit stream stood at a log index.
 *
 * @param dictionaryEpoch that of the node's tag dictionary while the version at {@code appliedIndex} was the newest
 */
public record AppliedPosition(long appliedIndex, EditPosition position, int dictionaryEpoch) {}
