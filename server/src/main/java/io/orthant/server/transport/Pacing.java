package io.orthant.server.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.runtime.Workers;

/**
 * The settings of each {@link Pacer}. A message or an fsync costs more than the work that it carries, so a busy node waits
 * for larger batches. See journal/pacing.md.
 *
 * @param nanosPerItem the pause that each item of a flush adds
 * @param burstNanos the unused time that may be spent at once
 */
public record Pacing(long nanosPerItem, long burstNanos, long maxPauseNanos) {
    /** Three times the event loop's cost of a message and its reply, so one sender takes a third of the loop at most. */
    private static final long MIN_REQUEST_NANOS = MICROSECONDS.toNanos(300);

    /** Half of a Raft heartbeat period, and less than the time after which a relay counts as late. */
    private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(50);

    /** The burst covers the appends and responses that one frame of a relay causes, so those wait only at the relay. */
    public static Pacing forRaftFrames(Workers workers) {
        long nanosPerFrame = scaleToCores(2_000, workers);
        return new Pacing(nanosPerFrame, 20 * nanosPerFrame, MAX_PAUSE_NANOS);
    }

    /** On two cores a relay serves its cell of 15 nodes about every 40 ms. */
    public static Pacing forWriteFrames(Workers workers) {
        return new Pacing(Math.max(MIN_REQUEST_NANOS, scaleToCores(3_000, workers)), 0, MAX_PAUSE_NANOS);
    }

    /** The burst lets the occasional requests of an entry node wait only at the relay. */
    public static Pacing forRelayedFrames(Workers workers) {
        return new Pacing(forWriteFrames(workers).nanosPerItem(), MAX_PAUSE_NANOS, MAX_PAUSE_NANOS);
    }

    /**
     * A node that is cut off searches for the leaders of all ranges. The longest pause is a quarter of the silence after
     * which a search takes a voter for lost.
     */
    public static Pacing forLeaderProbes(Workers workers) {
        return new Pacing(forWriteFrames(workers).nanosPerItem(), MAX_PAUSE_NANOS, MILLISECONDS.toNanos(400));
    }

    /**
     * The pause of one record ends before its fsync does, so a write to one range never waits. Raft sends after an fsync,
     * so this also batches its frames. Twice the longest pause would save a quarter of the fsyncs for 3 to 6 ms of latency.
     */
    public static Pacing forLogRecords() {
        return new Pacing(MICROSECONDS.toNanos(400), 0, MILLISECONDS.toNanos(3));
    }

    /** On two cores an aggregator serves its cell of 15 nodes about every 9 ms. */
    public static Pacing forReadFrames(Workers workers) {
        // At that rate the messages would take most of a single core.
        long microsOnTwoCores = workers.getParallelism() == 1 ? 900 : 600;
        return new Pacing(Math.max(MIN_REQUEST_NANOS, scaleToCores(microsOnTwoCores, workers)), 0, MAX_PAUSE_NANOS);
    }

    /** The values were measured on two cores. They fall quickly, because a spare core takes the kernel's share. */
    private static long scaleToCores(long microsOnTwoCores, Workers workers) {
        long coreCount = Math.max(2, workers.getParallelism());
        return MICROSECONDS.toNanos(microsOnTwoCores) * 8 / (coreCount * coreCount * coreCount);
    }
}
