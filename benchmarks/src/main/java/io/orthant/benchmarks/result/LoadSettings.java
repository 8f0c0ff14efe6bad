package io.orthant.benchmarks.result;

/**
 * The load of one measurement, summed over all client machines.
 *
 * @param connectionCount the limit of counts in flight, and separately of update requests
 * @param burstSize the counts that start at once every 10 s
 * @param exportCount the exports of half of all users that run all the time
 * @param stalledExportCount how many of those stop reading until the measurement ends
 */
public record LoadSettings(
        double warmUpSeconds,
        double durationSeconds,
        double countsPerSecond,
        double updatesPerSecond,
        int connectionCount,
        int burstSize,
        int exportCount,
        int stalledExportCount) {

    public static final double REFERENCE_UPDATES_PER_SECOND = 500_000;
    public static final int REFERENCE_CONNECTION_COUNT = 300;

    public LoadSettings {
        if (!(durationSeconds > 0 && warmUpSeconds >= 0 && countsPerSecond >= 0 && updatesPerSecond >= 0)
                || connectionCount < 1
                || burstSize < 0
                || stalledExportCount < 0
                || stalledExportCount > exportCount) {
            throw new IllegalArgumentException("expected a positive duration and connection count, no negative rate or"
                    + " size, and no more stalled exports than exports");
        }
    }

    public LoadSettings withRates(double newCountsPerSecond, double newUpdatesPerSecond) {
        return new LoadSettings(
                warmUpSeconds,
                durationSeconds,
                newCountsPerSecond,
                newUpdatesPerSecond,
                connectionCount,
                burstSize,
                exportCount,
                stalledExportCount);
    }
}
