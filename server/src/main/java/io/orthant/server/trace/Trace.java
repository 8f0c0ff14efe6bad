package io.orthant.server.trace;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.ObjLongConsumer;

/**
 * The critical path of one request on one node. Each stage begins where the previous one ended, so the stages add up to the
 * latency. Of parallel requests, only the one that was answered last is added. Any thread may call it.
 */
public final class Trace {
    private static final Stage[] STAGES = Stage.values();

    /** Ignores all stages. */
    public static final Trace DISABLED = new Trace(Long.MAX_VALUE);

    private final long[] nanosByStage = new long[STAGES.length];
    private long endNanos;

    public Trace(long startNanos) {
        endNanos = startNanos;
    }

    /** Adds the time from the end of the previous stage until {@code nowNanos} to {@code stage}. */
    public synchronized void endStage(Stage stage, long nowNanos) {
        if (nowNanos > endNanos) {
            nanosByStage[stage.ordinal()] += nowNanos - endNanos;
            endNanos = nowNanos;
        }
    }

    /** Adds {@code trip}, unless it overlaps an earlier stage. The time before it counts as {@link Stage#DISPATCH}. */
    public synchronized void addRoundTrip(RoundTrip trip) {
        if (trip.sentNanos() < endNanos) {
            return;
        }
        endStage(Stage.DISPATCH, trip.sentNanos());
        List<Integer> micros =
                trip.remoteTimes() == null ? List.of() : trip.remoteTimes().micros();
        for (int index = 0; index < Math.min(micros.size(), STAGES.length); index++) {
            endStage(STAGES[index], Math.min(endNanos + MICROSECONDS.toNanos(micros.get(index)), trip.receivedNanos()));
        }
        endStage(trip.networkStage(), trip.receivedNanos());
    }

    /** Ends {@link Stage#REPLY_QUEUE}, and returns the times for a reply that is sent at {@code nowNanos}. */
    public synchronized StageTimes finishForReply(long nowNanos) {
        endStage(Stage.REPLY_QUEUE, nowNanos);
        Integer[] micros = new Integer[STAGES.length];
        Arrays.setAll(micros, index -> Math.clamp(NANOSECONDS.toMicros(nanosByStage[index]), 0, Integer.MAX_VALUE));
        return new StageTimes(Arrays.asList(micros));
    }

    /** Passes each stage that took time, with its nanoseconds. */
    public synchronized void forEachStage(ObjLongConsumer<Stage> consumer) {
        for (Stage stage : STAGES) {
            if (nanosByStage[stage.ordinal()] > 0) {
                consumer.accept(stage, nanosByStage[stage.ordinal()]);
            }
        }
    }

    /** Lists the stages with their milliseconds. */
    @Override
    public String toString() {
        StringJoiner text = new StringJoiner(",");
        forEachStage((stage, nanos) -> text.add(String.format(Locale.ROOT, "%s:%.1f", stage.getLabel(), nanos / 1e6)));
        return text.toString();
    }
}
