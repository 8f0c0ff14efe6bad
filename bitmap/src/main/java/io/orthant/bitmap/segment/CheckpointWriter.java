package io.orthant.bitmap.segment;

import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.Renumbering;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.ChangedTags;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.values.ValueBlock;
import io.orthant.bitmap.values.ValueEditor;
import io.orthant.bitmap.values.ValueSequence;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes a store's checkpoint as one segment file. A method that fails leaves a file that cannot be opened. */
public final class CheckpointWriter {
    private final Checkpoint checkpoint;
    private final PurgeState purgeState;
    private final WritableByteChannel channel;

    public CheckpointWriter(Checkpoint checkpoint, PurgeState purgeState, WritableByteChannel channel) {
        this.checkpoint = checkpoint;
        this.purgeState = purgeState;
        this.channel = channel;
    }

    /**
     * Writes the file that follows the first {@code retainedCount} of {@code files} and replaces the others.
     *
     * @param files those of the store's previous checkpoint
     * @param retainedCount 0 for a base file, which a renumbering checkpoint requires
     */
    public void writeFile(List<SegmentFile> files, int retainedCount) throws IOException {
        writeFile(files, retainedCount, files.stream().anyMatch(SegmentFile::hasRuns));
    }

    /** @param hasRuns see {@link SegmentFile#hasRuns} */
    void writeFile(List<SegmentFile> files, int retainedCount, boolean hasRuns) throws IOException {
        SegmentWriter writer = new SegmentWriter(channel, hasRuns);
        if (retainedCount > 0) {
            try (ChangedTags changes = checkpoint.takeChanges()) {
                writeChanges(writer, changes, files.subList(retainedCount, files.size()));
            }
            writer.finishFile(getDictionary(), files.get(retainedCount - 1).getDictionaryPosition(), purgeState);
        } else if (checkpoint.isRenumbering()) {
            try (Renumbering renumbering = getDictionary().renumber(checkpoint.readUsedRows())) {
                writeBase(writer, renumbering);
            }
        } else {
            writeBase(writer, null);
        }
    }

    private void writeBase(SegmentWriter writer, @Nullable Renumbering renumbering) throws IOException {
        for (Iterator<TagKey> keys = checkpoint.streamKeys().iterator(); keys.hasNext(); ) {
            TagKey key = keys.next();
            RowSet oldRows = checkpoint.readRows(key);
            RowSet rows = (renumbering == null ? oldRows : renumbering.mapRows(oldRows)).cacheSinglePart();
            // Only after a renumbering does the store take its tags from the file.
            if (!checkpoint.isRenumbering() || checkpoint.getVersion().ownsTag(key) || rows.countRows(0) > 0) {
                writeTag(writer, key, rows, renumbering);
            }
        }
        writer.finishFile(renumbering == null ? getDictionary() : renumbering.getDictionary(), 0, purgeState);
    }

    private void writeTag(SegmentWriter writer, TagKey key, RowSet rows, @Nullable Renumbering renumbering)
            throws IOException {
        ValueSequence values = checkpoint.readValues(key);
        int addSeconds = checkpoint.getAddSeconds(key);
        if (values == null || renumbering == null) {
            writer.writeRecord(key, TagRecord.ofRows(rows, values, addSeconds));
            return;
        }
        NativeHeap heap = checkpoint.getHeap();
        long block = ValueEditor.mapRows(heap, values, renumbering::mapRow);
        try {
            writer.writeRecord(key, TagRecord.ofRows(rows, ValueSequence.of(new ValueBlock().open(block)), addSeconds));
        } finally {
            heap.release(block);
        }
    }

    private RowDictionary getDictionary() {
        return checkpoint.getVersion().getDictionary();
    }

    private static void writeChanges(SegmentWriter writer, ChangedTags changes, List<SegmentFile> mergedFiles)
            throws IOException {
        RecordMerger.mergeRecords(mergedFiles, (savedKey, saved) -> {
            TagKey key = changes.findKey();
            for (; key != null && key.compareTo(savedKey) < 0; key = changes.findKey()) {
                writer.writeRecord(key, takeChange(changes));
            }
            writer.writeRecord(savedKey, savedKey.equals(key) ? saved.mergeWith(takeChange(changes)) : saved);
        });
        for (TagKey key = changes.findKey(); key != null; key = changes.findKey()) {
            writer.writeRecord(key, takeChange(changes));
        }
    }

    private static TagRecord takeChange(ChangedTags changes) {
        TagRecord change = changes.isDropped()
                ? TagRecord.DROPPED
                : new TagRecord(
                        changes.isRewritten() ? TagRecord.Kind.REPLACED : TagRecord.Kind.EDITED,
                        changes.readTag(),
                        changes.getAddSeconds());
        changes.advance();
        return change;
    }
}
