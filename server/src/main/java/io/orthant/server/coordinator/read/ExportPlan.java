package io.orthant.server.coordinator.read;

import io.orthant.bitmap.IdInterval;
import java.util.List;

/** The ranges in which an audience has users, in ascending order, for a client that fetches them from their replicas. */
public record ExportPlan(long count, List<Part> parts, List<String> unverifiedTags) {
    /** {@code nodeIds} are the voters of the range, starting with one that has just evaluated it. */
    public record Part(IdInterval interval, long count, List<String> nodeIds) {}
}
