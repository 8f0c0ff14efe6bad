package io.orthant.bitmap.storage;

import static io.orthant.bitmap.names.TagDictionary.KNOWN_USERS;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.expression.TagInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.names.TagSelection;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Everything that one version of a range consists of. It has writers, or any number of readers. */
final class RangeContent {
    final NativeHeap heap;
    final TagDictionary names;
    final TagDirectory directory;
    final RowDictionary dictionary;
    final ColdEditLog coldLog;

    /** Only the store's thread uses it, and a fork starts without any; see {@link UserValues#takeOverflows}. */
    final List<OverflowedPair> overflows = new ArrayList<>(0);

    IdInterval interval;

    /** Volatile, since a checkpoint freezes it while readers fork. */
    volatile EditLog log = EditLog.EMPTY;

    /** With the unsaved edits of {@link #coldLog}, it reproduces every cold tag. */
    @Nullable
    TagSource source;

    /** The added minus the removed pairs since the last finished checkpoint. */
    long unsavedPairCount;

    /** The part of {@link #unsavedPairCount} that the running checkpoint saves. */
    long frozenPairCount;

    /** The number of the checkpoint that saves the last change which the log does not describe. */
    int rewriteNumber;

    /** The number of the checkpoint that saves the last drop of a tag other than a staged copy. */
    int dropNumber;

    /** The fraction of the known users that splits have left here since the rows were numbered. */
    double visibleShare = 1;

    /** The add time of the tags that the current change adds to: the range's clock, rounded up, and at least {@link #birthSeconds}. */
    int clockSeconds;

    /** See {@link RangeVersion#ownsTag}. */
    int birthSeconds;

    /** The recent edits that have led to this content. A fork reads the same stream, and starts its own if it is edited. */
    EditStream stream;

    EditPosition editPosition;

    /** Whether this content appends to {@link #stream}, and closes it. */
    private boolean ownsStream;

    /** A fork starts without any. */
    AssignIndexes assignIndexes = new AssignIndexes();

    private @Nullable PageWriter writer;

    /** Takes over {@code dictionary}. */
    RangeContent(NativeHeap heap, IdInterval interval, RowDictionary dictionary) {
        this.heap = heap;
        this.interval = interval;
        this.dictionary = dictionary;
        names = heap.getTagDictionary();
        directory = new TagDirectory(heap);
        coldLog = new ColdEditLog();
        stream = new EditStream(heap);
        editPosition = stream.getPosition();
        ownsStream = true;
    }

    private RangeContent(RangeContent original, TagDirectory directory, EditLog log, ColdEditLog coldLog) {
        this.directory = directory;
        this.log = log;
        this.coldLog = coldLog;
        heap = original.heap;
        names = original.names;
        interval = original.interval;
        dictionary = original.dictionary.fork();
        unsavedPairCount = original.unsavedPairCount;
        frozenPairCount = original.frozenPairCount;
        rewriteNumber = original.rewriteNumber;
        dropNumber = original.dropNumber;
        visibleShare = original.visibleShare;
        clockSeconds = original.clockSeconds;
        birthSeconds = original.birthSeconds;
        stream = original.stream;
        editPosition = original.editPosition;
        replaceSource(original.source);
    }

    RangeContent fork() {
        return new RangeContent(this, directory.fork(), log, coldLog.fork());
    }

    /** Returns a fork that takes the place of this content in its store, and so takes over its edit stream and its indexes. */
    RangeContent forkForWriter() {
        RangeContent fork = fork();
        fork.ownsStream = ownsStream;
        ownsStream = false;
        fork.assignIndexes = assignIndexes;
        assignIndexes = new AssignIndexes();
        return fork;
    }

    /** Returns a fork without the tags outside {@code tags}, which has no intervals. It holds unsaved edits only if a cold tag needs them. */
    RangeContent forkTags(TagSet tags) {
        IntStream matches = tags.prefixes().stream()
                .flatMapToInt(prefix -> Arrays.stream(
                        names.selectTags(new Expression.Pattern(prefix)).toIds(directory::getPageMask)));
        IntStream named = tags.names().stream().mapToInt(name -> findId(TagKey.of(name)));
        return forkTags(IntStream.concat(IntStream.concat(matches, named), IntStream.of(KNOWN_USERS))
                .toArray());
    }

    /** Returns a fork with only the tags {@code keptIds}. */
    RangeContent forkTags(int[] keptIds) {
        TagDirectory keptDirectory = directory.forkTags(TagSelection.ofIds(keptIds));
        boolean needsEdits = coldLog.getUnsavedBytes() > 0
                && Arrays.stream(keptIds)
                        .mapToLong(keptDirectory::getHandle)
                        .anyMatch(handle -> Blocks.isCold(handle) && coldLog.hasUnsavedEdits(handle));
        return new RangeContent(
                this, keptDirectory, log.discardBatches(), needsEdits ? coldLog.fork() : coldLog.forkWithoutEdits());
    }

    void release() {
        if (ownsStream) {
            stream.close();
        }
        assignIndexes.discardAll();
        directory.release();
        dictionary.release();
        if (source != null) {
            source.release();
        }
    }

    void replaceSource(@Nullable TagSource newSource) {
        if (newSource != null) {
            newSource.retain();
        }
        if (source != null) {
            source.release();
        }
        source = newSource;
    }

    /** Returns the writer of the changes that are not made in parallel. */
    PageWriter getWriter() {
        if (writer == null) {
            writer = new PageWriter(this);
        }
        return writer;
    }

    /** Logs the changes of {@link #getWriter}. */
    void appendEdits() {
        if (writer != null) {
            takeEdits(writer);
        }
    }

