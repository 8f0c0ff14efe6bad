package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The mutable tags of one range. One thread at a time may use it, while any number read the versions that they have
 * retained. Its logical content depends only on the sequence of changes. If a change throws, the store must be closed.
 */
public final class RangeStore implements AutoCloseable {
    private static final long MOVED_BYTES_PER_STEP = 2 << 20;

    /** A staged tag whose evaluation is estimated to take longer is deferred. */
    private static final long MAX_STAGING_NANOS = 50_000_000;

    private final EvictionClock evictionClock = new EvictionClock();

    private long replayBytes;
    private int nextMovedPage;
    private long clockMillis;
    private RangeContent content;
    private RangeVersion version;
    private @Nullable Checkpoint runningCheckpoint;

    /** The updates that are deferred. While there are any, {@link #version} is invalid. */
    private @Nullable ApplyRun run;

    private boolean isClosed;

    RangeStore(RangeContent content) {
        this.content = content;
        version = new RangeVersion(content);
    }

    /** Returns an empty store. {@code interval} must have chunk bounds. */
    public static RangeStore create(NativeHeap heap, IdInterval interval) {
        if (interval.isEmpty() || !isChunkBound(interval.firstId()) || !isChunkBound(interval.lastId() + 1)) {
            throw new IllegalArgumentException("interval " + interval + " is empty or its bounds are not chunk bounds");
        }
        return new RangeStore(new RangeContent(heap, interval, RowDictionary.create(heap, interval)));
    }

    /** Returns the current version without a reference: unless the caller retains it, the next change invalidates it. */
    public RangeVersion getVersion() {
        finishUpdates();
        return version;
    }

    /** Returns the rows of the users, including those of deferred updates. The caller must not change them. */
    public RowDictionary getDictionary() {
        return content.dictionary;
    }

    /** Sets the range's clock, with which later changes stamp the tags that they add to or replace. */
    public void setClockMillis(long clockMillis) {
        this.clockMillis = clockMillis;
    }

    /** Returns the lowest add time of the tags that this range {@linkplain RangeVersion#ownsTag owns}. Its files do not store that. */
    public int getBirthSeconds() {
        return content.birthSeconds;
    }

    /** Makes the range own only the tags with an add time from {@code birthSeconds} on, which every later add has. */
    public void setBirthSeconds(int birthSeconds) {
        if (birthSeconds != content.birthSeconds) {
            editContent(target -> target.birthSeconds = birthSeconds);
        }
    }

    /** Makes a right half own none of the tags that it has got from the split, since the left half keeps those. */
    public void disownTags() {
        setBirthSeconds(getClockSeconds() + 1);
    }

    /** Returns how many of {@code tags} this range owns and has added to or replaced less than {@code maxIdleSeconds} ago. */
    public long countActiveTags(TagSet tags, long maxIdleSeconds) {
        return getVersion()
                .toKeys(Arrays.stream(getVersion().getContent().listIds(tags, UnaryOperator.identity())))
                .filter(key -> version.ownsTag(key) && version.getIdleSeconds(key, clockMillis) < maxIdleSeconds)
                .count();
    }

    /** Applies a batch whose IDs lie inside the range. */
    public void apply(UpdateBatch batch) {
        apply(batch, List.of());
    }

    /**
     * Like {@link #apply(UpdateBatch)}, but an update of a tag in {@code stagedTargets} also changes its staged copy. Returns the
     * number of users that the batch has deleted or unsuppressed.
     */
    public long apply(UpdateBatch batch, List<TagSet> stagedTargets) {
        long userCount = deferUpdates(batch, stagedTargets);
        finishUpdates();
        return userCount;
    }

    /**
     * Like {@link #apply(UpdateBatch, List)}, but only buffers the edits of the tags, so that those of several batches apply together. Any
     * other change, and any read of the tags, applies them first.
     */
    public long deferUpdates(UpdateBatch batch, List<TagSet> stagedTargets) {
        if (content.clockSeconds != getClockSeconds()) {
            finishUpdates();
        }
        recordChange(batch.getBytes().length, target -> {
            try (ApplyRun replay = new ApplyRun(target)) {
                replay.appendBatch(batch, stagedTargets);
                replay.finishEdits();
            }
        });
        if (run == null) {
            run = new ApplyRun(beginEdit());
        }
        try {
            return run.appendBatch(batch, stagedTargets);
        } catch (UnreadableTagException e) {
            endRun();
            throw e;
        }
    }

