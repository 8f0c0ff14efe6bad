package io.orthant.server.replica.store;

import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.RangeStore;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Decides how much of one replica's files a checkpoint rewrites, and when they need a compaction (journal/verified-reads.md). */
public final class CompactionPolicy {
    /** How much a compaction is needed apart from the size of the delta files. */
    public enum Urgency {
        NONE,
        DUE,
        /** The deleted data has waited so long that compactions must not pause. */
        OVERDUE
    }

    /** All deletions and drops of this period share one compaction. It leaves as long again to compact a whole node. */
    static final long PURGE_DELAY_MILLIS = TimeUnit.MINUTES.toMillis(30);

    private static final long OVERDUE_MILLIS = TimeUnit.MINUTES.toMillis(40);

    /** Each byte of a delta file causes this many bytes of compaction. Larger delta files would slow down a start. */
    private static final int BASE_BYTES_PER_DELTA_BYTE = 4;

    private static final int DEFERRED_BASE_BYTES_PER_DELTA_BYTE = 2;

    /** The log entries of scattered updates are about this many times the size of their delta file. */
    private static final int ENTRY_BYTES_PER_DELTA_BYTE = 4;

    /** A delta file is merged with the later ones once they have this many times its size. */
    private static final int MERGE_FACTOR = 2;

    /** Bounds the open files, and the reads that one cold tag takes. */
    public static final int MAX_DELTA_FILE_COUNT = 8;

    /** A range is filling while its users grow by this fraction within {@link #FILLING_MILLIS}. */
    private static final int FILLING_GROWTH_DIVISOR = 8;

    private static final long FILLING_MILLIS = 5_000;

    private final long replayEndIndex;
    private long cleanMillis;
    private long sampledUserCount = -1;
    private long growthMillis;
    private boolean isFilling;

    /** @param replayEndIndex the last log entry that may be older than this replica object */
    public CompactionPolicy(List<SegmentFile> files, long replayEndIndex) {
        this.replayEndIndex = replayEndIndex;
        cleanMillis = files.isEmpty() ? 0 : files.getLast().getPurgeState().cleanMillis();
    }

    /**
     * Returns how many files stay when {@code entryBytes} of log entries are saved; 0 for a compaction.
     *
     * @param fileBytes the sizes of the base file and the delta files, oldest first
     * @param defersCompaction whether a compaction would leave no slot for the checkpoints that release memory
     */
    public static int countRetainedFiles(long[] fileBytes, long entryBytes, boolean defersCompaction) {
        int retainedCount = fileBytes.length > MAX_DELTA_FILE_COUNT ? 1 : fileBytes.length;
        long laterBytes = 0;
        for (int index = fileBytes.length - 1; index > 0; index--) {
            if (laterBytes >= MERGE_FACTOR * fileBytes[index]) {
                retainedCount = Math.min(retainedCount, index);
            }
            laterBytes += fileBytes[index];
        }
        long deltaBytes = laterBytes + entryBytes / ENTRY_BYTES_PER_DELTA_BYTE;
        int factor = defersCompaction ? DEFERRED_BASE_BYTES_PER_DELTA_BYTE : BASE_BYTES_PER_DELTA_BYTE;
        return fileBytes.length == 0 || deltaBytes * factor >= fileBytes[0] ? 0 : retainedCount;
    }

    public static boolean gainsFromRenumbering(RangeStore store) {
        return store.getVersion().hasHiddenRows()
                || store.getVersion().getDictionary().needsRenumbering();
    }

    /** Must be called regularly: the last call that finds no deleted data starts the delay for what is deleted later. */
    public Urgency updateUrgency(RangeStore store, long appliedIndex, long nowMillis, boolean isDiskLow) {
        boolean hasDeletedData = store.getVersion().hasHiddenRows() || hasDroppedTags(store);
        // A clock that was set back must not extend the delay.
        if ((!hasDeletedData && appliedIndex >= replayEndIndex) || nowMillis < cleanMillis) {
            cleanMillis = nowMillis;
        }
        long waitedMillis = hasDeletedData ? nowMillis - cleanMillis : 0;
        if (waitedMillis >= OVERDUE_MILLIS) {
            return Urgency.OVERDUE;
        }
        RowDictionary dictionary = store.getVersion().getDictionary();
        boolean slowsCounts = dictionary.hasRowsOutsideInterval() || dictionary.needsRenumbering();
        updateFilling(dictionary.getUserCount(), nowMillis);
        boolean isPurgeDue = waitedMillis >= PURGE_DELAY_MILLIS || (hasDeletedData && isDiskLow);
        return (slowsCounts && !isFilling) || isPurgeDue ? Urgency.DUE : Urgency.NONE;
    }

    /** A renumbering during a load would soon be repeated, and would list the IDs of chunks that are about to be dense. */
    public boolean isFilling() {
        return isFilling;
    }

    private void updateFilling(long userCount, long nowMillis) {
        if (sampledUserCount >= 0 && userCount > sampledUserCount + sampledUserCount / FILLING_GROWTH_DIVISOR) {
            isFilling = true;
        } else if (sampledUserCount < 0 || Math.abs(nowMillis - growthMillis) >= FILLING_MILLIS) {
            isFilling = false;
        } else {
            return;
        }
        sampledUserCount = userCount;
        growthMillis = nowMillis;
    }

    /** Returns whether an image at {@code imageIndex} lacks entries that may be older than the log file that holds them. */
    public boolean hasReplayedEntriesAfter(long imageIndex) {
        return imageIndex < replayEndIndex;
    }

    /** Returns the state for a file that keeps the deleted data of {@code store}. */
    public PurgeState getPurgeState(RangeStore store) {
        return new PurgeState(cleanMillis, hasDroppedTags(store));
    }

    void recordFile(SegmentFile file) {
        cleanMillis = Math.max(cleanMillis, file.getPurgeState().cleanMillis());
    }

    private static boolean hasDroppedTags(RangeStore store) {
        List<SegmentFile> files = SegmentSource.listFiles(store);
        return store.hasUnsavedDrops()
                || (!files.isEmpty() && files.getLast().getPurgeState().hasDroppedTags());
    }
}
