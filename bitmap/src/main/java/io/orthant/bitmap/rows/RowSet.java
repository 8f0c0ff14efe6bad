package io.orthant.bitmap.rows;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.IntFunction;

/**
 * A lazy set of rows that is read in parts of at most 512 KiB, so that no tag needs Java heap in proportion to its size. Part
 * {@code i} has the rows of the {@link #PART_TILES} tiles from {@code i * PART_TILES} on. Each read computes its part again,
 * so the set is valid only while its source is unchanged.
 */
public final class RowSet implements Iterable<IdSet> {
    /** Part of the segment format. */
    public static final int PART_TILES = 64;

    public static final RowSet EMPTY = new RowSet(0, _ -> IdSet.EMPTY);

    /** Computes the rows in the tiles {@code [fromTile, toTile)}. */
    public interface TileReader {
        IdSet readTiles(int fromTile, int toTile);
    }

    private final int partCount;
    private final IntFunction<IdSet> partReader;

    public RowSet(int partCount, IntFunction<IdSet> partReader) {
        this.partCount = partCount;
        this.partReader = partReader;
    }

    /** Returns a set in the first {@code tileCount} tiles. */
    public static RowSet ofTiles(int tileCount, TileReader reader) {
        return new RowSet(
                Math.ceilDiv(tileCount, PART_TILES),
                index -> reader.readTiles(index * PART_TILES, Math.min(tileCount, (index + 1) * PART_TILES)));
    }

    public static RowSet of(IdSet rows) {
        return of(rows.openCursor());
    }

    /** Copies the remaining tiles of {@code tiles}. */
    public static RowSet of(IdSet.Cursor tiles) {
        if (!tiles.next()) {
            return EMPTY;
        }
        List<IdSet> parts = new ArrayList<>();
        IdSet.Builder part = new IdSet.Builder();
        do {
            while (parts.size() < tiles.getChunkIndex() / PART_TILES) {
                parts.add(part.build());
            }
            part.addChunk(tiles);
        } while (tiles.next());
        parts.add(part.build());
        return new RowSet(parts.size(), parts::get);
    }

    public int getPartCount() {
        return partCount;
    }

    /** Parts from {@link #getPartCount} on are empty. */
    public IdSet readPart(int index) {
        return index < partCount ? partReader.apply(index) : IdSet.EMPTY;
    }

    @Override
    public Iterator<IdSet> iterator() {
        return new Iterator<>() {
            private int index;

            @Override
            public boolean hasNext() {
                return index < partCount;
            }

            @Override
            public IdSet next() {
                if (!hasNext()) {
                    throw new NoSuchElementException();
                }
                return readPart(index++);
            }
        };
    }

    /** Returns the same rows for repeated reads. Most sets have one part, which is then computed once. */
    public RowSet cacheSinglePart() {
        if (partCount != 1) {
            return this;
        }
        IdSet part = readPart(0);
        return new RowSet(1, _ -> part);
    }

    public RowSet unite(RowSet other) {
        return new RowSet(
                Math.max(partCount, other.partCount), index -> IdSets.unite(readPart(index), other.readPart(index)));
    }

    /** Reads {@code other} only where this set has rows. */
    public RowSet subtract(RowSet other) {
        return new RowSet(partCount, index -> {
            IdSet part = readPart(index);
            return part.isEmpty() ? part : IdSets.subtract(part, other.readPart(index));
        });
    }

    /** Reads {@code other} only where this set has rows. */
    public RowSet intersect(RowSet other) {
        return new RowSet(partCount, index -> {
            IdSet part = readPart(index);
            return part.isEmpty() ? part : IdSets.intersect(part, other.readPart(index));
        });
    }

    public long countRows() {
        return countRows(Long.MAX_VALUE);
    }

    /** Stops reading once the count exceeds {@code limit}. */
    public long countRows(long limit) {
        long count = 0;
        for (int index = 0; index < partCount && count <= limit; index++) {
            count += readPart(index).getCardinality();
        }
        return count;
    }

    /** Puts all rows on the Java heap, so the caller must know that they are few. */
    public IdSet collectRows() {
        if (partCount <= 1) {
            return readPart(0);
        }
        IdSet.Builder rows = new IdSet.Builder();
        for (IdSet part : this) {
            for (IdSet.Cursor tile = part.openCursor(); tile.next(); ) {
                rows.addChunk(tile);
            }
        }
        return rows.build();
    }
}
