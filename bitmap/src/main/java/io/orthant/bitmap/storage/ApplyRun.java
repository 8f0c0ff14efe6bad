package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.KNOWN_USERS;
import static io.orthant.bitmap.names.TagDictionary.NO_TAG;

import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.BatchMapper;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a sequence of batches to unshared content, at one second of the range's clock, in two phases.
 *
 * <p>{@link #appendBatch} is the serial <em>order phase</em>. It maps names to tag IDs and users to rows, applies what later updates
 * depend on (new, deleted and suppressed users), turns each assignment into removes and an add, and buffers the edits of all other tags.
 *
 * <p>The <em>edit phase</em> applies the buffer. {@link #createEditTasks} sorts it by tag and cuts it between pages, so its tasks may run on
 * several threads. Each tag gets its edits in log order, so the result depends neither on the tasks nor on where runs end. See
 * journal/apply-runs.md.
 */
final class ApplyRun implements AutoCloseable {
    /** The names whose cache misses overlap. */
    private static final int PREFETCH_COUNT = 128;

    private static final int MIN_PREFETCH_COUNT = 8;

    /** A larger batch belongs to a load. */
    private static final int MAX_STREAMED_PAIR_COUNT = 1 << 15;

    /** A larger update is merged into its tag in one pass, after which stored results must evaluate that tag again. */
    private static final int MAX_STREAMED_UPDATE_SIZE = 4096;

    /** The same in a load, where the speed of the merge matters more. */
    private static final int MAX_LOADED_UPDATE_SIZE = 32;

    /** Bounds the heap of the buffer, since a few bytes can assign millions of users. */
    private static final int MAX_PENDING_EDIT_COUNT = 1 << 18;

    /** The assignments of a run may remove this many pairs beyond one per user. Further tags are saved whole instead of edit by edit. */
    private static final int MAX_RECORDED_REMOVAL_COUNT = 1 << 19;

    /** The {@linkplain RowSearch#getCost cost} of applying the buffer early for a search. */
    private static final int SEARCH_COST = 2048;

    /** Fewer edits rarely share a tag, and apply in log order. */
    private static final int MIN_SORTED_EDIT_COUNT = 256;

    /** About 0.2 ms of work, which pays for waking a thread. */
    private static final int MIN_TASK_WEIGHT = 2048;

    private final RangeContent content;
    private final TagDictionary.Pin pin;
    private final NewUsers newUsers;
    private final AssignQueue assignments;
    private final List<PageWriter> taskWriters = new ArrayList<>(1);
    private final Target live = new Target();
    private final Target copy = new Target();
    private PendingEdits edits = new PendingEdits();

    /** The edits before this index have been searched for new users. */
    private int searchedEditCount;

    /** The rows of the current chunk of IDs, or -1 for an ID that the update skips. */
    private int[] chunkRows = new int[16];

    private long changedUserCount;

    /** The number of the current update in its batch. */
    private int updateNumber;

    /** Null until an assignment of the current batch finds no index. */
    private @Nullable AssignIndexer indexer;

    /** The implied removals of the applied buffers, minus one for each assigned user. */
    private long excessRemovalCount;

    /** The tags whose removals are recorded as one replacement. Null until there are too many. */
    private @Nullable BitSet replacedIds;

    private volatile @Nullable UnreadableTagException taskFailure;

    ApplyRun(RangeContent content) {
        this.content = content;
        pin = content.names.pinIds();
        newUsers = new NewUsers(content);
        assignments = new AssignQueue(content.assignIndexes, this::provideBuffer);
    }

    /** Returns about the heap that the buffered edits will take once they are applied. */
    long estimateUnsavedBytes() {
        return (long) edits.getCount() * Long.BYTES;
    }

    /**
     * An update of a tag in {@code stagedTargets} also changes its staged copy. Returns the number of users that the batch has deleted
     * or unsuppressed.
     */
    long appendBatch(UpdateBatch batch, List<TagSet> stagedTargets) {
        try {
            return appendUpdates(batch, stagedTargets);
        } finally {
            indexer = null;
            content.assignIndexes.discardPartial(Integer.MAX_VALUE);
        }
    }

    private long appendUpdates(UpdateBatch batch, List<TagSet> stagedTargets) {
        changedUserCount = 0;
        updateNumber = 0;
        content.assignIndexes.discardUnused(content.clockSeconds, content.heap.hasRoom());
        edits.reserveEdits((int) Math.min(batch.getPairCount(), MAX_STREAMED_PAIR_COUNT));
        BatchMapper mapper = content.dictionary.openMapper(new SuppressionList(content));
        // Most batches are the few pairs that one request has for one range.
        int groupSize = Math.clamp(batch.getPairCount() + 1, MIN_PREFETCH_COUNT, PREFETCH_COUNT);
        int[] offsets = new int[groupSize];
        int[] lengths = new int[groupSize];
        int[] tagIds = new int[groupSize];
        UpdateBatch.Cursor ahead = batch.openCursor();
        UpdateBatch.Cursor update = batch.openCursor();
        for (int count = groupSize; count == groupSize; ) {
            for (count = 0; count < groupSize && ahead.next(); count++) {
                offsets[count] = ahead.getTagOffset();
                lengths[count] = ahead.getTagLength();
            }
            pin.findIds(batch.getBytes(), offsets, lengths, count, tagIds);
            for (int index = 0; index < count && update.next(); index++, updateNumber++) {
                if (lengths[index] == 0) {
                    applyToUsers(update.getKind(), mapper.mapUpdate(update));
                } else {
                    appendUpdate(batch, update, tagIds[index], mapper, stagedTargets);
                }
            }
        }
        assignments.flushAssignments();
        mapper.finishBatch();
        return changedUserCount;
    }

    /**
     * Ends the order phase, and returns at most {@code maxTaskCount} tasks that apply the buffer. They may run on any threads, and {@link
     * #finishEdits} must follow the last one.
     */
    List<Runnable> createEditTasks(int maxTaskCount) {
        addNewUsers();
        PendingEdits taken = edits;
        edits = new PendingEdits();
        searchedEditCount = 0;
        excessRemovalCount += taken.getImpliedRemovalCount();
        int taskCount = Math.clamp(taken.getWeight() / MIN_TASK_WEIGHT, 1, maxTaskCount);
        if (taskCount > 1 || taken.getCount() >= MIN_SORTED_EDIT_COUNT) {
            taken.sortByTag();
        }
        if (taskCount > 1) {
            taken.preparePages(content.directory);
        }
        List<Runnable> tasks = new ArrayList<>(taskCount);
        for (int start = 0; start < taken.getCount(); ) {
            int fromIndex = start;
            int toIndex = taken.findPageStart(start + Math.ceilDiv(taken.getCount() - start, taskCount - tasks.size()));
            PageWriter writer = new PageWriter(content, replacedIds != null);
            taskWriters.add(writer);
            tasks.add(() -> {
                try {
                    taken.applyEdits(writer, fromIndex, toIndex);
                } catch (UnreadableTagException e) {
                    taskFailure = e;
                }
            });
            start = toIndex;
        }
        return tasks;
    }

    /** Applies what is still buffered, and records the edits of all tasks. */
    void finishEdits() {
        createEditTasks(1).forEach(Runnable::run);
        for (PageWriter writer : taskWriters) {
            if (replacedIds != null) {
                writer.summarizeRemovals(replacedIds);
            }
            content.appendEdits(writer);
        }
        taskWriters.clear();
        if (replacedIds == null && excessRemovalCount > MAX_RECORDED_REMOVAL_COUNT) {
            replacedIds = new BitSet();
        }
        UnreadableTagException failure = taskFailure;
        if (failure != null) {
            throw failure;
        }
    }

    @Override
    public void close() {
        pin.close();
    }

    /** @param foundId the result of a lookup before the previous updates, which may have created the name */
    private void appendUpdate(
            UpdateBatch batch, UpdateBatch.Cursor update, int foundId, BatchMapper mapper, List<TagSet> stagedTargets) {
        Kind kind = update.getKind();
        if (content.assignIndexes.hasExcess(content.heap)) {
            assignments.flushAssignments();
            content.assignIndexes.discardExcess(content.heap);
        }
        int tagId = kind == Kind.UNASSIGN ? NO_TAG : foundId;
        if (tagId == NO_TAG && kind != Kind.UNASSIGN) {
            tagId = kind == Kind.REMOVE || kind == Kind.DROP
                    ? pin.findId(batch.getBytes(), update.getTagOffset(), update.getTagLength())
                    : pin.provideId(batch.getBytes(), update.getTagOffset(), update.getTagLength());
        }
        setTarget(live, tagId, batch.getBytes(), update.getTagOffset(), batch, update, 0);
        setStagedTarget(batch, update, stagedTargets);
        if (live.bypassesQueue() || copy.bypassesQueue()) {
            assignments.flushAssignments();
        }
        if (isMerged(batch, update)) {
            IdSet rows = mapper.mapUpdate(update);
            appendWholeUpdate(live, kind, rows);
            appendWholeUpdate(copy, kind, rows);
            if (kind == Kind.ADD) {
                newUsers.collectRows(rows.openCursor());
            }
            return;
        }
        int rank = 0;
        for (IdSet.Cursor chunk = update.getIds(); chunk.next(); rank += chunk.getCardinality()) {
            if (chunk.getCardinality() > chunkRows.length) {
                chunkRows = new int[Math.max(chunk.getCardinality(), 2 * chunkRows.length)];
            }
            mapper.mapChunk(update, chunk, chunkRows);
            excessRemovalCount -= kind.hasPrefix() ? chunk.getCardinality() : 0;
            appendRows(live, update, chunk.getCardinality(), rank);
            if (!stagedTargets.isEmpty()) {
                appendRows(copy, update, chunk.getCardinality(), rank);
            }
            provideBuffer();
            limitIndexes();
        }
        if (rank == 0) {
            appendStamp(live, kind);
            appendStamp(copy, kind);
        }
        if (kind.hasPrefix()) {
            removeFromOtherTags(live);
            removeFromOtherTags(copy);
        }
    }

    /** Returns the buffer, after applying it if it is full. */
    private PendingEdits provideBuffer() {
        if (edits.getCount() >= MAX_PENDING_EDIT_COUNT) {
            finishEdits();
        }
        return edits;
    }

    /** Discards the indexes that have outgrown their memory, except those from which the current update reads. */
    private void limitIndexes() {
        if (content.assignIndexes.hasExcess(content.heap)) {
            assignments.flushAssignments();
            content.assignIndexes.discardExcess(content.heap, live.clearedIndex, copy.clearedIndex);
        }
    }

    /** The rows of an assignment whose prefix has no index. */
    private record UnindexedAssignment(TagKey prefix, LongStream.Builder rows) {}

    /** What the current update changes among the live tags or among the staged copies. */
    private static final class Target {
        /** {@code NO_TAG} if the update changes no tag by name. */
        int tagId = NO_TAG;

        /** Those whose prefix the tag has. */
        List<AssignIndex> coveringIndexes = List.of();

        /** The index of the prefix from whose other tags the update removes its users, if it does. */
        @Nullable
        AssignIndex clearedIndex;

        /** Replaces {@link #clearedIndex} if the prefix has none. */
        @Nullable
        UnindexedAssignment unindexed;

        /** Returns whether the update must follow the queued assignments, since it reads or edits their tags. */
        boolean bypassesQueue() {
            return clearedIndex == null && (unindexed != null || !coveringIndexes.isEmpty());
        }

        void setTagWithoutIndexes(int newId) {
            tagId = newId;
            if (clearedIndex != null || !coveringIndexes.isEmpty()) {
                clearedIndex = null;
                coveringIndexes = List.of();
            }
        }
    }

    /** The name starts at {@code offset}, and has {@code extraLength} bytes more than in {@code update}. */
    private void setTarget(
            Target target,
            int tagId,
            byte[] bytes,
            int offset,
            UpdateBatch batch,
            UpdateBatch.Cursor update,
            int extraLength) {
        AssignIndexes indexes = content.assignIndexes;
        target.setTagWithoutIndexes(tagId);
        if (update.getKind().hasPrefix()) {
            int length = update.getPrefixLength() + extraLength;
            target.clearedIndex = indexes.findIndex(bytes, offset, length, content.clockSeconds);
            if (target.clearedIndex == null || target.clearedIndex.lastUpdateNumber < updateNumber) {
                provideIndex(target, TagKey.of(bytes, offset, length), batch, update);
            }
        }
        if (!indexes.isEmpty()) {
            target.coveringIndexes = indexes.listCovering(bytes, offset, update.getTagLength() + extraLength);
        }
    }

    private void setStagedTarget(UpdateBatch batch, UpdateBatch.Cursor update, List<TagSet> stagedTargets) {
        copy.setTagWithoutIndexes(NO_TAG);
        if (stagedTargets.isEmpty()) {
            return;
        }
        String tag = update.getTag();
        boolean isStaged =
                update.getKind() != Kind.UNASSIGN && stagedTargets.stream().anyMatch(targets -> targets.contains(tag));
        boolean clearsCopies = update.getKind().hasPrefix()
                && stagedTargets.stream().anyMatch(TagSet.ofPrefix(update.getPrefix())::overlaps);
        if (isStaged || clearsCopies) {
            byte[] name = TagKey.of(tag).toStagedKey().getName();
            setTarget(copy, isStaged ? pin.provideId(name) : NO_TAG, name, 0, batch, update, 1);
        }
    }

    private void provideIndex(Target target, TagKey prefix, UpdateBatch batch, UpdateBatch.Cursor update) {
        assignments.flushAssignments();
        finishEdits();
        content.assignIndexes.discardPartial(updateNumber);
        indexer = indexer == null ? new AssignIndexer(content, batch) : indexer;
        target.clearedIndex = indexer.tryBuildIndex(prefix, update, updateNumber);
        target.unindexed = target.clearedIndex == null ? new UnindexedAssignment(prefix, LongStream.builder()) : null;
    }

    /** Ends an assignment without an index by a search of each tag of its prefix. Only its own tag may have pending edits. */
    private void removeFromOtherTags(Target target) {
        UnindexedAssignment assignment = target.unindexed;
        if (assignment == null) {
            return;
        }
        target.unindexed = null;
        assignments.flushAssignments();
        IdSet rows = IdSet.of(assignment.rows.build().toArray());
        RowSearch search = new RowSearch(rows);
        for (int tagId : content.streamIds(assignment.prefix, assignment.prefix).toArray()) {
            // Removing all rows from the copy of a running save needs none of its members.
            IdSet members = tagId == target.tagId
                    ? IdSet.EMPTY
                    : ColdTag.awaitsSelection(content, tagId) ? rows : search.selectMembers(content, tagId);
            if (!members.isEmpty()) {
                appendRemovals(tagId, members, rows);
            }
        }
        content.assignIndexes.addCredit(assignment.prefix, SEARCH_COST + search.getCost());
    }

    /** {@code members} include those of {@code assignedRows} that the tag has. */
    private void appendRemovals(int tagId, IdSet members, IdSet assignedRows) {
        boolean mayBeCold = ColdTag.isColdOrRuns(content.directory.getHandle(tagId));
        if (members.getCardinality() > MAX_STREAMED_UPDATE_SIZE || (mayBeCold && replacedIds != null)) {
            // Cold tags keep the set until a checkpoint, so they share one.
            edits.appendImpliedRemovals(tagId, mayBeCold ? assignedRows : members);
        } else {
            members.forEach(row -> edits.appendImpliedRemoval(tagId, (int) row));
        }
        if (!content.assignIndexes.isEmpty()) {
            byte[] name = content.names.getName(tagId);
            recordRows(content.assignIndexes.listCovering(name, 0, name.length), tagId, members, false);
        }
        if (edits.getWeight() + edits.getImpliedRemovalCount() >= MAX_PENDING_EDIT_COUNT) {
            finishEdits();
        }
    }

    /** Enters a bulk update into {@code indexes}. One is discarded once such updates have cost as much as building it again. */
    private void recordRows(List<AssignIndex> indexes, int tagId, IdSet rows, boolean isAdd) {
        for (AssignIndex index : indexes) {
            index.bulkRowCount += rows.getCardinality();
            if (index.bulkRowCount > index.getByteCount() / Integer.BYTES) {
                content.assignIndexes.discardIndex(index);
                continue;
            }
            for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
                tile.forEachId(row -> index.recordEdit((int) row, tagId, isAdd));
                limitIndexes();
            }
        }
    }

    private static boolean isMerged(UpdateBatch batch, UpdateBatch.Cursor update) {
        Kind kind = update.getKind();
        if (kind != Kind.ADD && kind != Kind.REMOVE) {
            return kind == Kind.CLEAR || kind == Kind.DROP;
        }
        if (batch.getPairCount() <= MAX_STREAMED_UPDATE_SIZE) {
            return false;
        }
        int remainingCount =
                batch.getPairCount() <= MAX_STREAMED_PAIR_COUNT ? MAX_STREAMED_UPDATE_SIZE : MAX_LOADED_UPDATE_SIZE;
        for (IdSet.Cursor chunk = update.getIds(); remainingCount >= 0 && chunk.next(); ) {
            remainingCount -= chunk.getCardinality();
        }
        return remainingCount < 0;
    }

    private void appendWholeUpdate(Target target, Kind kind, IdSet rows) {
        if (target.tagId == NO_TAG) {
            return;
        }
        edits.appendWholeUpdate(target.tagId, kind, rows);
        if (kind == Kind.ADD || kind == Kind.REMOVE) {
            recordRows(target.coveringIndexes, target.tagId, rows, kind == Kind.ADD);
        } else {
            target.coveringIndexes.forEach(content.assignIndexes::discardIndex);
        }
    }

    /** Appends the edits for the first {@code count} of {@link #chunkRows}, whose first ID has {@code firstRank} others before it. */
    private void appendRows(Target target, UpdateBatch.Cursor update, int count, int firstRank) {
        Kind kind = update.getKind();
        int tagId = target.tagId;
        for (int offset = 0; offset < count; offset++) {
            int row = chunkRows[offset];
            if (row < 0) {
                appendStamp(target, kind);
                continue;
            }
            if (target.clearedIndex != null) {
                assignments.appendAssignment(target.clearedIndex, target.coveringIndexes, tagId, row);
                continue;
            }
            if (target.unindexed != null) {
                target.unindexed.rows.add(row);
            }
            if (tagId == NO_TAG) {
                continue;
            }
            if (kind.hasValues()) {
                byte editKind = kind == Kind.PUT ? SortedEdits.PUT : SortedEdits.INCREMENT;
                edits.appendValueEdit(tagId, row, editKind, update.getValue(firstRank + offset));
            } else {
                edits.appendEdit(tagId, row, kind == Kind.REMOVE ? SortedEdits.REMOVE : SortedEdits.ADD);
            }
            for (int index = 0; index < target.coveringIndexes.size(); index++) {
                target.coveringIndexes.get(index).recordEdit(row, tagId, kind != Kind.REMOVE);
            }
        }
    }

    /** An add without rows still creates its tag and sets its time. */
    private void appendStamp(Target target, Kind kind) {
        if (target.tagId != NO_TAG && kind.addsMembers()) {
            edits.appendEdit(target.tagId, 0, SortedEdits.STAMP);
        }
    }

    private void applyToUsers(Kind kind, IdSet rows) {
        if (kind.addsUsers()) {
            newUsers.collectRows(rows.openCursor());
        } else if (kind.deletesUsers()) {
            // The dictionary has retired the rows, so the other tags can keep them.
            assignments.flushAssignments();
            addNewUsers();
            changedUserCount +=
                    content.selectMembers(KNOWN_USERS, rows.openCursor()).getCardinality();
            content.getWriter().editTag(KNOWN_USERS, rows, false);
        } else if (kind == Kind.UNSUPPRESS_USERS) {
            changedUserCount += rows.getCardinality();
        }
    }

    private void addNewUsers() {
        newUsers.collectRows(edits, searchedEditCount);
        searchedEditCount = edits.getCount();
        IdSet rows = newUsers.takeRows();
        if (!rows.isEmpty()) {
            content.getWriter().editTag(KNOWN_USERS, rows, true);
            content.dictionary.addUserCount(rows.getCardinality());
        }
    }
}
