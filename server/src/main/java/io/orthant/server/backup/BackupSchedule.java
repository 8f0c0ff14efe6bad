package io.orthant.server.backup;

import io.orthant.server.placement.cluster.ClusterView;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One backup in each period of {@code intervalSeconds}, of which the newest {@code keepCount} stay.
 *
 * @param offsetSeconds the periods start this long after the multiples of the interval in Unix time
 */
public record BackupSchedule(long intervalSeconds, long offsetSeconds, int keepCount) {
    public static final int DEFAULT_KEEP_COUNT = 7;

    /** Ten years, so that no time overflows. */
    public static final int MAX_SECONDS = 3650 * 86_400;

    /** A stored format: the value has the three numbers in decimal, between spaces. */
    static final String METADATA_KEY = "backup/schedule";

    /** Returns the schedule as this node last heard of it. */
    static @Nullable BackupSchedule findSchedule(ClusterView view) {
        String text = view.getMetadata().get(METADATA_KEY);
        if (text == null) {
            return null;
        }
        String[] numbers = text.split(" ", -1);
        return new BackupSchedule(Long.parseLong(numbers[0]), Long.parseLong(numbers[1]), Integer.parseInt(numbers[2]));
    }

    String toText() {
        return intervalSeconds + " " + offsetSeconds + " " + keepCount;
    }

    long computePeriodStartMillis(long nowMillis) {
        return nowMillis
                - Math.floorMod(
                        nowMillis - TimeUnit.SECONDS.toMillis(offsetSeconds),
                        TimeUnit.SECONDS.toMillis(intervalSeconds));
    }
}
