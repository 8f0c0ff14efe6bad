package io.orthant.server.replica.limits;

import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Repeats a measurement that is too slow for the event loop, on at most a tenth of one core. Only the loop may call it. */
final class BackgroundMeasurement {
    private static final int PAUSE_FACTOR = 9;
    private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private @Nullable Object measuredVersion;
    private boolean isRunning;
    private long nextStartNanos;

    /**
     * @param version equal to that of the previous measurement if nothing has changed since
     * @param taskFactory runs on the loop, and its task on a worker
     * @param callback runs on the loop
     */
    <T> void startIfDue(
            Environment environment, Object version, Supplier<Supplier<T>> taskFactory, Consumer<T> callback) {
        long startNanos = environment.loop().getNanoTime();
        if (isRunning
                || version.equals(measuredVersion)
                || (measuredVersion != null && startNanos - nextStartNanos < 0)) {
            return;
        }
        isRunning = true;
        measuredVersion = version;
        Supplier<T> task = taskFactory.get();
        // A background task could wait for a compaction, and the pause would multiply that time.
        environment.workers().execute(Workers.Priority.WRITE, () -> {
            T result = task.get();
            environment.loop().execute(() -> {
                long nowNanos = environment.loop().getNanoTime();
                nextStartNanos = nowNanos + Math.max(MIN_PAUSE_NANOS, PAUSE_FACTOR * (nowNanos - startNanos));
                isRunning = false;
                callback.accept(result);
            });
        });
    }
}
