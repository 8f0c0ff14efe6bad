package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Scratch;
import java.io.IOException;
import java.lang.ref.Reference;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One version of a range on its way into a file. The new file replaces either all layers (a compaction) or all except
 * the base file.
 */
public final class Checkpoint {
    /** Longer edits are written as a container: more bytes to write, but less work in every count (journal/delta.md). */
    private static final int MAX_EDIT_COUNT = 256;

    private final RangeVersion version;
    private final List<SegmentFile> retainedFiles;
    private final List<Layer> replacedLayers;

    Checkpoint(RangeVersion version, List<SegmentFile> retainedFiles) {
        this.version = version;
        this.retainedFiles = List.copyOf(retainedFiles);
        replacedLayers = List.of(version.layers).subList(retainedFiles.size(), version.layers.length);
    }

    /** Returns the files that, followed by the new one, reproduce the version. */
    public List<SegmentFile> getRetainedFiles() {
        return retainedFiles;
    }

    public boolean isCompaction() {
        return retainedFiles.isEmpty();
    }

    /**
     * Writes the new file. Any thread may call this while the store goes on.
     *
     * @throws CorruptSegmentException if a file that it read is damaged; the output then has no valid checksum
     */
    public void writeTo(WritableByteChannel channel) throws IOException {
        SegmentWriter writer = new SegmentWriter(channel);
        Scratch scratch = new Scratch();
        RangeVersion replaced = new RangeVersion(version.getInterval(), replacedLayers.toArray(Layer[]::new));
        boolean hasReadRetainedFiles;
        try {
            hasReadRetainedFiles = writeRecords(writer, replaced, scratch);
            DeltaCursor changes = new DeltaCursor();
            version.cachedTags.forEach(tag -> tag.tryUpdate(version, changes, scratch));
        } catch (RuntimeException e) {
            version.verifyFiles();
            throw e;
        } finally {
            Reference.reachabilityFence(scratch);
            Reference.reachabilityFence(version);
        }
        // After reading, so that damage at any earlier time is found.
        (hasReadRetainedFiles ? version : replaced).verifyFiles();
        writer.finish();
    }

    /** Returns whether the output may contain bytes of a retained file. */
    private boolean writeRecords(SegmentWriter writer, RangeVersion replaced, Scratch scratch) throws IOException {
        TagCursor changes = new TagCursor(scratch);
        TagCursor members = new TagCursor(scratch);
        NameMerger names = new NameMerger(replacedLayers, TagKey.of(""));
        FileCursor record = new FileCursor();
        // A tag that only the oldest replaced file mentions is unchanged.
        boolean canCopyRecords = replacedLayers.getFirst() instanceof SegmentFile file
                && !file.exceeds(version.getInterval())
                && !replaced.hasTombstones();
        boolean hasContainers = false;
        for (TagKey key = names.readNext(); key != null; key = names.readNext()) {
            if (key.equals(TagKey.DELETED_USERS)) {
                if (!isCompaction()) {
                    writeDeletedUsers(writer, scratch);
                }
                continue;
            }
            if (canCopyRecords && names.getLayerCount() == 1 && names.getOldestLayer() == 0) {
                writer.copyRecord(key, Objects.requireNonNull(record.open(replacedLayers.getFirst(), key)), record);
                continue;
            }
            boolean exists = changes.open(replaced, key);
            if (exists && (isCompaction() || changes.isReplaced())) {
                writeMembers(writer, changes);
                writer.writeRecord(key, TagState.REPLACED);
                hasContainers = true;
            } else if (!isCompaction() && changes.isReplaced()) {
                // A tombstone makes a compaction due, so a tag that never reached the base file gets none.
                if (retainedFiles.getFirst().findState(key) != null) {
                    writer.writeRecord(key, TagState.DROPPED);
                }
            } else if (!isCompaction() && (exists || version.hasTag(key))) {
                hasContainers |= writeChanges(writer, key, changes, members);
            }
        }

        return hasContainers;
    }

    private static void writeMembers(SegmentWriter writer, TagCursor cursor) throws IOException {
        for (long chunk = cursor.loadNextChunk(0);
                chunk != TagCursor.NO_CHUNK;
                chunk = cursor.loadNextChunk(chunk + 1)) {
            char[] container = cursor.readContainer();
            if (!Containers.isEmpty(container)) {
                writer.addContainer(chunk, container);
            }
        }
    }

    /** Writes the record of an edited tag, and returns whether it has a container. */
    private boolean writeChanges(SegmentWriter writer, TagKey key, TagCursor changes, TagCursor members)
            throws IOException {
        boolean hasContainers = false;
        for (long chunk = changes.loadNextChunk(0);
                chunk != TagCursor.NO_CHUNK;
                chunk = changes.loadNextChunk(chunk + 1)) {
            if (changes.hasContainer()) {
                writer.addContainer(chunk, changes.readContainer());
                hasContainers = true;
                continue;
            }
            char[] edits = changes.readEdits();
            if (Edits.getCount(edits) > MAX_EDIT_COUNT) {
                members.open(version, key);
                members.load(chunk);
                writer.addContainer(chunk, members.readContainer());
                hasContainers = true;
            } else if (Edits.getCount(edits) > 0) {
                writer.addEdits(chunk, edits);
            }
        }
        writer.writeRecord(key, TagState.EDITED);
        return hasContainers;
    }

    /** Writes the union of the masks of the replaced layers. */
    private void writeDeletedUsers(SegmentWriter writer, Scratch scratch) throws IOException {
        List<LayerCursor> masks = new ArrayList<>();
        for (Layer layer : replacedLayers) {
            LayerCursor mask = layer.provideCursor(null);
            if (mask.open(layer, TagKey.DELETED_USERS) != null) {
                masks.add(mask);
            }
        }
        IdInterval interval = version.getInterval();
        for (long from = interval.firstId() >>> IdInterval.CHUNK_BITS; ; ) {
            long chunk = TagCursor.NO_CHUNK;
            for (LayerCursor mask : masks) {
                chunk = Math.min(chunk, mask.findNextChunk(from));
            }
            if (chunk > interval.lastId() >>> IdInterval.CHUNK_BITS) {
                break;
            }
            long users = scratch.pushCleared();
            for (LayerCursor mask : masks) {
                if (mask.seek(chunk)) {
                    mask.addContainerTo(users, scratch);
                }
            }
            if (Bitsets.count(users) > 0) {
                writer.addContainer(chunk, Containers.encodeBitset(users));
            }
            scratch.pop();
            from = chunk + 1;
        }
        if (writer.hasEntries()) {
            writer.writeRecord(TagKey.DELETED_USERS, TagState.EDITED);
        }
    }
}
