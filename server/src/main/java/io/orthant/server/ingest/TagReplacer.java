package io.orthant.server.ingest;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.ClusterAdmin;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.Lock;
import org.jspecify.annotations.Nullable;

/**
 * Regroups the batches of one tag so that each range gets a single entry, which clears the tag and adds its new members. A
 * query thus sees the old or the new members of a range, never a mixture.
 */
final class TagReplacer implements ImportBatch.Sink, AutoCloseable {
    /** A group up to this weight fits the memory that every import has; a larger one takes the node's lock. */
    private static final int UNLOCKED_WEIGHT = 4 << 20;

    /** The node's services and limits, which all replacements share. */
    record Context(WriteCoordinator writes, ClusterAdmin admin, Lock largeGroupLock, long heapBytes) {}

    private final Context context;
    private final String tag;
    private final boolean isAscending;
    private final BatchSender sender;
    private final Duration timeout;
    private final long maxGroupWeight;

    /** The new members from {@code groupFirstId} on, which is a range bound. */
    private final List<UpdateBatch> group = new ArrayList<>();

    private long groupFirstId;

    /** The group's bytes plus the heap that its chunks take on a replica. */
    private long groupWeight;

    /** The first ID of the group's last chunk. */
    private long groupLastBaseId;

    private long submittedCount;
    private boolean holdsLock;

    /** @param isAscending whether IDs arrive in order; otherwise no range is complete before the input ends */
    TagReplacer(Context context, String tag, boolean isAscending, BatchSender sender, Duration timeout) {
        this.context = context;
        this.tag = tag;
        this.isAscending = isAscending;
        this.sender = sender;
        this.timeout = timeout;
        // A group is copied about five times on its way into the log and the delta of this node.
        maxGroupWeight = Math.min(WriteCoordinator.MAX_BATCH_BYTES - 1024, context.heapBytes() / 12);
    }

    @Override
    public void acceptBatch(ImportBatch batch) {
        submittedCount += batch.submittedCount();
        addToGroup(batch.updates());
        if (isAscending) {
            long bound = findGroupBound();
            if (bound > groupFirstId) {
                @Nullable UpdateBatch[] halves = takeGroup().partition(new long[] {groupFirstId, bound});
                sendGroup(Objects.requireNonNull(halves[0]), bound - 1);
                groupFirstId = bound;
                // This half starts with a CLEAR too, which repeats that of its group before any addition.
                addToGroup(Objects.requireNonNull(halves[1]));
            }
        } else if (groupWeight > maxGroupWeight) {
            throw new OrthantException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the IDs of a text import with mode=replace need more than the limit of " + maxGroupWeight
                            + " bytes; send a Roaring bitmap, or import into a new tag and save that as "
                            + TagNames.describe(tag));
        }
    }

    /** Replaces the tag in all remaining ranges, and returns the number of pairs in the input. */
    long finishReplacement() {
        sendGroup(takeGroup(), Long.MAX_VALUE);
        sender.finishImport();
        return submittedCount;
    }

    @Override
    public void close() {
        if (holdsLock) {
            holdsLock = false;
            context.largeGroupLock().unlock();
        }
    }

    /** Returns the last range bound inside the group, and makes one if a single range would get too large an entry. */
    private long findGroupBound() {
        long[] firstIds = context.writes().listRangeFirstIds().join();
        int index = Arrays.binarySearch(firstIds, groupLastBaseId);
        long bound = firstIds[index >= 0 ? index : -index - 2];
        if (bound > groupFirstId || groupWeight < maxGroupWeight / 2) {
            return bound;
        }
        try {
            context.admin().split(groupLastBaseId, timeout).join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
        return groupLastBaseId;
    }

    private void addToGroup(UpdateBatch batch) {
        groupWeight += batch.getBytes().length;
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            for (IdSet.Cursor ids = update.getIds(); ids.next(); ) {
                groupWeight += WriteCoordinator.HEAP_BYTES_PER_CHUNK;
                groupLastBaseId = ids.getBaseId();
            }
        }
        if (groupWeight > UNLOCKED_WEIGHT && !holdsLock) {
            context.largeGroupLock().lock();
            holdsLock = true;
        }
        group.add(batch);
    }

    /** Empties the group and returns its updates after a {@code CLEAR}. */
    private UpdateBatch takeGroup() {
        int byteCount =
                group.stream().mapToInt(batch -> batch.getBytes().length).sum();
        UpdateBatch.Builder builder = new UpdateBatch.Builder(byteCount + 1024).append(Kind.CLEAR, tag);
        group.forEach(builder::appendAll);
        group.clear();
        groupWeight = 0;
        return builder.build();
    }

    private void sendGroup(UpdateBatch updates, long lastId) {
        // Groups cover disjoint intervals, so they commute like plain additions.
        sender.sendBatch(
                new ImportBatch(updates, updates.getPairCount(), true, false, "ID " + lastId),
                new IdInterval(groupFirstId, lastId));
        if (holdsLock && lastId < Long.MAX_VALUE) {
            sender.awaitBatches();
            close();
        }
    }
}
