package io.orthant.server.replica.limits;

import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.rows.RowDemand;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.server.replica.range.Command;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.Write;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Keeps a range within the rows that a replica can number, for one leadership term. A committed entry beyond them could never apply. */
public final class RowLimit {
    /** From this many users on, a range counts for placement as one bit per user, since runs take almost no bytes. */
    private static final long MIN_WEIGHED_USER_COUNT = 1 << 29;

    /** A larger demand waits until the entries of earlier terms, whose demands are unknown, are applied. */
    private static final long MAX_EARLY_ROW_COUNT = 1 << 22;

    private record PendingBatch(long index, long rowCount) {}

    private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
    private final long inheritedIndex;
    private long pendingRowCount;

    /** @param inheritedIndex the last log entry that this term did not admit */
    public RowLimit(long inheritedIndex) {
        this.inheritedIndex = inheritedIndex;
    }

    /** Returns the size that makes placement split a range before it reaches the limit. */
    public static long computeMinStoredBytes(RowDictionary dictionary) {
        return dictionary.getUserCount() < MIN_WEIGHED_USER_COUNT ? 0 : dictionary.getUserCount() / Byte.SIZE;
    }

    /** Replicas renumber at different times, so one may still hold rows that the leader had dropped when it admitted {@code command}. */
    public static boolean needsRenumberingBefore(RowDictionary dictionary, @Nullable Command command) {
        byte[] batch = command instanceof Command.ApplyWrite apply
                ? apply.write().operation().findBatch()
                : null;
        return batch != null
                && RowDemand.isNearLimit(dictionary)
                && (dictionary.hasRowsOutsideInterval() || dictionary.needsRenumbering())
                && !RowDemand.estimate(dictionary, UpdateBatch.wrap(batch)).fitsInto(dictionary, 0);
    }

    /** Returns the rows that {@code write} may add, or null if they do not fit after the unapplied entries. */
    public @Nullable RowDemand findAdmissibleDemand(Write write, ReadView view) {
        while (!pendingBatches.isEmpty() && pendingBatches.element().index <= view.appliedIndex()) {
            pendingRowCount -= pendingBatches.remove().rowCount;
        }
        byte[] batch = write.operation().findBatch();
        if (batch == null) {
            return new RowDemand(0, 0);
        }
        RowDictionary dictionary = view.data().getDictionary();
        RowDemand demand = RowDemand.estimate(dictionary, UpdateBatch.wrap(batch));
        boolean isTooEarly = view.appliedIndex() < inheritedIndex && demand.rowCount() > MAX_EARLY_ROW_COUNT;
        return !isTooEarly && demand.fitsInto(dictionary, pendingRowCount) ? demand : null;
    }

    /** Counts {@code demand} until the entry {@code index} is applied. */
    public void recordProposal(long index, RowDemand demand) {
        pendingBatches.add(new PendingBatch(index, demand.rowCount()));
        pendingRowCount += demand.rowCount();
    }
}
