package io.orthant.bitmap.rows;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.StringId;
import io.orthant.bitmap.ids.UpdateBatch;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The IDs of the users in some tiles, apart from their range. It turns updates of those rows back into updates of IDs, so that a backup
 * holds each ID once, and its tags as rows.
 *
 * <p>The encoding is a sequence of tiles. Each has its number, and then its chunk index if it is direct. A listed tile has -1 instead, and
 * its number of rows; then the difference of each row from the previous one, that of each ID, each length of its string, and the strings.
 */
public final class RowSection {
    private static final long LISTED = -1;

    /** An update of listed IDs ends at this size. */
    private static final int TARGET_UPDATE_BYTES = 1 << 20;

    /** Receives the updates of IDs. */
    public interface UpdateHandler {
        void handleUpdate(IdSet userIds, long[] values) throws IOException;
    }

    private record User(int row, long id, byte[] text) {}

    private final Map<Long, Long> chunksByTile = new HashMap<>();

    /** For each row of a listed tile, its index in {@link #users}, or -1. */
    private final Map<Long, int[]> ranksByTile = new HashMap<>();

    /** The listed users, in the order of their IDs. */
    private final List<User> users = new ArrayList<>();

    /** Throws {@link IllegalArgumentException} if the encoding is invalid, or an ID is outside {@code bounds}. */
    public RowSection(byte[] encoding, IdInterval bounds) {
        try {
            readTiles(ByteBuffer.wrap(encoding), bounds);
        } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
            throw new IllegalArgumentException("truncated section of " + encoding.length + " bytes", e);
        }
        users.sort(Comparator.comparingLong(User::id).thenComparing(User::text, Arrays::compareUnsigned));
        for (int rank = 0; rank < users.size(); rank++) {
            User user = users.get(rank);
            requireInside(bounds, user.id);
            ranksByTile.computeIfAbsent((long) user.row >>> TileMap.TILE_BITS, _ -> createRanks())[(char) user.row] =
                    rank;
        }
    }

    /** Appends the encoding of the current tile of {@code rows}, none of which may be retired. */
    public static void encodeTile(RowDictionary dictionary, IdSet.Cursor rows, ByteArrayOutputStream target)
            throws IOException {
        int tile = (int) rows.getChunkIndex();
        boolean isDirect = dictionary.getTiles().isDirect(tile);
        DataOutputStream output = new DataOutputStream(target);
        output.writeInt(tile);
        output.writeLong(isDirect ? dictionary.getTiles().getChunk(tile) : LISTED);
        if (isDirect) {
            return;
        }
        char[] values = new char[rows.getCardinality()];
        output.writeInt(rows.copyValues(values));
        ByteBuffer columns = ByteBuffer.allocate(values.length * (2 * Character.BYTES + Long.BYTES));
        // As differences, so that consecutive rows compress to nothing.
        for (int index = 0; index < values.length; index++) {
            columns.putChar((char) (values[index] - (index == 0 ? 0 : values[index - 1])));
        }
        byte[][] texts = new byte[values.length][];
        long previousId = 0;
        for (int index = 0; index < values.length; index++) {
            int row = (int) rows.getBaseId() + values[index];
            long id = dictionary.getId(row);
            columns.putLong(id - previousId);
            previousId = id;
            texts[index] = dictionary.readText(row);
        }
        for (byte[] text : texts) {
            columns.putChar((char) text.length);
        }
        output.write(columns.array());
        for (byte[] text : texts) {
            output.write(text);
        }
    }

    /** Passes the IDs of an update of rows to {@code handler}, in at least one part. The values are empty unless its kind has some. */
    public void translateUpdate(UpdateBatch.Cursor update, UpdateHandler handler) throws IOException {
        boolean hasValues = update.getKind().hasValues();
        Map<Long, IdSet.Cursor> directChunks = new TreeMap<>();
        // The rank of a listed user, and then that of its row in the update.
        LongStream.Builder listedPairs = LongStream.builder();
        int rowCount = 0;
        for (IdSet.Cursor tile = update.getIds(); tile.next(); rowCount += tile.getCardinality()) {
            Long chunk = chunksByTile.get(tile.getChunkIndex());
            if (chunk == null) {
                collectRanks(tile, rowCount, listedPairs);
            } else if (hasValues) {
                long[] values = IntStream.range(rowCount, rowCount + tile.getCardinality())
                        .mapToLong(update::getValue)
                        .toArray();
                handler.handleUpdate(new IdSet.Builder().addChunk(chunk, tile).build(), values);
            } else {
                directChunks.put(chunk, tile.copy());
            }
        }
        IdSet.Builder ids = new IdSet.Builder();
        if (!directChunks.isEmpty() || rowCount == 0) {
            directChunks.forEach(ids::addChunk);
            handler.handleUpdate(ids.build(), new long[0]);
        }
        long[] pairs = listedPairs.build().toArray();
        Arrays.sort(pairs);
        int firstIndex = 0;
        for (int index = 0; index < pairs.length; index++) {
            User user = users.get((int) (pairs[index] >>> Integer.SIZE));
            if (user.text.length == 0) {
                ids.add(user.id);
            } else {
                ids.add(new StringId(user.id, user.text));
            }
            if (ids.getByteCount() >= TARGET_UPDATE_BYTES || index + 1 == pairs.length) {
                long[] values = Arrays.stream(pairs, firstIndex, hasValues ? index + 1 : firstIndex)
                        .map(pair -> update.getValue((int) pair))
                        .toArray();
                handler.handleUpdate(ids.build(), values);
                firstIndex = index + 1;
            }
        }
    }

    private void collectRanks(IdSet.Cursor tile, int firstRowRank, LongStream.Builder pairs) {
        int[] ranks = ranksByTile.get(tile.getChunkIndex());
        char[] values = new char[tile.getCardinality()];
        tile.copyValues(values);
        for (int index = 0; index < values.length; index++) {
            if (ranks == null || ranks[values[index]] < 0) {
                throw new IllegalArgumentException("row " + (tile.getBaseId() + values[index]) + " has no user");
            }
            pairs.add(((long) ranks[values[index]] << Integer.SIZE) | (firstRowRank + index));
        }
    }

    private void readTiles(ByteBuffer input, IdInterval bounds) {
        while (input.hasRemaining()) {
            int tile = input.getInt();
            long chunk = input.getLong();
            if (chunk == LISTED) {
                readListedTile(input, tile);
            } else {
                requireInside(bounds, chunk << TileMap.TILE_BITS);
                chunksByTile.put((long) tile, chunk);
            }
        }
    }

    private void readListedTile(ByteBuffer input, int tile) {
        int count = input.getInt();
        int rowsOffset = input.position();
        int idsOffset = rowsOffset + count * Character.BYTES;
        int lengthsOffset = idsOffset + count * Long.BYTES;
        input.position(lengthsOffset + count * Character.BYTES);
        int row = tile << TileMap.TILE_BITS;
        long id = 0;
        for (int index = 0; index < count; index++) {
            row += input.getChar(rowsOffset + index * Character.BYTES);
            id += input.getLong(idsOffset + index * Long.BYTES);
            int length = input.getChar(lengthsOffset + index * Character.BYTES);
            byte[] text = length == 0 ? IdColumn.NO_TEXT : new byte[length];
            input.get(text);
            users.add(new User(row, id, text));
        }
    }

    private static int[] createRanks() {
        int[] ranks = new int[TileMap.TILE_ROWS];
        Arrays.fill(ranks, -1);
        return ranks;
    }

    private static void requireInside(IdInterval bounds, long userId) {
        if (!bounds.contains(userId)) {
            throw new IllegalArgumentException("ID " + userId + " is outside " + bounds);
        }
    }
}
