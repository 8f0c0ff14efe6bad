package io.orthant.bitmap.segment;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.rows.RowDictionary;
import io.orthant.bitmap.storage.EditSequence;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.values.ValueSequence;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.WritableByteChannel;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongConsumer;

/** Encodes one {@link SegmentFile} sequentially. */
final class SegmentWriter {
    /** A look-up scans this many bytes of records, and the index takes about 40 bytes of heap for them. */
    private static final int INDEX_INTERVAL_BYTES = 8 << 10;

    private static final int MAX_EDIT_BYTES = 5;

    private record IndexEntry(TagKey key, long offset) {}

    private final ChecksummedOutput output;
    private final List<IndexEntry> index = new ArrayList<>();
    private final boolean hasRuns;
    private byte[] previousName = {};
    private byte[] encodedEdits = {};
    private long savedByteCount;

    SegmentWriter(WritableByteChannel channel, boolean hasRuns) throws IOException {
        this.hasRuns = hasRuns;
        output = new ChecksummedOutput(channel);
        output.writeLong(SegmentFile.encodeHeader(SegmentFile.VERSION));
    }

    /** Returns the distance between the rows modulo 2^31, above a bit that marks a remove. Ascending rows are shortest. */
    static long encodeEdit(int previousEdit, int edit) {
        long distance = ((long) Math.max(edit, ~edit) - Math.max(previousEdit, ~previousEdit)) & Integer.MAX_VALUE;
        return distance << 1 | (edit < 0 ? 1 : 0);
    }

    /** {@code key} must be above all earlier ones. */
    @SuppressWarnings("EnumOrdinal")
    void writeRecord(TagKey key, TagRecord tagRecord) throws IOException {
        if (index.isEmpty() || output.getOffset() - index.getLast().offset() >= INDEX_INTERVAL_BYTES) {
            index.add(new IndexEntry(key, output.getOffset()));
        }
        byte[] name = key.getName();
        int prefixLength = Math.max(0, Arrays.mismatch(previousName, name));
        previousName = name;
        output.writeVarint(prefixLength);
        output.writeVarint(name.length - prefixLength);
        output.write(name, prefixLength, name.length - prefixLength);
        ValueSequence values = tagRecord.content().values();
        output.write(tagRecord.kind().ordinal()
                | (values == null ? 0 : TagRecord.VALUES_FLAG)
                | (tagRecord.addSeconds() == 0 ? 0 : TagRecord.ADD_SECONDS_FLAG));
        if (tagRecord.addSeconds() != 0) {
            output.writeVarint(tagRecord.addSeconds());
        }
        if (tagRecord.kind() == TagRecord.Kind.REPLACED) {
            output.writeVarint(tagRecord.content().rows().getPartCount());
            for (IdSet part : tagRecord.content().rows()) {
                writePart(part);
            }
        }
        writeEdits(tagRecord.content().edits());
        if (values != null) {
            ValueSection.writeValues(output, values);
        }
    }

    /** Ends the file with the changes of {@code dictionary} since {@code savedPosition}, and the summary. */
    void finishFile(RowDictionary dictionary, long savedPosition, PurgeState purgeState) throws IOException {
        long dictionaryOffset = output.getOffset();
        dictionary.writeChanges(new DataOutputStream(output), savedPosition);
        long summaryOffset = output.getOffset();
        output.writeVarint(dictionaryOffset);
        output.writeVarint(dictionary.getPosition());
        output.writeVarint(purgeState.cleanMillis());
        output.write(purgeState.hasDroppedTags() ? 1 : 0);
        output.write(hasRuns ? 1 : 0);
        if (hasRuns) {
            output.writeVarint(savedByteCount);
        }
        output.writeVarint(index.size());
        for (IndexEntry entry : index) {
            output.writeByteString(entry.key().getName());
            output.writeVarint(entry.offset());
        }
        output.writeLong(summaryOffset);
        output.finishFile();
    }

    private void writePart(IdSet rows) throws IOException {
        if (!hasRuns) {
            output.writeByteString(rows.toBytes());
            return;
        }
        RunEncodedPart part = RunEncodedPart.encodeRows(rows);
        output.writeByteString(part.blocks());
        output.writeByteString(part.runs());
        savedByteCount += Math.max(0, rows.getByteCount() - part.blocks().length - part.runs().length);
    }

    /** Writes only the last edit of each row, so that merged delta files do not accumulate repeated edits. */
    private void writeEdits(EditSequence edits) throws IOException {
        int[] lastEdits = edits.findLastEdits();
        if (lastEdits == null) {
            writeManyEdits(edits);
            return;
        }
        if (encodedEdits.length < lastEdits.length * MAX_EDIT_BYTES + Long.BYTES) {
            encodedEdits = new byte[lastEdits.length * MAX_EDIT_BYTES + Long.BYTES];
        }
        int length = 0;
        int previousEdit = 0;
        for (int edit : lastEdits) {
            length = ChecksummedOutput.putVarint(encodedEdits, length, encodeEdit(previousEdit, edit));
            previousEdit = edit;
        }
        output.writeVarint(length);
        output.write(encodedEdits, 0, length);
    }

    private void writeManyEdits(EditSequence edits) throws IOException {
        long[] byteCount = {0};
        try {
            forEachCode(edits, code -> byteCount[0] += ChecksummedOutput.getVarintBytes(code));
            output.writeVarint(byteCount[0]);
            forEachCode(edits, code -> {
                try {
                    output.writeVarint(code);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            });
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }

    private static void forEachCode(EditSequence edits, LongConsumer action) {
        int[] previousEdit = {0};
        edits.forEachLastEdit(edit -> {
            action.accept(encodeEdit(previousEdit[0], edit));
            previousEdit[0] = edit;
        });
    }
}
