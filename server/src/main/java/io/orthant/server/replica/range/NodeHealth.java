package io.orthant.server.replica.range;

/** @param isDegraded the node is warming up or slow, so its replicas should not lead */
public record NodeHealth(boolean isDegraded, DiskLevel diskLevel) {
    public static final NodeHealth HEALTHY = new NodeHealth(false, DiskLevel.AMPLE);
}
