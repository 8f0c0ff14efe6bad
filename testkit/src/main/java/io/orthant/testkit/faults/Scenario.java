package io.orthant.testkit.faults;

import java.util.Locale;

/** What happens to the cluster during one measurement of {@link FaultBenchmarkCommand}. */
enum Scenario {
    STEADY(15),
    /** Adds 300 simultaneous counts every 10 s. */
    BURSTS(22),
    PAUSE(6),
    /** All counts go to one node, the only one that their client is configured with, and that node is paused. */
    ENDPOINT_PAUSE(6),
    /** The kill, and 5 s later the restart, which is reported separately. */
    KILL(25),
    NETWORK_CUT(10),
    SLOW_DISK(9),
    /** The node sees almost no free disk space. */
    FULL_DISK(12),
    /** The node runs for 10 ms of every 100, as under a CPU quota. */
    SLOW_CPU(12),
    /** The node runs for 70 ms of every 700. */
    REPEATED_PAUSES(12),
    SLOW_NETWORK(10),
    /** Each node in turn gets SIGTERM and starts again. The duration is per node. */
    ROLLING_RESTART(24),
    /** The nodes of a zone are cut off one after another. */
    ZONE_CUT(20),
    /** A zone is paused until its replicas have been rebuilt elsewhere, if enough nodes remain, and then returns. */
    ZONE_LOSS(120),
    /** All nodes restart before the measurement, which has no warm-up. */
    COLD_START(20),
    SPLITS(14),
    MOVES(16),
    IMPORT(20),
    EXPORTS(20),
    BACKUP(20),
    DELETIONS(12),
    BULK_DELETION(10),
    EXPENSIVE_QUERIES(17),
    /** One expensive query times out on an idle cluster, where its use of the CPU can be seen. */
    ABANDONED_QUERY(9),
    OVERLOAD(14),
    STALLED_UPLOADS(12),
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
        return this == NETWORK_CUT || this == SLOW_NETWORK || this == ZONE_CUT;
    }

    String getLabel() {
        return name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }
}
