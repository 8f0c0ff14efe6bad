package io.orthant.bitmap.evaluation;

/** Computes an intersection of unions in one window, a few tiles at a time. */
sealed interface Scan permits ProbeScan, StreamScan {
    /** Reorders {@code unions}, and returns the cheaper strategy for them. */
    static Scan create(Window window, Union[] unions, int spanTiles) {
        for (int index = 0; index < unions.length; index++) {
            Union union = unions[index];
            union.seek(window);
            int position = index;
            for (;
                    position > 0 && !union.isExcluded && unions[position - 1].cardinality > union.cardinality;
                    position--) {
                unions[position] = unions[position - 1];
            }
            unions[position] = union;
        }
        long scanCost = 0;
        for (Union union : unions) {
            scanCost += union.scanCost;
        }
        return unions[0].isEnumerated && ProbeScan.estimateCost(window, unions) <= scanCost
                ? new ProbeScan(window, unions, spanTiles)
                : new StreamScan(window, unions, spanTiles);
    }

    int getNextTile();

    /**
     * Returns the cardinality in one or more tiles from {@link #getNextTile} on, and moves past them.
     *
     * @param target 0, or the address at which to write the bitsets of these tiles
     */
    int advance(long target);
}
