package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.ids.UpdateBatch;
import io.orthant.bitmap.memory.NativeHeap;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Maps the user IDs of one range, all integers or all strings, to dense row numbers. A chunk of dense integers is a tile of rows
 * and takes no memory; other IDs are listed (see {@link TileMap}). Replicas may number the same users differently.
 *
 * <p>Deleting a user <em>retires</em> its row until the next renumbering, and adding the user again appends another. So tags may
 * keep a retired row without the user ever regaining them.
 *
 * <p>A dictionary has one writer, or any number of threads that read and fork it.
 */
public final class RowDictionary {
    /** Mapping a listed row to its ID takes at least this many times as long as a direct one. */
    private static final int LISTED_ROW_COST = 8;

    /** Bounds the direct rows that {@link #findLastId} adds to make up for a scan of the appended IDs. */
    private static final int MAX_SCAN_TILE_FACTOR = 16;

    private final NativeHeap heap;
    private IdInterval interval;
    private TileMap tiles;
    private ListedIds listed;

    /** The rows of deleted users, and the direct rows of IDs that were listed before their chunk got a tile. */
    private RowMask retiredRows = RowMask.EMPTY;

    private boolean hasDeletedUsers;
    private boolean hasRowsOutsideInterval;

    /** The tiles that the last renumbering created. */
    private int numberedTileCount;

    /** Only guides {@link DensityPolicy}. */
    private long userCount;

    /** Takes over {@code sortedIds}. */
    RowDictionary(NativeHeap heap, IdInterval interval, TileMap tiles, IdColumn sortedIds) {
        this.heap = heap;
        this.interval = interval;
        this.tiles = tiles;
        listed = new ListedIds(new SortedIds(heap, sortedIds), new AppendedIds(heap));
        numberedTileCount = tiles.getTileCount();
    }

    private RowDictionary(RowDictionary original) {
        heap = original.heap;
        interval = original.interval;
        tiles = original.tiles;
        listed = original.listed.fork();
        retiredRows = original.retiredRows;
        hasDeletedUsers = original.hasDeletedUsers;
        hasRowsOutsideInterval = original.hasRowsOutsideInterval;
        numberedTileCount = original.numberedTileCount;
        userCount = original.userCount;
    }

    public static RowDictionary create(NativeHeap heap, IdInterval interval) {
        return new RowDictionary(heap, interval, TileMap.EMPTY, new IdColumn(heap));
    }

    /** Returns an independent copy in constant time. */
    public RowDictionary fork() {
        return new RowDictionary(this);
    }

    public void release() {
        listed.release();
    }

    /**
     * Returns the same updates with rows instead of IDs. Additions assign rows, the other kinds omit IDs without one, and
     * {@code DELETE_USERS} retires its rows. The result omits the rows of {@code suppressed}, which this call updates: a
     * suppression becomes a {@code DELETE_USERS}.
     */
    public UpdateBatch toRows(UpdateBatch batch, SuppressedRows suppressed) {
        BatchMapper mapper = openMapper(suppressed);
        UpdateBatch.Builder result = new UpdateBatch.Builder();
        for (UpdateBatch.Cursor update = batch.openCursor(); update.next(); ) {
            UpdateBatch.Kind kind = update.getKind().deletesUsers() ? UpdateBatch.Kind.DELETE_USERS : update.getKind();
            if (kind.hasValues()) {
                result.appendValues(kind, update.getTag(), RowValues.toRows(mapper, update));
            } else {
                result.append(kind, update.getTag(), mapper.mapUpdate(update));
            }
        }
        mapper.finishBatch();
        return result.build();
    }

    /** Returns a mapper for the updates of one batch, which changes this dictionary and {@code suppressed}. */
    public BatchMapper openMapper(SuppressedRows suppressed) {
        return new BatchMapper(this, suppressed);
    }

    /** Returns the rows that {@code userIds} have, including direct rows without a user. It changes nothing. */
    public IdSet findRows(IdSet userIds) {
        return BatchMapper.findRows(this, userIds);
    }

