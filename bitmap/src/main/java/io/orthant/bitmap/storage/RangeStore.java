package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mutable state of one range: its files and its heap deltas. One thread at a time may use it, while any number read
 * its versions. It does no I/O, and its logical content depends only on the sequence of changes.
 */
public final class RangeStore {
    /** A delta file above this fraction of the base file is worth a compaction; it also bounds the wasted space. */
    private static final double COMPACTION_DELTA_RATIO = 1.0 / 8;

    /** Above this fraction of the base file, a delta file would cost nearly as much to write as a compaction. */
    private static final double MAX_DELTA_RATIO = 1.0 / 2;

    /** Below this size the fixed parts of a file dominate, and the ratios mean nothing. */
    private static final long MIN_COMPACTION_BYTES = 64 << 10;

    private List<SegmentFile> files;
    /** Its layers are the files, any deltas from a split or of the running checkpoint, and the delta that takes changes. */
    private RangeVersion version;

    private @Nullable Checkpoint runningCheckpoint;
    /** The fraction of a file from before a split that belongs to this range. */
    private double sharedFileShare;
    /** The estimated bytes of heap deltas that belong to the other half of a split. */
    private long foreignDeltaBytes;
    /** The part of {@link #foreignDeltaBytes} that the running checkpoint releases. */
    private long frozenForeignBytes;
    /** The bytes of delta files since the last compaction, or since the store was opened. */
    private long writtenDeltaBytes;

    private RangeStore(IdInterval interval, List<SegmentFile> files, List<Delta> deltas) {
        this.files = List.copyOf(files);
        version = createVersion(interval, this.files, deltas);
        sharedFileShare = computeSharedFileShare(interval, this.files);
    }

    /**
     * Opens the state that a checkpoint left.
     *
     * @param interval has chunk bounds; data of the files outside it is ignored
     * @param files oldest first; none for an empty range
     */
    public static RangeStore open(IdInterval interval, List<SegmentFile> files) {
        if (interval.isEmpty() || !isChunkBound(interval.firstId()) || !isChunkBound(interval.lastId() + 1)) {
            throw new IllegalArgumentException("interval " + interval + " is empty or its bounds are not chunk bounds");
        }
        if (files.size() > TagCursor.MAX_LAYERS - 2) {
            throw new IllegalArgumentException("too many segment files: " + files.size());
        }
        return new RangeStore(interval, files, List.of(new Delta(0)));
    }

    /** Applies a batch whose IDs lie inside the range. If this throws, the store must be discarded. */
    public void apply(UpdateBatch batch) {
        apply(batch, List.of());
    }

    /** Like {@link #apply(UpdateBatch)}, but an update of a tag in {@code stagedTargets} also changes its staged copy. */
    public void apply(UpdateBatch batch, List<TagSet> stagedTargets) {
        try (DeltaWriter writer = new DeltaWriter(version)) {
            writer.apply(batch, stagedTargets);
            version = writer.finish();
        }
    }

