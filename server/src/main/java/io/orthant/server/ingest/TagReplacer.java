package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.WriteCoordinator;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Regroups the batches of one tag so that each range gets a single entry, which clears the tag and adds its new members. A
 * query thus sees the old or the new members of a range, never a mixture.
 */
final class TagReplacer implements ImportBatch.Sink, AutoCloseable {
    /** A group up to this size fits the memory that every import has; a larger one takes the node's lock. */
    private static final int UNLOCKED_BYTES = 2 * ImportBatch.TARGET_BYTES;

    private final String tag;
    private final boolean isAscending;
    private final WriteCoordinator writes;
    private final BatchSender sender;
    private final Lock largeGroupLock;
    private final long maxGroupBytes;

    /** The new members from {@code groupFirstId} on, which is a range bound. */
    private final List<UpdateBatch> group = new ArrayList<>();

    private long groupFirstId;
    private long groupBytes;
    private long submittedCount;
    private boolean holdsLock;

    /** @param isAscending whether IDs arrive in order; otherwise no range is complete before the input ends */
    TagReplacer(
            String tag,
            boolean isAscending,
            WriteCoordinator writes,
            BatchSender sender,
            Lock largeGroupLock,
            long heapBytes) {
        this.tag = tag;
        this.isAscending = isAscending;
        this.writes = writes;
        this.sender = sender;
        this.largeGroupLock = largeGroupLock;
        // A group is copied about five times on its way into the log of this node.
        maxGroupBytes = Math.min(WriteCoordinator.MAX_BATCH_BYTES - 1024, heapBytes / 12);
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        submittedCount += batch.submittedCount();
        UpdateBatch rest = batch.updates();
        long bound = isAscending ? findLastRangeFirstId(rest) : 0;
        if (bound > groupFirstId) {
            @Nullable UpdateBatch[] halves = rest.partition(new long[] {groupFirstId, bound});
            if (halves[0] != null) {
                addToGroup(halves[0]);
            }
            sendGroup(bound - 1);
            groupFirstId = bound;
            rest = Objects.requireNonNull(halves[1]);
        }
        addToGroup(rest);
    }

    /** Replaces the tag in all remaining ranges, and returns the number of pairs in the input. */
    long finishReplacement() {
        sendGroup(Long.MAX_VALUE);
        sender.finishImport();
        return submittedCount;
    }

    @Override
    public void close() {
        if (holdsLock) {
            holdsLock = false;
            largeGroupLock.unlock();
        }
    }

    /** Returns the first ID of the range that contains the highest ID of {@code batch}. */
    private long findLastRangeFirstId(UpdateBatch batch) {
        long lastBaseId = 0;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                lastBaseId = ids.getBaseId();
            }
        }
        long[] firstIds = writes.listRangeFirstIds().join();
        int index = Arrays.binarySearch(firstIds, lastBaseId);
        return firstIds[index >= 0 ? index : -index - 2];
    }

    private void addToGroup(UpdateBatch batch) {
        groupBytes += batch.getBytes().length;
        if (groupBytes > maxGroupBytes) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the new members of tag " + TagNames.describe(tag)
                            + (isAscending ? " in the range at ID " + groupFirstId : "") + " exceed the limit of "
                            + maxGroupBytes + " bytes for an atomic replace; import them into a new tag and save"
                            + " that under this name");
        }
        if (groupBytes > UNLOCKED_BYTES && !holdsLock) {
            largeGroupLock.lock();
            holdsLock = true;
        }
        group.add(batch);
    }

    private void sendGroup(long lastId) {
        UpdateBatch.Builder builder = new UpdateBatch.Builder((int) groupBytes + 1024).append(Kind.CLEAR, tag);
        group.forEach(builder::appendAll);
        group.clear();
        groupBytes = 0;
        UpdateBatch updates = builder.build();
        // Groups cover disjoint intervals, so they commute like plain additions.
        sender.sendBatch(
                new ImportBatch(updates, updates.getPairCount(), true, false, "ID " + lastId),
                new IdInterval(groupFirstId, lastId));
        if (holdsLock) {
            sender.awaitBatches();
            close();
        }
    }
}
