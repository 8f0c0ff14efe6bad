package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.storage.RangeVersion;

/** The immutable result of a plan, kept for a breakdown. Any thread may use it while the version is retained. */
public final class Audience {
    final RangeVersion version;

    /** One bit for each row of the version's tiles. */
    final long[] words;

    /** The tiles outside {@code [fromTile, toTile)} are empty. */
    int fromTile;

    int toTile;

    private long cardinality;

    Audience(RangeVersion version) {
        this.version = version;
        words = new long[version.getTileCount() * Bitsets.WORDS];
    }

    public long getCardinality() {
        return cardinality;
    }

    /** Only for the evaluation that creates this audience, in ascending order of tiles. */
    void addTile(long[] tileWords, int tile) {
        int count = 0;
        for (long word : tileWords) {
            count += Long.bitCount(word);
        }
        if (count > 0) {
            System.arraycopy(tileWords, 0, words, tile * Bitsets.WORDS, Bitsets.WORDS);
            fromTile = cardinality == 0 ? tile : fromTile;
            toTile = tile + 1;
            cardinality += count;
        }
    }
}