    /**
     * Returns at most {@code maxTaskCount} tasks that apply the deferred updates, and may run on any threads at once. The store must not be
     * used until all have ended, and then first by {@link #finishUpdates}, which throws if one has met a damaged file.
     */
    public List<Runnable> createEditTasks(int maxTaskCount) {
        return run == null ? List.of() : run.createEditTasks(maxTaskCount);
    }

    /** Applies the deferred updates that remain. */
    public void finishUpdates() {
        if (run != null) {
            try {
                run.finishEdits();
            } finally {
                endRun();
            }
        }
    }

    /**
     * Applies a batch to the staged copies of its tags. No query or listing sees a staged copy, and its members do not
     * become known users. Deleting a user removes it from the staged copies too.
     */
    public void stageUpdates(UpdateBatch batch) {
        applyChange(batch.getBytes().length, target -> new StagedTags(target).stageUpdates(batch));
    }

    /** Stages input of a replace, which is ordered before the updates that {@code sets} hold. {@code batch} has only adds and puts. */
    public void stageInput(UpdateBatch batch, ReplacementSets sets) {
        applyChange(batch.getBytes().length, target -> new StagedInput(target, sets).stageInput(batch));
    }

    /**
     * Makes the selected users the staged copy of {@code tag}. A long evaluation runs outside this call, so the caller must then
     * run the result of {@link #findDeferredCount}. Later changes need not wait for that.
     */
    public void stageTag(String tag, Selector selector) {
        TagKey key = TagKey.of(tag).toStagedKey();
        Consumer<RangeContent> edit = target -> replaceTag(target, key, selector);
        if (selector.estimateCostNanos(getVersion()) <= MAX_STAGING_NANOS) {
            applyChange(0, edit);
            return;
        }
        recordChange(0, edit);
        DeferredSelection selection =
                new DeferredSelection(selector, getVersion().retain());
        editContent(target -> {
            try (TagDictionary.Pin pin = target.names.pinIds()) {
                target.getWriter().replaceTag(pin.provideId(key.getName()), selection);
            }
        });
    }

    /** Returns the work that replaces {@link #countStagedMembers} if {@link #stageTag} has deferred the copy of {@code tag}. */
    public @Nullable DeferredCount findDeferredCount(String tag) {
        int copyId = getVersion().findId(TagKey.of(tag).toStagedKey());
        DeferredSelection selection = ColdTag.findSelection(content, copyId);
        return selection == null ? null : new DeferredCount(selection, content.forkTags(new int[] {copyId}), copyId);
    }

    /** Returns the sum of the sizes of {@code tags}. */
    public long countPairs(TagSet tags) {
        return countPairs(List.of(tags))[0];
    }

    /** Returns for each of {@code tagSets} the sum of the sizes of its tags. */
    public long[] countPairs(List<TagSet> tagSets) {
        return countMembers(tagSets, UnaryOperator.identity());
    }

    /** Like {@link #countPairs}, for the staged copies. */
    public long[] countStagedPairs(List<TagSet> tagSets) {
        return countMembers(tagSets, TagKey::toStagedKey);
    }

    public long countStagedMembers(String tag) {
        return countStagedPairs(List.of(TagSet.ofName(tag)))[0];
    }

    public void switchToStaged(TagSwitch tagSwitch) {
        applyChange(0, target -> new StagedTags(target).switchTags(tagSwitch));
    }

    public void discardStaged(TagSet targets) {
        applyChange(0, target -> new StagedTags(target).discardTags(targets));
    }

    /** Replaces the members of {@code tag} with the selected users, and returns their count. */
    public long saveTag(String tag, Selector selector) {
        applyChange(0, target -> replaceTag(target, TagKey.of(tag), selector));
        return countPairs(TagSet.ofName(tag));
    }

    /**
     * Shrinks this range to the IDs below {@code atId} and returns a store for the others. Both share all tags and hide the
     * other's rows until they are renumbered. A running checkpoint stays with this store.
     */
    public RangeStore splitOff(long atId) {
        RangeStore right = copyRightHalf(atId);
        restrictInterval(new IdInterval(version.getInterval().firstId(), atId - 1));
        return right;
    }

