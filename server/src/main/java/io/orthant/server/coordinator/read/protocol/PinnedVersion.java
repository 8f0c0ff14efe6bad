package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;

/** Names a version that an evaluator has pinned: the evaluated interval and the applied index. */
public record PinnedVersion(IdInterval interval, long appliedIndex) {}
