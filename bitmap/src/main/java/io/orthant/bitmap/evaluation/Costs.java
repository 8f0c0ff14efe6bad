package io.orthant.bitmap.evaluation;

/**
 * Estimated nanoseconds of each unit of work, which end slices and choose strategies. They are not clock readings, so that
 * the simulator stays deterministic.
 */
final class Costs {
    static final long SLICE = 1_000_000;

    /** The work between two chances to pause. */
    static final long UNIT = SLICE / 10;

    /** Finding a tag in the directory, or building a node. */
    static final long OPEN = 100;

    /** Starting an intersection on a span. */
    static final long TURN = 100;

    /** Finding the tags of a pattern or a tag range. */
    static final long NAME_SEARCH = 200;

    /** Per name that it tests, unless the result is cached. */
    static final long TESTED_NAME = 100;

    /** Per tag that it selects in the node, also if the result is cached. */
    static final long SELECTED_NAME = 50;

    /** Reading and decoding a cold tag's record. */
    static final long COLD_LOAD = 50_000;

    /** Streaming one tile of a bitset from memory. */
    static final long BITSET_TILE = 400;

    /** Writing and reading one tile of scratch memory. */
    static final long SCRATCH_TILE = 120;

    /** Reading one tile that another plan of the pass has computed. */
    static final long SHARED_TILE = 200;

    /** Finding the values of a list in one tile. */
    static final long LIST_TILE = 2;

    /** Copying and encoding one tile of a result. */
    static final long RESULT_TILE = 3_000;

    /** Hashing the IDs of one tile. */
    static final long SAMPLE_TILE = 24_000;

    /** Looking up the ID of one row, and hashing it. */
    static final long SAMPLE_ROW = 3;

    /** Comparing the values of one tile of a tag, apart from reading them. */
    static final long VALUE_TILE = 1_000;

    static final long VALUE_BYTES_PER_NANO = 20;

    /** Finding the value of one row in a tag. */
    static final long VALUE_PROBE = 30;

    /** Adding one tile of a bitset to the sums of its rows, or clearing and comparing those. */
    static final long SUM_TILE = 6_000;

    /** Setting or testing the bit of one listed row. */
    static final long VALUE = 1;

    /** Finding the row of one bit. */
    static final long SET_BIT = 3;

    /** Testing one row in a bitset, which usually misses the CPU caches. */
    static final long BITSET_PROBE = 12;

    /** Searching one row in a list or in runs. */
    static final long SEARCH = 10;

    /** Likewise if that misses the CPU caches, as in a probe. */
    static final long LIST_PROBE = 20;

    /** One step of a binary search in the CPU cache. */
    static final long SEARCH_STEP = 2;

    static final long RUN = 8;

    private Costs() {}
}
