package io.orthant.server.runtime;

/** A sum that decays exponentially. At a constant rate it equals the sum over one time constant. It is not thread-safe. */
public final class DecayingSum {
    private final long timeConstantNanos;
    private long updateNanos;
    private double sum;

    public DecayingSum(long timeConstantNanos, long now) {
        this.timeConstantNanos = timeConstantNanos;
        updateNanos = now;
    }

    public void addValue(double value, long now) {
        sum = getSum(now) + value;
        updateNanos = now;
    }

    public double getSum(long now) {
        return sum * StrictMath.exp((double) (updateNanos - now) / (double) timeConstantNanos);
    }
}