    /** Like {@link #splitOff}, but this range keeps all its IDs. */
    public RangeStore copyRightHalf(long atId) {
        IdInterval interval = version.getInterval();
        if (!isChunkBound(atId) || atId <= interval.firstId() || atId > interval.lastId()) {
            throw new IllegalArgumentException("atId " + atId + " is not a chunk bound inside " + interval);
        }
        RangeStore right = new RangeStore(getVersion().getContent().fork());
        right.clockMillis = clockMillis;
        right.restrictInterval(new IdInterval(atId, interval.lastId()));
        return right;
    }

    /** Evicts about {@code targetBytes} of saved tags that no query has read since the last call, and returns their bytes. */
    public long evictTags(long targetBytes) {
        long[] evictedBytes = {0};
        editContent(target -> {
            target.assignIndexes.discardUnused(target.clockSeconds, false);
            target.assignIndexes.discardExcess(target.heap);
            evictedBytes[0] = evictionClock.evictTags(target, targetBytes);
        });
        return evictedBytes[0];
    }

    /** Continues moving tags out of the heap's evacuated regions, for about 1 ms. Returns whether it has visited the last tag. */
    public boolean moveEvacuatedTags() {
        editContent(
                target -> nextMovedPage = target.directory.moveEvacuatedBlocks(nextMovedPage, MOVED_BYTES_PER_STEP));
        return nextMovedPage == 0;
    }

    /** Returns what the last checkpoint saved, or null if there was none. */
    public @Nullable TagSource getSource() {
        return content.source;
    }

    /** Returns the bytes of Java heap that a checkpoint would release. */
    public long getUnsavedBytes() {
        return content.log.getByteCount()
                + content.coldLog.getUnsavedBytes()
                + replayBytes
                + (run == null ? 0 : run.estimateUnsavedBytes());
    }

    /** Returns an estimate of the bytes that the unsaved changes add to the range. */
    public long estimateUnsavedGrowth() {
        return Math.max(0, content.unsavedPairCount) * Character.BYTES;
    }

    public NativeHeap getHeap() {
        return content.heap;
    }

    /** Returns whether a tag can be evicted only after the next checkpoint. */
    public boolean hasUnevictableTags() {
        return !content.log.isSaved(content.rewriteNumber);
    }

    public boolean hasUnsavedDrops() {
        return !content.log.isSaved(content.dropNumber);
    }

    /** Returns the fraction of the known users that splits have left in this range since its rows were numbered. */
    public double getVisibleShare() {
        return content.visibleShare;
    }

    /** Retains the current version for writing. */
    public Checkpoint beginCheckpoint(boolean isRenumbering) {
        if (runningCheckpoint != null) {
            throw new IllegalStateException("a checkpoint of " + version.getInterval() + " is already running");
        }
        Checkpoint checkpoint = new Checkpoint(getVersion().retain(), isRenumbering);
        runningCheckpoint = checkpoint;
        // Only the writer depends on these fields, so setting them needs no fork.
        content.log = content.log.freeze();
        content.coldLog.freeze();
        content.frozenPairCount = content.unsavedPairCount;
        return checkpoint;
    }

    /** Ends a checkpoint whose version {@code source} reproduces with the same rows, including hidden ones. */
    public void finishCheckpoint(Checkpoint checkpoint, TagSource source) {
        endCheckpoint(checkpoint);
        editContent(target -> {
            target.replaceSource(source);
            target.log = target.log.discardFrozen();
            target.coldLog.discardFrozen();
            target.unsavedPairCount -= target.frozenPairCount;
        });
    }

    /**
     * Ends a renumbering checkpoint: repeats the changes since its beginning on {@code reopened}, which was loaded from
     * its file, and takes over the content. {@code reopened} is closed afterwards.
     */
    public void finishRenumbering(Checkpoint checkpoint, RangeStore reopened) {
        try (reopened) {
            if (!checkpoint.isRenumbering()) {
                throw new IllegalArgumentException("the checkpoint of " + version.getInterval() + " does not renumber");
            }
            finishUpdates();
            reopened.replayChanges(checkpoint);
            // The original store has reported these.
            reopened.content.overflows.clear();
            reopened.setBirthSeconds(content.birthSeconds);
            version.release();
            version = reopened.version.retain();
            content = reopened.content;
        } finally {
            endCheckpoint(checkpoint);
        }
    }

