package io.orthant.server.placement.cluster;

import java.util.List;

/**
 * Whether every range keeps a connected, in-sync majority without a given node.
 *
 * @param blockingRangeIds the ranges that would not; -1 is the system range
 */
public record StopSafety(boolean isSafe, List<Long> blockingRangeIds) {}
