package io.orthant.bitmap.storage;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.rows.SuppressedRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The users whose additions a range ignores. The list is the internal tag {@link TagKey#SUPPRESSED_USERS}, so checkpoints,
 * snapshots, splits, renumberings and digests cover it like any other.
 */
public final class SuppressionList implements SuppressedRows {
    private static final int TAG_ID = TagDictionary.SUPPRESSED_USERS;

    /** About 1 MiB of the longest string IDs. */
    private static final int MAX_PART_SIZE = 4096;

    private final RangeContent content;

    SuppressionList(RangeContent content) {
        this.content = content;
    }

    /** Returns the suppressed users in {@code interval} lazily, in disjoint, non-empty parts of no particular order. */
    public static Stream<IdSet> streamUsers(RangeVersion version, IdInterval interval) {
        RangeContent content = version.getContent();
        if (!content.hasTag(TAG_ID)) {
            return Stream.empty();
        }
        RowSet rows = content.readRows(TAG_ID).intersect(content.dictionary.selectRowSet(interval));
        return IntStream.range(0, rows.getPartCount())
                .mapToObj(rows::readPart)
                .flatMap(part -> splitRows(part).stream())
                .map(content.dictionary::toIds);
    }

    /** Returns those of {@code userIds} that are suppressed. They must lie inside the range. */
    public static IdSet selectUsers(RangeVersion version, IdSet userIds) {
        RangeContent content = version.getContent();
        return content.dictionary.toIds(content.selectMembers(
                TAG_ID, content.dictionary.findRows(userIds).openCursor()));
    }

    @Override
    public boolean isEmpty() {
        return !content.hasTag(TAG_ID);
    }

    @Override
    public boolean containsRow(int row) {
        return Slots.containsRow(content.directory.findSlot(TAG_ID), row);
    }

    @Override
    public void clearBits(int tile, long[] words) {
        long slot = content.directory.findSlot(TAG_ID);
        long handle = Slots.getHandle(slot);
        IdSet.Cursor rows = (Blocks.getBlock(handle) != 0 && tile < Blocks.getTileCount(handle)
                        ? BlockCodec.readTiles(handle, tile, tile + 1)
                        : IdSet.EMPTY)
                .openCursor();
        if (rows.next()) {
            long[] suppressedWords = new long[IdSet.WORD_COUNT];
            rows.setBits(suppressedWords);
            Arrays.setAll(words, index -> words[index] & ~suppressedWords[index]);
        }
        for (int index = 0; index < Slots.getInlineCount(handle); index++) {
            int row = Memory.getInt(Slots.getInlineAddress(slot, handle), index);
            if (row >>> Blocks.TILE_BITS == tile) {
                words[(char) row >>> 6] &= ~(1L << row);
            }
        }
    }

    @Override
    public void addRows(IdSet rows) {
        if (!rows.isEmpty()) {
            content.getWriter().editTag(TAG_ID, rows, true);
        }
    }

    @Override
    public IdSet removeRows(IdSet rows) {
        IdSet suppressedRows = content.selectMembers(TAG_ID, rows.openCursor());
        content.getWriter().editTag(TAG_ID, suppressedRows, false);
        return suppressedRows;
    }

    private static List<IdSet> splitRows(IdSet rows) {
        List<IdSet> parts = new ArrayList<>();
        IdSet.Builder part = new IdSet.Builder();
        rows.forEach(row -> {
            if (part.add(row).getCardinality() == MAX_PART_SIZE) {
                parts.add(part.build());
            }
        });
        if (part.getCardinality() > 0) {
            parts.add(part.build());
        }
        return parts;
    }
}