    /**
     * Applies a batch to the staged copies of its tags. No query or listing sees a staged copy, and its members do not
     * become known users. Deleting a user removes it from the staged copies too.
     */
    public void stageUpdates(UpdateBatch batch) {
        try (DeltaWriter writer = new DeltaWriter(version)) {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                writer.stageUpdate(TagKey.of(update.getTag()), update);
            }
            version = writer.finish();
        }
    }

    /**
     * Adds the IDs of each update to the staged copy that {@code getCopyName} returns for its tag, except for the members of the
     * staged copies that {@code listMasks} returns.
     */
    public void stageAdditions(
            UpdateBatch batch, UnaryOperator<String> getCopyName, Function<String, List<String>> listMasks) {
        try (DeltaWriter writer = new DeltaWriter(version)) {
            for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
                List<TagKey> maskKeys = listMasks.apply(update.getTag()).stream()
                        .map(mask -> TagKey.of(mask).toStagedKey())
                        .filter(version::hasTag)
                        .toList();
                writer.addUnmaskedMembers(
                        TagKey.of(getCopyName.apply(update.getTag())).toStagedKey(), update.getIds(), maskKeys);
            }
            version = writer.finish();
        }
    }

    /** Makes the selected users the staged copy of {@code tag}. */
    public void stageTag(String tag, Selector selector) {
        replaceTag(TagKey.of(tag).toStagedKey(), selector);
    }

    public long countStagedMembers(String tag) {
        return countMembers(version, TagKey.of(tag).toStagedKey());
    }

    public void switchToStaged(TagSwitch tagSwitch) {
        version = StagedTags.switchTags(version, tagSwitch);
    }

    public void discardStaged(TagSet targets) {
        version = StagedTags.discardTags(version, targets);
    }

    /** Replaces the members of {@code tag} with the selected users, and returns their count. */
    public long saveTag(String tag, Selector selector) {
        return replaceTag(TagKey.of(tag), selector);
    }

    private long replaceTag(TagKey key, Selector selector) {
        IdSet users = selector.selectAll(version);
        try (DeltaWriter writer = new DeltaWriter(version)) {
            writer.replaceTag(key, users);
            version = writer.finish();
        }
        return users.getCardinality();
    }

    public RangeVersion getVersion() {
        return version;
    }

    /**
     * Shrinks this range to the IDs below {@code atId} and returns a store for the others. Both share the files and the
     * heap deltas until their next checkpoint, so nothing is copied, and know all tags. A running checkpoint stays with this store, and its file also covers the other half.
     */
    public RangeStore splitOff(long atId) {
        IdInterval interval = version.getInterval();
        if (!isChunkBound(atId) || atId <= interval.firstId() || atId > interval.lastId()) {
            throw new IllegalArgumentException("atId " + atId + " is not a chunk bound inside " + interval);
        }
        IdInterval left = new IdInterval(interval.firstId(), atId - 1);
        IdInterval right = new IdInterval(atId, interval.lastId());
        if (version.layers.length > TagCursor.MAX_LAYERS - 2) {
            throw new IllegalStateException(
                    interval + " needs a checkpoint: it has " + version.layers.length + " layers");
        }
        List<Delta> deltas = listDeltas();
        RangeStore other = new RangeStore(right, files, addEmptyDelta(deltas));
        long userCount = Math.max(1, countKnownUsers(version));
        double rightShare = (double) countKnownUsers(other.version) / (double) userCount;
        long rightBytes = (long) (rightShare * (double) (getDeltaBytes() - foreignDeltaBytes));
        other.foreignDeltaBytes = getDeltaBytes() - rightBytes;
        foreignDeltaBytes += rightBytes;
        if (runningCheckpoint != null) {
            long frozenBytes = getDeltaBytes() - deltas.getLast().getByteCount();
            frozenForeignBytes += (long) (rightShare * (double) (frozenBytes - frozenForeignBytes));
        }
        version = createVersion(left, files, deltas);
        sharedFileShare = computeSharedFileShare(left, files);
        return other;
    }

    /** Returns the files, oldest first. */
    public List<SegmentFile> getFiles() {
        return files;
    }

    /** Returns an estimate of the heap that a checkpoint would release. */
    public long getDeltaBytes() {
        long byteCount = 0;
        for (int index = files.size(); index < version.layers.length; index++) {
            byteCount += ((Delta) version.layers[index]).getByteCount();
        }
        return byteCount;
    }

    /** Returns an estimate of the bytes inside the range's bounds, in files and on the heap. */
    public long getStoredBytes() {
        double byteCount = (double) Math.max(0, getDeltaBytes() - foreignDeltaBytes);
        for (SegmentFile file : files) {
            byteCount += (double) file.getByteCount() * (file.exceeds(version.getInterval()) ? sharedFileShare : 1);
        }
        return (long) byteCount;
    }

    /** Returns whether the files hold deleted users, dropped tags or the other half of a split, or a large delta. */
    public boolean needsCompaction() {
        return version.hasTombstones()
                || files.stream().anyMatch(file -> file.exceeds(version.getInterval()))
                || exceedsBaseFile(getDeltaFileBytes(), COMPACTION_DELTA_RATIO);
    }

    /**
     * Freezes the current version for writing. Unless forced, it is a compaction only once the delta files since the last
     * one add up to the base file, which keeps the total bytes written within a small factor of the minimum.
     */
    public Checkpoint beginCheckpoint(boolean forceCompaction) {
        if (runningCheckpoint != null) {
            throw new IllegalStateException("a checkpoint of " + version.getInterval() + " is already running");
        }
        boolean isCompaction = forceCompaction
                || files.isEmpty()
                || exceedsBaseFile(writtenDeltaBytes, 1)
                || exceedsBaseFile(getDeltaFileBytes() + getDeltaBytes(), MAX_DELTA_RATIO);
        runningCheckpoint = new Checkpoint(version, isCompaction ? List.of() : List.of(files.getFirst()));
        frozenForeignBytes = foreignDeltaBytes;
        replaceLayers(addEmptyDelta(listDeltas()));
        return runningCheckpoint;
    }

    /** Replaces the checkpoint's layers with {@code file}, which holds what it wrote. */
    public void finishCheckpoint(Checkpoint checkpoint, SegmentFile file) {
        endCheckpoint(checkpoint);
        Delta delta = listDeltas().getLast();
        files = Stream.concat(checkpoint.getRetainedFiles().stream(), Stream.of(file))
                .toList();
        replaceLayers(List.of(delta));
        foreignDeltaBytes -= frozenForeignBytes;
        sharedFileShare = computeSharedFileShare(version.getInterval(), files);
        writtenDeltaBytes = checkpoint.isCompaction() ? 0 : writtenDeltaBytes + file.getByteCount();
    }

    /** Gives up a checkpoint; the next one includes its changes. */
    public void abortCheckpoint(Checkpoint checkpoint) {
        endCheckpoint(checkpoint);
        List<Delta> deltas = listDeltas();
        RangeVersion frozen = createVersion(version.getInterval(), files, deltas.subList(0, deltas.size() - 1));
        try (DeltaWriter writer = new DeltaWriter(frozen)) {
            writer.absorb(deltas.getLast());
            version = writer.finish();
        }
    }

    /** Keeps the cached tags, since neither the content nor the position changes. */
    private void replaceLayers(List<Delta> deltas) {
        version = new RangeVersion(version.getInterval(), stackLayers(files, deltas), version.cachedTags);
    }

    private void endCheckpoint(Checkpoint checkpoint) {
        if (!checkpoint.equals(runningCheckpoint)) {
            throw new IllegalStateException("not the running checkpoint of " + version.getInterval());
        }
        runningCheckpoint = null;
    }

    private List<Delta> listDeltas() {
        return Arrays.stream(version.layers, files.size(), version.layers.length)
                .map(Delta.class::cast)
                .toList();
    }

    private static List<Delta> addEmptyDelta(List<Delta> deltas) {
        return Stream.concat(
                        deltas.stream(), Stream.of(new Delta(deltas.getLast().getPosition())))
                .toList();
    }

    private long getDeltaFileBytes() {
        return files.stream().skip(1).mapToLong(SegmentFile::getByteCount).sum();
    }

    private boolean exceedsBaseFile(long byteCount, double ratio) {
        return !files.isEmpty()
                && byteCount > MIN_COMPACTION_BYTES
                && (double) byteCount > ratio * (double) files.getFirst().getByteCount();
    }

    /** The known users stand in for the distribution of a file's bytes over its IDs. */
    private static double computeSharedFileShare(IdInterval interval, List<SegmentFile> files) {
        return files.stream().anyMatch(file -> file.exceeds(interval))
                ? (double) countKnownUsers(createVersion(interval, files, List.of()))
                        / (double) Math.max(1, countKnownUsers(createVersion(IdInterval.ALL, files, List.of())))
                : 1;
    }

    private static long countKnownUsers(RangeVersion version) {
        return countMembers(version, TagKey.KNOWN_USERS);
    }

    private static long countMembers(RangeVersion version, TagKey key) {
        long[] everyValue = new long[Bitsets.WORDS];
        Arrays.fill(everyValue, -1L);
        TagCursor cursor = new TagCursor(new Scratch());
        return version.sumChunks(cursor, key, _ -> cursor.countMembersIn(everyValue));
    }

    private static RangeVersion createVersion(IdInterval interval, List<SegmentFile> files, List<Delta> deltas) {
        return new RangeVersion(interval, stackLayers(files, deltas));
    }

    private static Layer[] stackLayers(List<SegmentFile> files, List<Delta> deltas) {
        return Stream.concat(files.stream(), deltas.stream()).toArray(Layer[]::new);
    }

    private static boolean isChunkBound(long id) {
        return id % Bitsets.BITS == 0;
    }
}
