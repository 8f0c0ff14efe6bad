package io.orthant.server.trace;

import org.jspecify.annotations.Nullable;

/**
 * An answered request to another node. No clocks are compared: {@code networkStage} gets what {@code remoteTimes} leaves of the
 * round trip.
 */
public record RoundTrip(
        Stage networkStage,
        long sentNanos,
        long receivedNanos,
        @Nullable StageTimes remoteTimes) {}
