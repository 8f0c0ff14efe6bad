package io.orthant.server.trace;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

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
    private Stage waitStage = Stage.OTHER;
    private @Nullable Supplier<String> waitSubject;
    private volatile @Nullable String timeoutWait;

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

    /** Names the stage that a timeout would interrupt from now on, and what it waits for. Only the event loop may call it. */
    @SuppressWarnings("ReferenceEquality") // All nodes of a process share DISABLED, which must keep no subject.
    public void beginWait(Stage stage, @Nullable Supplier<String> subject) {
        if (this != DISABLED) {
            waitStage = stage;
            waitSubject = subject;
        }
    }

    /** Ends the stage of {@link #beginWait}, unless an earlier call has. Only the event loop may call it. */
    public void recordTimeout(long nowNanos) {
        if (timeoutWait == null) {
            endStage(waitStage, nowNanos);
            timeoutWait = waitStage.getLabel() + (waitSubject == null ? "" : "(" + waitSubject.get() + ")");
        }
    }

    /** Describes the wait that {@link #recordTimeout} has ended, or returns null. */
    public @Nullable String findTimeoutWait() {
        return timeoutWait;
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
