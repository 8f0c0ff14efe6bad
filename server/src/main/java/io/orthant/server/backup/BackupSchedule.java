package io.orthant.server.backup;

import io.orthant.server.placement.cluster.ClusterView;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One backup in each period of {@code intervalSeconds}, of which the newest {@code keepCount} stay.
 *
 * @param offsetSeconds the periods start this long after the multiples of the interval in Unix time
 * @param pruneFromSeconds the Unix time before which no backup is deleted; null if the operator has chosen {@code keepCount}
 */
public record BackupSchedule(
        long intervalSeconds,
        long offsetSeconds,
        int keepCount,
        @Nullable Long pruneFromSeconds) {
    private static final int DEFAULT_KEEP_COUNT = 7;

    /** Ten years, so that no time overflows. */
    public static final int MAX_SECONDS = 3650 * 86_400;

    /** A stored format: the value has the three or four numbers in decimal, between spaces. */
    static final String METADATA_KEY = "backup/schedule";

    /** What an operator asks for. */
    public record Request(
            long intervalSeconds,
            long offsetSeconds,
            @Nullable Integer keepCount) {
        /** Without {@code keepCount}, the result deletes no existing backup that {@code previous} would have kept. */
        BackupSchedule createSchedule(@Nullable BackupSchedule previous, long nowMillis) {
            if (keepCount != null) {
                return new BackupSchedule(intervalSeconds, offsetSeconds, keepCount, null);
            }
            return previous == null
                    ? new BackupSchedule(
                            intervalSeconds,
                            offsetSeconds,
                            DEFAULT_KEEP_COUNT,
                            TimeUnit.MILLISECONDS.toSeconds(nowMillis))
                    : new BackupSchedule(intervalSeconds, offsetSeconds, previous.keepCount, previous.pruneFromSeconds);
        }
    }

    /** Returns the schedule as this node last heard of it. */
    static @Nullable BackupSchedule findSchedule(ClusterView view) {
        String text = view.getMetadata().get(METADATA_KEY);
        if (text == null) {
            return null;
        }
        String[] numbers = text.split(" ", -1);
        return new BackupSchedule(
                Long.parseLong(numbers[0]),
                Long.parseLong(numbers[1]),
                Integer.parseInt(numbers[2]),
                numbers.length > 3 ? Long.valueOf(numbers[3]) : null);
    }

    String toText() {
        return intervalSeconds + " " + offsetSeconds + " " + keepCount
                + (pruneFromSeconds == null ? "" : " " + pruneFromSeconds);
    }

    boolean mayPrune(long startMillis) {
        return pruneFromSeconds == null || startMillis >= TimeUnit.SECONDS.toMillis(pruneFromSeconds);
    }

    long computePeriodEndMillis(long nowMillis) {
        return computePeriodStartMillis(nowMillis) + TimeUnit.SECONDS.toMillis(intervalSeconds);
    }

    long computePeriodStartMillis(long nowMillis) {
        return nowMillis
                - Math.floorMod(
                        nowMillis - TimeUnit.SECONDS.toMillis(offsetSeconds),
                        TimeUnit.SECONDS.toMillis(intervalSeconds));
    }
}
