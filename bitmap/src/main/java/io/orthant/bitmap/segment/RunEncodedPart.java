package io.orthant.bitmap.segment;

import io.orthant.bitmap.ids.IdSet;
import io.orthant.bitmap.ids.IdSets;
import io.orthant.bitmap.rows.RowSet;
import io.orthant.bitmap.storage.RunFinder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;

/**
 * One part of a {@link RowSet} in a file of version 3.
 *
 * @param blocks the {@link IdSet} encoding of the tiles that are not in {@code runs}
 * @param runs for each tile that is smaller as runs: its number, the run count, and each run's first and last value, all u16
 */
@SuppressWarnings("ArrayRecordComponent")
record RunEncodedPart(byte[] blocks, byte[] runs) {
    /** A tile's header has this size too. */
    static final int RUN_BYTES = 2 * Character.BYTES;

    static RunEncodedPart encodeRows(IdSet rows) {
        IdSet.Builder blocks = new IdSet.Builder();
        ByteBuffer runs = ByteBuffer.allocate(rows.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
        for (IdSet.Cursor tile = rows.openCursor(); tile.next(); ) {
            int payloadBytes =
                    tile.isFull() ? 0 : Math.min(tile.getCardinality(), IdSet.MAX_ARRAY_CARDINALITY) * Character.BYTES;
            int[] bounds = RunFinder.findTileRuns(tile, payloadBytes / RUN_BYTES - 1);
            if (bounds == null) {
                blocks.addChunk(tile);
                continue;
            }
            runs.putChar((char) tile.getChunkIndex()).putChar((char) (bounds.length / 2));
            for (int row : bounds) {
                runs.putChar((char) row);
            }
        }
        return new RunEncodedPart(blocks.build().toBytes(), Arrays.copyOf(runs.array(), runs.position()));
    }

    IdSet decodeRows() {
        IdSet blockRows = IdSet.fromBytes(blocks);
        if (runs.length == 0) {
            return blockRows;
        }
        IdSet.Builder runRows = new IdSet.Builder();
        for (ByteBuffer input = ByteBuffer.wrap(runs).order(ByteOrder.LITTLE_ENDIAN); input.hasRemaining(); ) {
            int tile = input.getChar();
            runRows.addChunk(tile, decodeRuns(input, input.getChar()));
        }
        return IdSets.unite(blockRows, runRows.build());
    }

    /** Reads {@code runCount} pairs of a first and a last u16 value, and returns the words of their chunk. */
    static long[] decodeRuns(ByteBuffer input, int runCount) {
        BitSet values = new BitSet(IdSet.CHUNK_SIZE);
        for (int run = 0; run < runCount; run++) {
            values.set(input.getChar(), input.getChar() + 1);
        }
        return Arrays.copyOf(values.toLongArray(), IdSet.WORD_COUNT);
    }
}
