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

    /** The warm-up has no bursts, since users do not rehearse theirs. */
    static long[] createBursts(LoadSettings settings) {
        LongStream.Builder times = LongStream.builder();
        for (double seconds = Math.min(settings.durationSeconds(), BURST_PERIOD_SECONDS) / 2;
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
