package io.orthant.testkit.faults;

/** What happens to the cluster during one measurement of {@link FaultBenchmarkCommand}. */
enum Scenario {
    STEADY(30),
    PAUSE(10),
    /** The kill, and 5 s later the restart, which is reported separately. */
    KILL(35),
    NETWORK_CUT(15),
    SLOW_DISK(15),
    SLOW_NETWORK(15),
    SPLITS(20),
    MOVES(20),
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