    /** Returns the IDs of {@code rows}, none of which may be retired. */
    public IdSet toIds(IdSet rows) {
        Map<Long, IdSet.Cursor> directChunks = new TreeMap<>();
        IntStream.Builder entries = IntStream.builder();
        for (IdSet.Cursor cursor = rows.openCursor(); cursor.next(); ) {
            int tile = (int) cursor.getChunkIndex();
            if (tiles.isDirect(tile)) {
                directChunks.put(tiles.getChunk(tile), cursor.copy());
            } else {
                cursor.forEachId(row -> entries.add(tiles.toEntry((int) row)));
            }
        }
        IdSet.Builder directIds = IdSet.Builder.borrow();
        directChunks.forEach(directIds::addChunk);
        return IdSets.unite(directIds.build(), listed.toIds(entries.build().toArray()));
    }

    /** Returns how many of {@code rows} have listed IDs, which {@link #toIds} maps one by one. */
    public long countListedRows(IdSet rows) {
        long count = 0;
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            count += tiles.isDirect((int) tile.getChunkIndex()) ? 0 : tile.getCardinality();
        }
        return count;
    }

    /** Returns the ID of a row, or the position of its string; any number for a row without a user. */
    public long getId(int row) {
        int tile = row >>> TileMap.TILE_BITS;
        if (tiles.isDirect(tile)) {
            return (tiles.getChunk(tile) << TileMap.TILE_BITS) | (char) row;
        }
        int entry = tiles.toEntry(row);
        return entry < listed.getCount() ? listed.getId(entry) : 0;
    }

    /** Returns whether the IDs of a tile's rows are those of one chunk, in their order. */
    public boolean hasConsecutiveIds(int tile) {
        return tiles.isDirect(tile);
    }

    /** Returns the rows of the IDs in {@code selected} that are not retired, including direct rows without a user. */
    public IdSet selectRows(IdInterval selected) {
        return selectRowSet(selected).collectRows();
    }

    /** Like {@link #selectRows}, but lazy, and valid until this dictionary changes. */
    public RowSet selectRowSet(IdInterval selected) {
        IdInterval ids = selected.intersect(interval);
        if (ids.isEmpty()) {
            return RowSet.EMPTY;
        }
        BitSet entries = listed.selectEntries(ids);
        return RowSet.ofTiles(tiles.getTileCount(), (fromTile, toTile) -> {
            IdSet.Builder rows = new IdSet.Builder();
            for (int tile = fromTile; tile < toTile; tile++) {
                if (tiles.isDirect(tile)
                        && !retiredRows.hasRowsInTile(tile)
                        && ids.contains(TileMap.toInterval(tiles.getChunk(tile)))) {
                    rows.addFullChunk(tile);
                    continue;
                }
                BitSet values = selectValues(tile, ids, entries);
                if (!values.isEmpty()) {
                    values.andNot(BitSet.valueOf(retiredRows.getWords(tile)));
                    rows.addChunk(tile, Arrays.copyOf(values.toLongArray(), IdSet.WORD_COUNT));
                }
            }
            return rows.build();
        });
    }

    /**
     * Returns the end of an interval from {@code fromId} on whose rows {@link #toIds} maps about as fast as {@code rowCount} direct
     * rows, or {@link Long#MAX_VALUE}. Selecting an interval scans all appended IDs, so with many of them it has more direct tiles.
     */
    public long findLastId(long fromId, int rowCount) {
        int tileFactor = Math.clamp(listed.appended.getCount() / TileMap.TILE_ROWS, 1, MAX_SCAN_TILE_FACTOR);
        return Math.min(
                tiles.findLastId(fromId, tileFactor * Math.ceilDiv(rowCount, TileMap.TILE_ROWS)),
                listed.findLastId(fromId, Math.ceilDiv(rowCount, LISTED_ROW_COST)));
    }

    /** Retires all rows outside {@code newInterval}, which must lie inside the previous one. */
    public void restrict(IdInterval newInterval) {
        interval = newInterval;
        hasRowsOutsideInterval = tiles.hasChunkOutside(interval)
                || listed.selectEntries(interval).cardinality() < listed.getCount();
    }

    /** Returns whether a tag may hold a retired row. */
    public boolean hasRetiredRows() {
        return hasDeletedUsers || hasRowsOutsideInterval;
    }

    /** Reports that a row may have lost its last tag. Like a deletion, this makes a renumbering remove its ID. */
    public void markUnusedRows() {
        hasDeletedUsers = true;
    }

    /** Returns whether a user was deleted, or {@link #markUnusedRows} was called, since the last renumbering. */
    public boolean hasUnusedRows() {
        return hasDeletedUsers;
    }

    /** Returns whether {@code row}, which must be assigned, is neither retired nor outside the interval. */
    public boolean isVisible(int row) {
        return !retiredRows.containsRow(row) && (!hasRowsOutsideInterval || interval.contains(getId(row)));
    }

    /** Returns whether the other half of a split still takes rows. */
    public boolean hasRowsOutsideInterval() {
        return hasRowsOutsideInterval;
    }

    /** Returns a number above every assigned row. */
    public int getRowCount() {
        return tiles.getRowCount();
    }

    /** Returns the native memory of the listed IDs. */
    public long getByteCount() {
        return listed.base.getByteCount() + listed.appended.getByteCount();
    }

    /** Returns a hash of the IDs of {@code rows} that does not depend on their numbering. */
    public long digestRows(IdSet rows) {
        long[] sum = {0};
        rows.forEach(row -> sum[0] += AppendedIds.hashId(getId((int) row)));
        return sum[0];
    }

    /** Reports the number of known users. The dictionary cannot tell which direct rows are in use. */
    public void setUserCount(long count) {
        userCount = count;
    }

    public long getUserCount() {
        return userCount;
    }

    public void addUserCount(long addedCount) {
        userCount += addedCount;
    }

    /** Returns whether a renumbering would save much time or memory, apart from the retired rows. */
    public boolean needsRenumbering() {
        return DensityPolicy.hasManyAppendedIds(listed.appended.getCount(), userCount)
                || (tiles.getTileCount() > numberedTileCount
                        && DensityPolicy.hasManyUnusedRows(tiles.getTileCount(), userCount));
    }

    /** Numbers those of {@code keptRows} that are not retired in a new dictionary, which holds no other ID. */
    public Renumbering renumber(RowSet keptRows) {
        return new Renumbering(
                heap, this, interval, keptRows.intersect(selectRowSet(interval)).cacheSinglePart());
    }

    /** Returns a mark of the current state for {@link #writeChanges}. */
    public long getPosition() {
        return listed.getCount();
    }

    /** Writes the IDs listed after {@code sincePosition}, which is 0 for all, and the small remaining state whole. */
    public void writeChanges(DataOutput output, long sincePosition) throws IOException {
        output.writeBoolean(sincePosition == 0);
        if (sincePosition == 0) {
            listed.base.column.writeIds(output, 0);
        }
        listed.appended.column.writeIds(output, (int) Math.max(0, sincePosition - listed.base.getCount()));
        tiles.writeTiles(output);
        output.writeInt(numberedTileCount);
        output.writeBoolean(hasDeletedUsers);
        byte[] retiredBytes = retiredRows.toRows().toBytes();
        output.writeInt(retiredBytes.length);
        output.write(retiredBytes);
    }

    /** Reads one result of {@link #writeChanges} into a new dictionary that has read the earlier ones. */
    public void readChanges(DataInput input) throws IOException {
        if (input.readBoolean()) {
            IdColumn sortedIds = new IdColumn(heap);
            try {
                sortedIds.readIds(input);
            } catch (IOException e) {
                sortedIds.release();
                throw e;
            }
            listed.release();
            listed = new ListedIds(new SortedIds(heap, sortedIds), new AppendedIds(heap));
        }
        listed.appended.readIds(input);
        tiles = TileMap.readTiles(input);
        numberedTileCount = input.readInt();
        hasDeletedUsers = input.readBoolean();
        byte[] retiredBytes = new byte[input.readInt()];
        input.readFully(retiredBytes);
        retiredRows = RowMask.EMPTY.withRows(IdSet.fromBytes(retiredBytes));
    }

    public TileMap getTiles() {
        return tiles;
    }

    ListedIds getListedIds() {
        return listed;
    }

    RowMask getRetiredRows() {
        return retiredRows;
    }

    byte[] readText(int row) {
        return tiles.isDirect(row >>> TileMap.TILE_BITS) ? IdColumn.NO_TEXT : listed.readText(tiles.toEntry(row));
    }

    /** Returns the listed row of an ID, or -1 if it has none that is not retired. */
    int findListedRow(long id, byte[] text, int lowerBound) {
        int row = toLiveRow(listed.findBaseEntry(id, text, lowerBound));
        return row >= 0 ? row : toLiveRow(listed.findAppendedEntry(id, text));
    }

    int appendRow(long id, byte[] text) {
        int entry = listed.getCount();
        tiles = tiles.withEntries(entry + 1);
        listed.appended.appendId(id, text);
        return tiles.toRow(entry);
    }

    void retireRows(IdSet rows) {
        retiredRows = retiredRows.withRows(rows);
        hasDeletedUsers |= !rows.isEmpty();
    }

    boolean isLikelyDense(IdSet.Cursor ids) {
        return DensityPolicy.isLikelyDense(ids, tiles, listed.base, userCount);
    }

    /** IDs of the ascending {@code chunks} that are listed already keep their rows. All but {@code denseChunks} are guesses. */
    void addDirectTiles(Set<Long> chunks, Set<Long> denseChunks) {
        int oldTileCount = tiles.getTileCount();
        LongStream.Builder allowedChunks = LongStream.builder();
        int tileCount = oldTileCount;
        for (long chunk : chunks) {
            if (tileCount
                    < (denseChunks.contains(chunk)
                            ? DensityPolicy.MAX_DENSE_TILE_COUNT
                            : DensityPolicy.MAX_GUESSED_TILE_COUNT)) {
                allowedChunks.add(chunk);
                tileCount++;
            }
        }
        tiles = tiles.withChunks(allowedChunks.build());
        IdInterval ids = new IdInterval(
                TileMap.toInterval(Collections.min(chunks)).firstId(),
                TileMap.toInterval(Collections.max(chunks)).lastId());
        RowSorter unusableRows = new RowSorter();
        listed.selectEntries(ids).stream().mapToLong(listed::getId).forEach(id -> {
            int tile = tiles.findTile(id >>> TileMap.TILE_BITS);
            if (tile >= oldTileCount) {
                unusableRows.addRow(TileMap.toRow(tile, id));
            }
        });
        retiredRows = retiredRows.withRows(unusableRows.takeRows());
    }

    private int toLiveRow(int entry) {
        return entry < 0 || retiredRows.containsRow(tiles.toRow(entry)) ? -1 : tiles.toRow(entry);
    }

    /** Returns the low 16 bits of the rows of {@code tile} for {@code ids}, whose listed ones are {@code entries}. */
    private BitSet selectValues(int tile, IdInterval ids, BitSet entries) {
        if (!tiles.isDirect(tile)) {
            int firstEntry = tiles.toEntry(TileMap.toRow(tile, 0));
            return entries.get(firstEntry, firstEntry + TileMap.TILE_ROWS);
        }
        IdInterval chunkIds = ids.intersect(TileMap.toInterval(tiles.getChunk(tile)));
        BitSet values = new BitSet();
        if (!chunkIds.isEmpty()) {
            values.set((char) chunkIds.firstId(), (char) chunkIds.lastId() + 1);
        }
        return values;
    }
}
