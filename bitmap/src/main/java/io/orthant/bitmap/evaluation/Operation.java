package io.orthant.bitmap.evaluation;

/** Work in progress. */
interface Operation {
    Operation FINISHED = () -> false;

    /** Does a unit of work that is short compared with a slice, and returns whether more remains. */
    boolean advance();
}
