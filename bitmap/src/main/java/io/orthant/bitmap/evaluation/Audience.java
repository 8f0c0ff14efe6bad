package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.storage.RangeVersion;
import java.util.List;

/** The immutable result of a plan in one version, kept for a breakdown. Any thread may use it. */
public final class Audience {
    /** A non-empty chunk, as a bitset or else as a list of values. */
    record Chunk(long[] words, char[] values) {
        boolean isBitset() {
            return words.length > 0;
        }
    }

    final RangeVersion version;
    final long[] chunkIndexes;
    final List<Chunk> chunks;
    private final long cardinality;

    Audience(RangeVersion version, long[] chunkIndexes, List<Chunk> chunks, long cardinality) {
        this.version = version;
        this.chunkIndexes = chunkIndexes;
        this.chunks = chunks;
        this.cardinality = cardinality;
    }

    public long getCardinality() {
        return cardinality;
    }
}
