package io.orthant.server.replica.range;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A range's replicated record of restores. It is kept in the range's metadata, so splits and snapshots carry it. Each
 * attempt to restore or abandon has its own positive epoch.
 *
 * @param claimedEpoch the highest epoch that has claimed the range; no other may change it
 * @param endedEpoch the latest epoch that has opened the range; its delayed steps must not close it again
 * @param loadingEpoch the epoch that closed the range, or {@link #NO_EPOCH} while it is open
 * @param restoredEpoch the latest epoch that restored a whole backup
 * @param backupHash identifies the backup for which the range was last closed
 */
public record RestoreFence(long claimedEpoch, long endedEpoch, long loadingEpoch, long restoredEpoch, long backupHash) {
    public static final long NO_EPOCH = 0;

    /** The error detail of a request that meets a closed range. */
    public static final String CLOSED_DETAIL = "a restore is running or was interrupted, so the data is incomplete;"
            + " repeat an interrupted restore to finish it, or abandon it";

    private static final String LOADING_KEY = "restore/loading";
    private static final String RESTORED_KEY = "restore/restored";
    private static final String OPENING_CLOCK_KEY = "restore/opening-clock";

    /** In the order of the components. They are stored, so a change needs a migration. A value of 0 has no key. */
    private static final List<String> KEYS =
            List.of("restore/claimed", "restore/ended", LOADING_KEY, RESTORED_KEY, "restore/backup");

    /** Returns whether the range refuses queries, and all writes but those of a restore. */
    public static boolean isClosed(Map<String, String> metadata) {
        return metadata.containsKey(LOADING_KEY);
    }

    public static long readRestoredEpoch(Map<String, String> metadata) {
        return readValue(metadata, RESTORED_KEY);
    }

    /** Returns the range's clock when a restore last opened it, or 0. No client could add to a tag while it was closed. */
    public static long readOpeningClock(Map<String, String> metadata) {
        return readValue(metadata, OPENING_CLOCK_KEY);
    }

    public static Map<String, String> writeOpeningClock(Map<String, String> metadata, long clockMillis) {
        Map<String, String> changed = new TreeMap<>(metadata);
        changed.put(OPENING_CLOCK_KEY, Long.toString(clockMillis));
        return Collections.unmodifiableMap(changed);
    }

    public static RestoreFence fromMetadata(Map<String, String> metadata) {
        return fromValues(
                KEYS.stream().mapToLong(key -> readValue(metadata, key)).toArray());
    }

    public static RestoreFence fromValues(long[] values) {
        return new RestoreFence(values[0], values[1], values[2], values[3], values[4]);
    }

    public static int getValueCount() {
        return KEYS.size();
    }

    public long[] toValues() {
        return new long[] {claimedEpoch, endedEpoch, loadingEpoch, restoredEpoch, backupHash};
    }

    public boolean isOpen() {
        return loadingEpoch == NO_EPOCH;
    }

    /** Returns false for a step of an epoch that is superseded or has ended. */
    public boolean admitsStep(long epoch, RestoreStep step) {
        return switch (step) {
            case RestoreStep.Claim _ -> epoch >= claimedEpoch;
            case RestoreStep.Close _ -> epoch == claimedEpoch && epoch != endedEpoch;
            case RestoreStep.Load _, RestoreStep.LoadStreams _, RestoreStep.LoadDefinitions _ ->
                epoch == claimedEpoch && epoch == loadingEpoch;
            case RestoreStep.Open _ -> epoch == claimedEpoch;
        };
    }

    /** Returns the fence after an admitted step. */
    public RestoreFence applyStep(long epoch, RestoreStep step) {
        return switch (step) {
            case RestoreStep.Claim _ -> new RestoreFence(epoch, endedEpoch, loadingEpoch, restoredEpoch, backupHash);
            case RestoreStep.Close close ->
                new RestoreFence(epoch, endedEpoch, epoch, restoredEpoch, close.backupHash());
            case RestoreStep.Load _, RestoreStep.LoadStreams _, RestoreStep.LoadDefinitions _ -> this;
            case RestoreStep.Open open -> new RestoreFence(epoch, epoch, NO_EPOCH, open.restoredEpoch(), backupHash);
        };
    }

    /**
     * Returns the fence of a range that may have lost steps. If it is closed, its data may be incomplete, so a new epoch takes it
     * over: no attempt can then open it as restored.
     */
    public RestoreFence interruptLoading() {
        return isOpen()
                ? this
                : new RestoreFence(claimedEpoch + 1, endedEpoch, claimedEpoch + 1, restoredEpoch, backupHash);
    }

    /** Returns whether the change to {@code next} gives up the restore that was loading the range. */
    public boolean discardsData(RestoreFence next) {
        return !isOpen() && loadingEpoch != next.loadingEpoch && loadingEpoch != next.restoredEpoch;
    }

    /** Returns a copy of {@code metadata} that holds this fence. */
    public Map<String, String> mergeInto(Map<String, String> metadata) {
        Map<String, String> merged = new TreeMap<>(metadata);
        long[] values = toValues();
        for (int index = 0; index < values.length; index++) {
            long value = values[index];
            merged.compute(KEYS.get(index), (_, _) -> value == 0 ? null : Long.toString(value));
        }
        return Collections.unmodifiableMap(merged);
    }

    private static long readValue(Map<String, String> metadata, String key) {
        return Long.parseLong(metadata.getOrDefault(key, "0"));
    }
}
