package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.IdValues;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.ids.UpdateBatch.Kind;
import io.orthant.bitmap.rows.RowSection;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.SuppressionList;
import io.orthant.bitmap.storage.TagKey;
import io.orthant.bitmap.storage.TagView;
import io.orthant.bitmap.storage.UserValues;
import io.orthant.server.runtime.SlicedThread;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;

/** Cuts one version of a range into the {@link BlockType blocks} of a {@link RangeFile}. */
final class RangeEncoder {
    /** The ordinals are part of the file format. */
    enum BlockType {
        /** An {@link UpdateBatch} of user IDs. */
        IDS,
        /** A {@link RowSection}, which holds until the next one. */
        SECTION,
        /** An {@link UpdateBatch} of that section's rows. */
        ROWS
    }

    interface BlockHandler {
        void handleBlock(BlockType type, byte[] bytes) throws IOException;
    }

    /** A restore holds one section on the heap. A section ends with the first tile that reaches this size. */
    private static final int TARGET_SECTION_BYTES = 6 << 20;

    private final RangeVersion version;
    private final BlockHandler output;
    private final List<TagKey> keys;
    private final BatchBuffer rowUpdates;
    private boolean isFirstSection = true;

    private RangeEncoder(RangeVersion version, BlockHandler output) {
        this.version = version;
        this.output = output;
        keys = version.listKeys("");
        rowUpdates = new BatchBuffer(batch -> output.handleBlock(BlockType.ROWS, batch.getBytes()));
    }

    /** Passes the content of {@code version} inside {@code interval} to {@code output}. */
    static void encodeBlocks(RangeVersion version, IdInterval interval, BlockHandler output) throws IOException {
        new RangeEncoder(version, output).writeSections(interval);
        BatchBuffer updates = new BatchBuffer(batch -> output.handleBlock(BlockType.IDS, batch.getBytes()));
        for (Iterator<IdSet> parts =
                        SuppressionList.streamUsers(version, interval).iterator();
                parts.hasNext(); ) {
            updates.appendUpdate(Kind.SUPPRESS_USERS, UpdateBatch.NO_TAG, parts.next());
        }
        updates.flushBatch();
    }

    /** Tags may hold the rows of deleted users, so all are intersected with the known users. */
    private void writeSections(IdInterval interval) throws IOException {
        RowSet knownRows = version.readRows(TagKey.KNOWN_USERS)
                .intersect(version.getDictionary().selectRowSet(interval));
        ByteArrayOutputStream section = new ByteArrayOutputStream();
        IdSet.Builder sectionRows = new IdSet.Builder();
        for (int partIndex = 0; partIndex < knownRows.getPartCount(); partIndex++) {
            for (IdSet.Cursor tile = knownRows.readPart(partIndex).openCursor(); tile.next(); ) {
                RowSection.encodeTile(version.getDictionary(), tile, section);
                sectionRows.addChunk(tile);
                SlicedThread.yieldIfDue();
                if (section.size() >= TARGET_SECTION_BYTES) {
                    writeSection(section, sectionRows.build(), partIndex);
                }
            }
            if (section.size() > 0) {
                writeSection(section, sectionRows.build(), partIndex);
            }
        }
        if (isFirstSection) {
            writeSection(section, IdSet.EMPTY, 0);
        }
    }

    /** The first section names every tag, so that an empty one stays known. */
    private void writeSection(ByteArrayOutputStream section, IdSet knownRows, int partIndex) throws IOException {
        output.handleBlock(BlockType.SECTION, section.toByteArray());
        section.reset();
        rowUpdates.appendUpdate(Kind.ADD_KNOWN_USERS, UpdateBatch.NO_TAG, knownRows);
        for (TagKey key : keys) {
            IdSet part = version.readRows(key).readPart(partIndex);
            IdSet rows = part.isEmpty() ? part : IdSets.intersect(part, knownRows);
            if (!rows.isEmpty() && UserValues.hasValues(version, key)) {
                writeValues(key, rows);
            } else if (!rows.isEmpty() || isFirstSection) {
                rowUpdates.appendUpdate(Kind.ADD, key.toString(), rows);
            }
            SlicedThread.yieldIfDue();
        }
        rowUpdates.flushBatch();
        isFirstSection = false;
    }

    private void writeValues(TagKey key, IdSet rows) throws IOException {
        try (TagView view = new TagView()) {
            view.open(version, key);
            IdSet.Builder page = new IdSet.Builder();
            for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
                if (page.addChunk(tile).getCardinality() >= IdSet.CHUNK_SIZE) {
                    writePage(key, view, page.build());
                }
            }
            if (page.getCardinality() > 0) {
                writePage(key, view, page.build());
            }
        }
    }

    private void writePage(TagKey key, TagView view, IdSet rows) throws IOException {
        long[] values = rows.toArray();
        Arrays.setAll(values, index -> view.findValue((int) values[index]));
        rowUpdates.appendValues(key.toString(), new IdValues(rows, values));
        SlicedThread.yieldIfDue();
    }
}
