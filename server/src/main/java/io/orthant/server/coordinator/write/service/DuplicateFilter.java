package io.orthant.server.coordinator.write.service;

import java.util.LinkedHashMap;
import java.util.Objects;

/**
 * Lets each frame through at most once. Otherwise one copy of a frame could be refused, and reported to the client as
 * {@code rejected}, while another copy applies.
 */
final class DuplicateFilter {
    /** Two lanes for each of 1,000 nodes, several boots each; the least recently used stream is forgotten. */
    private static final int MAX_STREAM_COUNT = 16_384;

    private static final class Window {
        private long highestNumber = -1;

        /** Bit {@code i} is set if frame {@code highestNumber - i} has arrived. */
        private long arrivals;

        private final SenderClock clock = new SenderClock();
    }

    private final LinkedHashMap<Long, Window> windows = new LinkedHashMap<>(16, 0.75f, true);

    /** {@link #admitFrame} must have seen a frame of the stream just before. */
    SenderClock getClock(long streamId) {
        return Objects.requireNonNull(windows.get(streamId)).clock;
    }

    /** Returns whether the frame is certainly new. One that 64 later frames have overtaken counts as lost. */
    boolean admitFrame(long streamId, long frameNumber) {
        Window window = windows.computeIfAbsent(streamId, _ -> new Window());
        if (windows.size() > MAX_STREAM_COUNT) {
            windows.pollFirstEntry();
        }
        long distance = window.highestNumber - frameNumber;
        if (distance < 0) {
            window.arrivals = (-distance < Long.SIZE ? window.arrivals << -distance : 0) | 1;
            window.highestNumber = frameNumber;
            return true;
        }
        if (distance >= Long.SIZE || (window.arrivals >>> distance & 1) != 0) {
            return false;
        }
        window.arrivals |= 1L << distance;
        return true;
    }
}
