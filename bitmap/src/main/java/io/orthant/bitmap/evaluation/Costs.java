package io.orthant.bitmap.evaluation;

/**
 * Estimated nanoseconds of each unit of work, which end slices and choose strategies. They are not clock readings, so that
 * the simulator stays deterministic.
 */
final class Costs {
    static final long SLICE = 1_000_000;

    /** Finding a tag in the directory, or starting a step. */
    static final long OPEN = 150;

    /** Finding the first name of a pattern or a tag range. */
    static final long NAME_SEARCH = 2_000;

    /** Reading and decoding a cold tag's record. */
    static final long COLD_LOAD = 50_000;

    /** Streaming one tile of a bitset from memory. */
    static final long BITSET_TILE = 400;

    /** Writing and reading one tile of scratch memory. */
    static final long SCRATCH_TILE = 120;

    /** Copying and encoding one tile of a result. */
    static final long RESULT_TILE = 3_000;

    /** Hashing the IDs of one tile. */
    static final long SAMPLE_TILE = 24_000;

    /** Finding one member of a tile, and hashing its ID. */
    static final long SAMPLE_ROW = 8;

    /** Setting or testing the bit of one listed row. */
    static final long VALUE = 1;

    /** Looking up one row in a tag, or incrementing its counter. */
    static final long PROBE = 3;

    static final long RUN = 8;

    private Costs() {}
}
