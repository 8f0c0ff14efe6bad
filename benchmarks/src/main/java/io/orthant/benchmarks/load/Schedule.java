package io.orthant.benchmarks.load;

import io.orthant.benchmarks.result.LoadSettings;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** Send times, in nanoseconds from the end of the warm-up. Every client machine computes the same ones. */
final class Schedule {
    private static final double BURST_PERIOD_SECONDS = 10;

    private Schedule() {}

    static long[] createPoissonArrivals(long seed, double ratePerSecond, LoadSettings settings) {
        SplittableRandom random = new SplittableRandom(seed);
        LongStream.Builder times = LongStream.builder();
        double seconds = -settings.warmUpSeconds();
        while (ratePerSecond > 0) {
            seconds -= StrictMath.log(1 - random.nextDouble()) / ratePerSecond;
            if (seconds >= settings.durationSeconds()) {
                break;
            }
            times.add(toNanos(seconds));
        }
        return times.build().toArray();
    }

    /** The warm-up has bursts too, at least one, which open the connections and get their code paths compiled. */
    static long[] createBursts(LoadSettings settings) {
        LongStream.Builder times = LongStream.builder();
        double leadSeconds = Math.min(settings.warmUpSeconds(), BURST_PERIOD_SECONDS) / 2;
        double earlierBurstCount = Math.floor((settings.warmUpSeconds() - 2 * leadSeconds) / BURST_PERIOD_SECONDS);
        for (double seconds = -leadSeconds - earlierBurstCount * BURST_PERIOD_SECONDS;
                seconds < settings.durationSeconds();
                seconds += BURST_PERIOD_SECONDS) {
            for (int index = 0; index < settings.burstSize(); index++) {
                times.add(toNanos(seconds));
            }
        }
        return times.build().toArray();
    }

    static long toNanos(double seconds) {
        return (long) (seconds * 1e9);
    }
}
