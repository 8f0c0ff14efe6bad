package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps the IDs of one batch to rows. The caller passes each update once, in order, either whole or chunk by chunk.
 *
 * <p>At the first chunk without a direct tile, a pass over the remaining updates gives dense chunks their tiles, and collects all other IDs,
 * so that they can be searched in the sorted base in groups. The base is immutable, so the results hold while rows are assigned and retired.
 */
public final class BatchMapper {
    /** Searches for the IDs of a fuller chunk share their cache lines, and gain nothing from a batch. */
    private static final int MAX_BATCHED_CARDINALITY = 256;

    /** The IDs that are searched together, just before their use. What they load fits the L1 cache. */
    private static final int SEARCH_GROUP_SIZE = 64;

    private final RowDictionary dictionary;

    /** Null if the mapper only finds rows. */
    private final @Nullable SuppressedRows suppressed;

    private final int previousAppendedCount;
    private final RowSorter rows = new RowSorter();
    private int[] chunkRows = {};
    private boolean hasSearched;
    private long[] searchedIds = {};
    private int searchedCount;
    private int[] lowerBounds = {};
    private int finishedSearchCount;
    private int nextSearch;

    /** For an update that repeats the user of the previous one. */
    private int lastListedRow;

    @SuppressWarnings("unused") // Keeps the JIT from removing the loads.
    private long prefetchSink;

    BatchMapper(RowDictionary dictionary, @Nullable SuppressedRows suppressed) {
        this.dictionary = dictionary;
        this.suppressed = suppressed;
        previousAppendedCount = dictionary.getListedIds().appended.getCount();
    }

    static IdSet findRows(RowDictionary dictionary, IdSet userIds) {
        UpdateBatch.Cursor update = new UpdateBatch.Builder()
                .append(UpdateBatch.Kind.REMOVE, UpdateBatch.NO_TAG, userIds)
                .build()
                .openCursor();
        update.next();
        BatchMapper mapper = new BatchMapper(dictionary, null);
        mapper.collectRows(update, false);
        return mapper.rows.takeRows();
    }