    /** Logs the changes of {@link #getWriter}, and then those of {@code taskWriter}. No writer may be running. */
    void appendEdits(PageWriter taskWriter) {
        appendEdits();
        takeEdits(taskWriter);
    }

    private void takeEdits(PageWriter changer) {
        if (!changer.overflows.isEmpty()) {
            overflows.addAll(changer.overflows);
            changer.overflows.clear();
        }
        if (changer.edits.getEditCount() > 0) {
            unsavedPairCount += changer.addedPairCount;
            rewriteNumber = changer.hasRewrites ? log.getCheckpointNumber() : rewriteNumber;
            dropNumber = changer.hasDrops ? log.getCheckpointNumber() : dropNumber;
            changer.addedPairCount = 0;
            changer.hasRewrites = false;
            changer.hasDrops = false;
            EditBatch batch = changer.edits.takeBatch();
            if (changer.equals(writer)) {
                assignIndexes.discardChanged(batch, this);
            }
            appendBatch(batch);
        }
    }

    /** Every change of a tag passes through here. */
    private void appendBatch(EditBatch batch) {
        log = log.withBatch(batch);
        if (!ownsStream) {
            startRowEpoch();
        }
        // Catching up with more than this many edits would cost more than an evaluation.
        long maxEditCount = dictionary.getRowCount() / 2;
        stream.appendEdits(
                index -> EditCursor.encodeEdit(batch.getTagId(index), batch.getKind(index), batch.getRow(index)),
                batch.getEditCount(),
                clockSeconds,
                maxEditCount);
        editPosition = stream.getPosition();
    }

    private void startRowEpoch() {
        if (ownsStream) {
            stream.close();
        }
        stream = new EditStream(heap);
        editPosition = stream.getPosition();
        ownsStream = true;
    }

    /** Maps the IDs of {@code batch} to rows, and applies its suppressions. Every write passes through here. */
    UpdateBatch toRows(UpdateBatch batch) {
        return dictionary.toRows(batch, new SuppressionList(this));
    }

    /** Hides the users outside {@code newInterval}. */
    void restrictInterval(IdInterval newInterval) {
        startRowEpoch();
        interval = newInterval;
        dictionary.restrict(newInterval);
        RowSet knownRows = readRows(KNOWN_USERS);
        RowSet visibleRows = createRowFilter().apply(knownRows);
        long knownCount = knownRows.countRows();
        long visibleCount = visibleRows.countRows();
        dictionary.setUserCount(visibleCount);
        if (visibleCount < knownCount) {
            getWriter().replaceTag(KNOWN_USERS, visibleRows);
            double share = (double) visibleCount / (double) knownCount;
            visibleShare *= share;
            unsavedPairCount = (long) (share * (double) unsavedPairCount);
            frozenPairCount = (long) (share * (double) frozenPairCount);
        }
    }

    /** The result may be the ID of a tag that this content lacks. */
    int findId(TagKey key) {
        return key.findId(names);
    }

    boolean hasTag(int tagId) {
        return directory.hasTag(tagId);
    }

    /** Lists staged copies if {@code prefix} is a staged key, and ordinary tags otherwise, in the order of their names. */
    IntStream streamIds(TagKey prefix, TagKey from) {
        return names.streamIds(prefix.getName(), from.getName()).filter(directory::hasTag);
    }

    /** Returns the existing tags of {@code tags}, or the existing copies to which {@code toCopy} maps them. */
    int[] listIds(TagSet tags, UnaryOperator<TagKey> toCopy) {
        IntStream named = tags.names().stream()
                .map(TagKey::of)
                .map(toCopy)
                .mapToInt(this::findId)
                .filter(directory::hasTag);
        IntStream matches =
                tags.prefixes().stream().map(TagKey::of).map(toCopy).flatMapToInt(prefix -> streamIds(prefix, prefix));
        IntStream enclosed = tags.intervals().stream().flatMapToInt(bounds -> streamIds(bounds, toCopy));
        return TagSelection.ofIds(IntStream.concat(IntStream.concat(named, matches), enclosed)
                        .toArray())
                .toIds();
    }

    private IntStream streamIds(TagInterval bounds, UnaryOperator<TagKey> toCopy) {
        byte[] toName = toCopy.apply(TagKey.of(bounds.toName())).getName();
        return streamIds(
                        toCopy.apply(TagKey.of(bounds.computeCommonPrefix())),
                        toCopy.apply(TagKey.of(bounds.fromName())))
                .takeWhile(tagId -> Arrays.compareUnsigned(names.getName(tagId), toName) < 0);
    }

    /** Returns a tag's rows, including hidden ones. A cold tag stays cold. */
    RowSet readRows(int tagId) {
        long slot = directory.findSlot(tagId);
        long handle = slot == 0 ? Blocks.ABSENT : Slots.getHandle(slot);
        if (!Blocks.isCold(handle)) {
            return slot == 0 ? RowSet.EMPTY : Slots.readRows(slot);
        }
        return new ColdTag(this, tagId, handle).readRows();
    }

    /** Returns those of {@code rows} that are in a tag that is not cold. */
    IdSet selectMembers(int tagId, IdSet.Cursor rows) {
        IdSet.Builder members = new IdSet.Builder();
        long slot = directory.findSlot(tagId);
        while (slot != 0 && rows.next()) {
            rows.forEachId(row -> {
                if (Slots.containsRow(slot, (int) row)) {
                    members.add(row);
                }
            });
        }
        return members.build();
    }

    /** Returns a function that removes the rows of deleted users and of the other half of a split. */
    UnaryOperator<RowSet> createRowFilter() {
        return dictionary.hasRetiredRows() ? new RowFilter(this) : UnaryOperator.identity();
    }
}
