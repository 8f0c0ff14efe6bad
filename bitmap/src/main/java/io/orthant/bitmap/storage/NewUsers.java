package io.orthant.bitmap.storage;

import io.orthant.bitmap.ids.IdSet;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Collects the rows that a batch adds to any tag, so that the known users change once per batch instead of per tag. */
final class NewUsers {
    /** Up to this many rows of a tile are looked up at once, which spares a batch of known users any bitset. */
    private static final int MAX_LOOKUP_COUNT = 64;

    private final RangeContent content;

    /** By tile, the rows that may be new. Empty until there is one. */
    private long[] @Nullable [] candidates = new long[0][];

    NewUsers(RangeContent content) {
        this.content = content;
    }

    void collectRows(IdSet.Cursor rows) {
        long knownUsers = content.directory.getHandle(TagKey.KNOWN_USERS);
        while (rows.next()) {
            int tile = (int) rows.getChunkIndex();
            long[] words = tile < candidates.length ? candidates[tile] : null;
            if (words == null && !areKnown(knownUsers, rows)) {
                if (tile >= candidates.length) {
                    candidates = Arrays.copyOf(candidates, 2 * tile + 1);
                }
                words = new long[IdSet.WORD_COUNT];
                candidates[tile] = words;
            }
            if (words != null) {
                rows.setBits(words);
            }
        }
    }

    /** Returns and forgets the collected rows, without most of those that are known. */
    IdSet takeRows() {
        if (candidates.length == 0) {
            return IdSet.EMPTY;
        }
        long knownUsers = content.directory.getHandle(TagKey.KNOWN_USERS);
        IdSet.Builder rows = new IdSet.Builder();
        for (int tile = 0; tile < candidates.length; tile++) {
            long[] words = candidates[tile];
            if (words != null) {
                int base = tile << Blocks.TILE_BITS;
                BitSet.valueOf(words).stream()
                        .filter(value -> !Blocks.containsRow(knownUsers, base + value))
                        .forEach(value -> rows.add((long) base + value));
            }
        }
        candidates = new long[0][];
        return rows.build();
    }

    /** May return false for known rows. */
    private static boolean areKnown(long knownUsers, IdSet.Cursor rows) {
        int base = (int) rows.getBaseId();
        if (rows.getCardinality() > MAX_LOOKUP_COUNT) {
            int run = Blocks.getEncoding(knownUsers) == Blocks.RUNS ? Blocks.findRow(knownUsers, base) : -1;
            return run >= 0 && Blocks.getInt(knownUsers, 2 * run + 1) >= base + (Blocks.TILE_ROWS - 1);
        }
        for (int index = 0; index < rows.getCardinality(); index++) {
            if (!Blocks.containsRow(knownUsers, base + rows.getValue(index))) {
                return false;
            }
        }
        return true;
    }
}
