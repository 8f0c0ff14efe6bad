package io.orthant.server.simulated;

import java.util.random.RandomGenerator;

/**
 * The CPU times and network delays of a kind of machine. See journal/simulated-costs.md for their sources.
 *
 * @param messageNanos for sending a message, and again for receiving it; likewise {@code byteNanos} for each of its bytes
 * @param taskNanos for any task of the event loop or a worker
 * @param passNanos for a pass over one range, and {@code planNanos} for each count in that pass
 * @param speedRatio of the fastest machine to the slowest
 * @param medianDelayNanos of a message in one direction; the logarithm of the delay has the deviation {@code delaySigma}
 */
public record CostModel(
        long messageNanos,
        long byteNanos,
        long taskNanos,
        long passNanos,
        long planNanos,
        double speedRatio,
        long medianDelayNanos,
        double delaySigma) {
    /** The virtual machines of docs/scale.md, with ranges of half a million users of the reference workload. */
    public static final CostModel SMALL_VM = new CostModel(50_000, 10, 2_000, 150_000, 60_000, 2, 850_000, 1);

    long drawDelayNanos(RandomGenerator random) {
        return (long) (medianDelayNanos * StrictMath.exp(delaySigma * random.nextGaussian()));
    }

    double drawSlowdown(RandomGenerator random) {
        return StrictMath.pow(speedRatio, random.nextDouble() - 0.5);
    }
}
