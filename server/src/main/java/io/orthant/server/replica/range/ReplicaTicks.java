package io.orthant.server.replica.range;

import java.util.concurrent.TimeUnit;

/** The period of the timer that drives all replicas of a node. */
public final class ReplicaTicks {
    public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    public static final int TICKS_PER_SECOND = 20;

    private ReplicaTicks() {}
}
