package io.orthant.server.replica.range;

/**
 * A range's replicated record of restores. It is one of the range's attributes, so splits and snapshots carry it. Each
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

    public static final RestoreFence INITIAL = new RestoreFence(NO_EPOCH, NO_EPOCH, NO_EPOCH, NO_EPOCH, 0);

    public static RestoreFence fromValues(long[] values) {
        return new RestoreFence(values[0], values[1], values[2], values[3], values[4]);
    }

    public static int getValueCount() {
        return INITIAL.toValues().length;
    }

    public long[] toValues() {
        return new long[] {claimedEpoch, endedEpoch, loadingEpoch, restoredEpoch, backupHash};
    }

    /** A closed range refuses queries, and all writes but those of a restore. */
    public boolean isOpen() {
        return loadingEpoch == NO_EPOCH;
    }

    /** Returns false for a step of an epoch that is superseded or has ended. */
    public boolean admitsStep(long epoch, RestoreStep step) {
        return switch (step) {
            case RestoreStep.Claim _ -> epoch >= claimedEpoch;
            case RestoreStep.Close _ -> epoch == claimedEpoch && epoch != endedEpoch;
            case RestoreStep.Load _,
                    RestoreStep.LoadStreams _,
                    RestoreStep.LoadDefinitions _,
                    RestoreStep.LoadErasures _ -> epoch == claimedEpoch && epoch == loadingEpoch;
            case RestoreStep.Open _ -> epoch == claimedEpoch;
        };
    }

    /** Returns the fence after an admitted step. */
    public RestoreFence applyStep(long epoch, RestoreStep step) {
        return switch (step) {
            case RestoreStep.Claim _ -> new RestoreFence(epoch, endedEpoch, loadingEpoch, restoredEpoch, backupHash);
            case RestoreStep.Close close ->
                new RestoreFence(epoch, endedEpoch, epoch, restoredEpoch, close.backupHash());
            case RestoreStep.Load _,
                    RestoreStep.LoadStreams _,
                    RestoreStep.LoadDefinitions _,
                    RestoreStep.LoadErasures _ -> this;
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
}