    /**
     * Repeats on this store, which was loaded from the file of a renumbering {@code checkpoint}, the changes that the original store
     * has had so far. That store may change meanwhile; {@link #finishRenumbering} repeats the rest.
     */
    public void replayChanges(Checkpoint checkpoint) {
        for (int count = checkpoint.changesToReplay.size(); count > 0; count--) {
            editContent(checkpoint.changesToReplay.remove());
        }
    }

    /** Gives up a checkpoint, also after {@link #close}; the next one includes its changes. */
    public void abortCheckpoint(Checkpoint checkpoint) {
        endCheckpoint(checkpoint);
    }

    /** Releases the current version. Retained versions and a running checkpoint stay readable. */
    @Override
    public void close() {
        if (!isClosed) {
            isClosed = true;
            endRun();
            version.release();
        }
    }

    private void endRun() {
        if (run != null) {
            run.close();
            run = null;
            finishEdit();
        }
    }

    private void endCheckpoint(Checkpoint checkpoint) {
        if (!checkpoint.equals(runningCheckpoint)) {
            throw new IllegalStateException("not the running checkpoint of " + version.getInterval());
        }
        runningCheckpoint = null;

        replayBytes = 0;
        checkpoint.getVersion().release();
    }

    private static void replaceTag(RangeContent target, TagKey key, Selector selector) {
        long selected = BlockCodec.allocateBitset(target.heap, target.dictionary.getRowCount() / Blocks.TILE_ROWS);
        try (TagDictionary.Pin pin = target.names.pinIds()) {
            BooleanSupplier evaluation = selector.startSelection(
                    new RangeVersion(target),
                    (words, tile) -> Memory.write(Blocks.getElementAddress(selected, tile), words));
            while (!evaluation.getAsBoolean()) {
                // The slices write to the bitset.
            }
            target.getWriter().replaceTag(pin.provideId(key.getName()), BlockCodec.decode(selected));
        } finally {
            Blocks.release(target.heap, selected);
        }
    }

    private void restrictInterval(IdInterval interval) {
        applyChange(0, target -> target.restrictInterval(interval));
    }

    private long[] countMembers(List<TagSet> tagSets, UnaryOperator<TagKey> toCopy) {
        UnaryOperator<RowSet> rowFilter = getVersion().getContent().createRowFilter();
        return tagSets.stream()
                .mapToLong(tags -> Arrays.stream(content.listIds(tags, toCopy))
                        .mapToLong(tagId ->
                                rowFilter.apply(content.readRows(tagId)).countRows())
                        .sum())
                .toArray();
    }

    /** Applies a logical change, which must be stated in IDs so that it can be repeated on other row numbers. */
    private void applyChange(long retainedBytes, Consumer<RangeContent> edit) {
        recordChange(retainedBytes, edit);
        editContent(edit);
    }

    /** Keeps a change for a running renumbering, which repeats it at the current time of the clock. */
    private void recordChange(long retainedBytes, Consumer<RangeContent> edit) {
        if (runningCheckpoint != null && runningCheckpoint.isRenumbering()) {
            int clockSeconds = getClockSeconds();
            int birthSeconds = content.birthSeconds;
            runningCheckpoint.changesToReplay.add(target -> {
                target.clockSeconds = clockSeconds;
                target.birthSeconds = birthSeconds;
                edit.accept(target);
            });
            replayBytes += retainedBytes;
        }
    }

    /** Returns the add time of the tags that a change adds to now. */
    int getClockSeconds() {
        return Math.max(content.birthSeconds, Math.toIntExact(Math.ceilDiv(clockMillis, 1000)));
    }

    /** Returns writable content. The store has no valid version until {@link #finishEdit}. */
    private RangeContent beginEdit() {
        if (isClosed) {
            throw new IllegalStateException("the store of " + version.getInterval() + " is closed");
        }
        content = getVersion().takeContent();
        content.clockSeconds = getClockSeconds();
        return content;
    }

    private void finishEdit() {
        content.appendEdits();
        version = new RangeVersion(content);
    }

    private void editContent(Consumer<RangeContent> edit) {
        RangeContent target = beginEdit();
        try {
            edit.accept(target);
        } finally {
            finishEdit();
        }
    }

    private static boolean isChunkBound(long id) {
        return id % IdSet.CHUNK_SIZE == 0;
    }
}