    /**
     * Returns the rows of an update, without the suppressed ones. An addition assigns rows, and the other kinds omit IDs without one. A
     * deletion or a suppression returns the rows that it has retired, and the end of a suppression those that were suppressed.
     */
    public IdSet mapUpdate(UpdateBatch.Cursor update) {
        SuppressedRows suppressedRows = Objects.requireNonNull(suppressed);
        if (update.getKind() == UpdateBatch.Kind.ADD && suppressedRows.isEmpty() && hasOnlyWholeTiles(update)) {
            IdSet.Builder tiles = IdSet.Builder.borrow();
            for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
                tiles.addChunk(findDirectTile(chunk), chunk);
            }
            return tiles.build();
        }
        int firstSearch = nextSearch;
        collectRows(update, assignsRows(update));
        if (update.getKind() == UpdateBatch.Kind.UNSUPPRESS_USERS) {
            IdSet unsuppressedRows = suppressedRows.removeRows(rows.takeRows());
            dictionary.retireRows(unsuppressedRows);
            return unsuppressedRows;
        }
        rows.removeRows(suppressedRows);
        IdSet mappedRows = rows.takeRows();
        if (update.getKind().deletesUsers()) {
            dictionary.retireRows(mappedRows);
        }
        if (update.getKind() == UpdateBatch.Kind.SUPPRESS_USERS) {
            nextSearch = firstSearch;
            collectRows(update, true);
            suppressedRows.addRows(rows.takeRows());
        }
        return mappedRows;
    }

    /**
     * Writes the row of each ID of {@code chunk} to the start of {@code target}, in the order of the IDs. That is -1 for a suppressed user, and
     * for an ID without a row unless the update adds users. {@code update} must name a tag.
     */
    public void mapChunk(UpdateBatch.Cursor update, IdSet.Cursor chunk, int[] target) {
        mapIds(update, provideTile(update, chunk), chunk, assignsRows(update), target);
        if (suppressed != null && !suppressed.isEmpty()) {
            for (int index = 0; index < chunk.getCardinality(); index++) {
                target[index] = target[index] < 0 || suppressed.containsRow(target[index]) ? -1 : target[index];
            }
        }
    }

    /** Must follow the last update. */
    public void finishBatch() {
        Set<Long> fillingChunks = DensityPolicy.findFillingChunks(
                dictionary.getListedIds(), previousAppendedCount, dictionary.getTiles());
        if (!fillingChunks.isEmpty()) {
            dictionary.addDirectTiles(fillingChunks, Set.of());
        }
    }

    /** Returns whether the chunks of {@code update} map to ascending tiles without retired rows, so that their bytes can be copied. */
    private boolean hasOnlyWholeTiles(UpdateBatch.Cursor update) {
        int previousTile = -1;
        for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
            int tile = provideTile(update, chunk);
            if (tile <= previousTile || dictionary.getRetiredRows().hasRowsInTile(tile)) {
                return false;
            }
            previousTile = tile;
        }
        return true;
    }

    private void collectRows(UpdateBatch.Cursor update, boolean assignsRows) {
        for (IdSet.Cursor chunk = update.getIds(); chunk.next(); ) {
            int tile = provideTile(update, chunk);
            if (tile >= 0 && !chunk.isArray()) {
                collectDirectWords(chunk, tile, assignsRows);
                continue;
            }
            if (chunk.getCardinality() > chunkRows.length) {
                chunkRows = new int[Math.max(chunk.getCardinality(), 2 * chunkRows.length)];
            }
            mapIds(update, tile, chunk, assignsRows, chunkRows);
            for (int index = 0; index < chunk.getCardinality(); index++) {
                collectRow(chunkRows[index]);
            }
        }
    }

    private void collectRow(int row) {
        if (row >= 0) {
            rows.addRow(row);
        }
    }

    private void collectDirectWords(IdSet.Cursor chunk, int tile, boolean assignsRows) {
        long[] words = rows.provideWords(tile);
        long[] retiredWords = dictionary.getRetiredRows().getWords(tile);
        for (int index = 0; index < words.length; index++) {
            long word = chunk.getWord(index);
            words[index] |= word & ~retiredWords[index];
            for (word &= retiredWords[index]; word != 0; word &= word - 1) {
                collectRow(mapListedInteger(
                        chunk.getBaseId() + (long) index * Long.SIZE + Long.numberOfTrailingZeros(word), assignsRows));
            }
        }
    }

    /** Returns the direct tile of a chunk of {@code update}, or -1. */
    private int provideTile(UpdateBatch.Cursor update, IdSet.Cursor chunk) {
        int tile = findDirectTile(chunk);
        if (tile >= 0 || hasSearched) {
            return tile;
        }
        hasSearched = true;
        Set<Long> certainChunks = new HashSet<>();
        Set<Long> denseChunks = scanUpdates(update.reopen(), certainChunks);
        if (!denseChunks.isEmpty()) {
            dictionary.addDirectTiles(denseChunks, certainChunks);
            scanUpdates(update.reopen(), certainChunks);
        }
        lowerBounds = new int[searchedCount];
        return findDirectTile(chunk);
    }

    /** Collects the IDs to search for, and returns the chunks that should get a direct tile. Adds those that are no guess to {@code certainChunks}. */
    private Set<Long> scanUpdates(UpdateBatch.Cursor update, Set<Long> certainChunks) {
        Set<Long> denseChunks = new TreeSet<>();
        searchedCount = 0;
        while (update.next()) {
            for (IdSet.Cursor chunk = update.getIds(); !update.repeatsUser() && chunk.next(); ) {
                if (findDirectTile(chunk) >= 0) {
                    continue;
                }
                if (assignsRows(update) && dictionary.isLikelyDense(chunk)) {
                    denseChunks.add(chunk.getChunkIndex());
                    if (DensityPolicy.isDense(chunk, false)) {
                        certainChunks.add(chunk.getChunkIndex());
                    }
                }
                if (chunk.getCardinality() <= MAX_BATCHED_CARDINALITY) {
                    collectIds(chunk);
                }
            }
        }
        return denseChunks;
    }

    private void collectIds(IdSet.Cursor chunk) {
        if (searchedCount + chunk.getCardinality() > searchedIds.length) {
            searchedIds = Arrays.copyOf(searchedIds, 2 * searchedCount + MAX_BATCHED_CARDINALITY);
        }
        for (int index = 0; index < chunk.getCardinality(); index++) {
            searchedIds[searchedCount++] = chunk.getBaseId() + chunk.getValue(index);
        }
    }

    /** @param tile the chunk's direct tile, or -1 */
    private void mapIds(UpdateBatch.Cursor update, int tile, IdSet.Cursor chunk, boolean assignsRows, int[] target) {
        if (tile < 0 && update.repeatsUser()) {
            target[0] = lastListedRow;
        } else if (!chunk.isArray()) {
            int[] count = {0};
            chunk.forEachId(id -> target[count[0]++] =
                    tile >= 0 ? mapDirectId(tile, id, assignsRows) : mapListedInteger(id, assignsRows));
        } else if (tile >= 0) {
            for (int index = 0; index < chunk.getCardinality(); index++) {
                target[index] = mapDirectId(tile, chunk.getBaseId() + chunk.getValue(index), assignsRows);
            }
        } else {
            List<StringId> strings = chunk.readStrings();
            for (int index = 0; index < chunk.getCardinality(); index++) {
                long id = chunk.getBaseId() + chunk.getValue(index);
                byte[] text = chunk.hasStrings() ? strings.get(index).getUtf8() : IdColumn.NO_TEXT;
                int lowerBound =
                        chunk.getCardinality() <= MAX_BATCHED_CARDINALITY ? takeLowerBound() : findLowerBound(id);
                target[index] = mapListedId(id, text, lowerBound, assignsRows);
            }
            lastListedRow = target[0];
        }
    }

    private int mapDirectId(int tile, long id, boolean assignsRow) {
        int row = TileMap.toRow(tile, id);
        return dictionary.getRetiredRows().containsRow(row) ? mapListedInteger(id, assignsRow) : row;
    }

    private int mapListedInteger(long id, boolean assignsRow) {
        return mapListedId(id, IdColumn.NO_TEXT, findLowerBound(id), assignsRow);
    }

    private int mapListedId(long id, byte[] text, int lowerBound, boolean assignsRow) {
        int row = dictionary.findListedRow(id, text, lowerBound);
        return row < 0 && assignsRow ? dictionary.appendRow(id, text) : row;
    }

    private int takeLowerBound() {
        if (nextSearch == finishedSearchCount) {
            finishedSearchCount = Math.min(searchedCount, nextSearch + SEARCH_GROUP_SIZE);
            ListedIds listed = dictionary.getListedIds();
            listed.base.findLowerBounds(searchedIds, nextSearch, finishedSearchCount, lowerBounds);
            prefetchSink += listed.appended.prefetchIds(searchedIds, nextSearch, finishedSearchCount);
        }
        return lowerBounds[nextSearch++];
    }

    private int findLowerBound(long id) {
        return dictionary.getListedIds().base.findLowerBound(id);
    }

    private int findDirectTile(IdSet.Cursor chunk) {
        return dictionary.getTiles().findTile(chunk.getChunkIndex());
    }

    static boolean assignsRows(UpdateBatch.Cursor update) {
        return update.getKind().addsUsers();
    }
}
