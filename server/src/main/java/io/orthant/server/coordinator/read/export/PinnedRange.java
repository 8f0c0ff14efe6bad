package io.orthant.server.coordinator.read.export;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.context.ReadVersion;

/** A version of a range, clipped to {@code interval}, that {@code nodeId} keeps for later requests. */
public record PinnedRange(IdInterval interval, String nodeId, long pinId, long appliedIndex, ReadVersion version) {}
