package io.orthant.testkit.faults;

/** What happens to the cluster during one measurement of {@link FaultBenchmarkCommand}. */
enum Scenario {
    STEADY(15),
    PAUSE(6),
    /** All counts go to one node, the only one that their client is configured with, and that node is paused. */
    ENDPOINT_PAUSE(6),
    /** The kill, and 5 s later the restart, which is reported separately. */
    KILL(25),
    NETWORK_CUT(10),
    SLOW_DISK(9),
    SLOW_NETWORK(10),
    SPLITS(14),
    MOVES(16),
    IMPORT(20),
    EXPORTS(20),
    /** Doubles the number of nodes. */
    GROW(90),
    /** Removes the newer half of the nodes. */
    SHRINK(90);

    private final int durationSeconds;

    Scenario(int durationSeconds) {
        this.durationSeconds = durationSeconds;
    }

    int getDurationSeconds() {
        return durationSeconds;
    }

    boolean needsProxies() {
        return this == NETWORK_CUT || this == SLOW_NETWORK;
    }
}
