package io.orthant.server.coordinator.read.protocol;

import io.orthant.bitmap.IdInterval;

/** An evaluation and the node that made it. */
public record Tile(String nodeId, Evaluation evaluation) {
    public IdInterval getInterval() {
        return evaluation.interval();
    }

    public PinnedVersion toPinnedVersion() {
        return new PinnedVersion(evaluation.interval(), evaluation.appliedIndex());
    }
}
