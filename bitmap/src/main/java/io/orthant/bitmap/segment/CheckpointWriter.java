package io.orthant.bitmap.segment;

import io.orthant.bitmap.memory.NativeHeap;
import io.orthant.bitmap.rows.Renumbering;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.EditSequence;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.values.ValueBlock;
import io.orthant.bitmap.values.ValueEditor;
import io.orthant.bitmap.values.ValueSequence;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Writes a store's checkpoint as one segment file. A method that fails leaves a file that cannot be opened. */
public final class CheckpointWriter {
    private final Checkpoint checkpoint;
    private final RowDictionary dictionary;
    private final PurgeState purgeState;
    private final WritableByteChannel channel;

    public CheckpointWriter(Checkpoint checkpoint, PurgeState purgeState, WritableByteChannel channel) {
        this.checkpoint = checkpoint;
        this.purgeState = purgeState;
        dictionary = checkpoint.getVersion().getDictionary();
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

    /** @param hasRuns selects {@link SegmentFile#VERSION_WITH_RUNS} */
    void writeFile(List<SegmentFile> files, int retainedCount, boolean hasRuns) throws IOException {
        SegmentWriter writer = new SegmentWriter(channel, hasRuns);
        if (retainedCount > 0) {
            writeChanges(writer, files.subList(retainedCount, files.size()));
            writer.finishFile(dictionary, files.get(retainedCount - 1).getDictionaryPosition(), purgeState);
        } else if (checkpoint.isRenumbering()) {
            try (Renumbering renumbering = dictionary.renumber(checkpoint.readUsedRows())) {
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
        writer.finishFile(renumbering == null ? dictionary : renumbering.getDictionary(), 0, purgeState);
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

    private void writeChanges(SegmentWriter writer, List<SegmentFile> mergedFiles) throws IOException {
        Queue<TagKey> changedKeys = new ArrayDeque<>(checkpoint.listChangedKeys());
        RecordMerger.mergeRecords(mergedFiles, (key, saved) -> {
            while (!changedKeys.isEmpty() && changedKeys.element().compareTo(key) < 0) {
                writeChange(writer, changedKeys.remove());
            }
            boolean isChanged = key.equals(changedKeys.peek());
            writer.writeRecord(key, isChanged ? saved.mergeWith(readChange(changedKeys.remove())) : saved);
        });
        for (TagKey key : changedKeys) {
            writeChange(writer, key);
        }
    }

    private void writeChange(SegmentWriter writer, TagKey key) throws IOException {
        writer.writeRecord(key, readChange(key));
    }

    private TagRecord readChange(TagKey key) {
        if (!checkpoint.getVersion().hasTag(key)) {
            return TagRecord.DROPPED;
        }
        EditSequence edits = checkpoint.readEdits(key);
        int addSeconds = checkpoint.getAddSeconds(key);
        return edits == null
                ? TagRecord.ofRows(checkpoint.readRows(key), checkpoint.readValues(key), addSeconds)
                : TagRecord.ofEdits(edits, checkpoint.readEditedValues(key, edits), addSeconds);
    }
}
