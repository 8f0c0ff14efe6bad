package io.orthant.bitmap.evaluation;

/** Computes an intersection of unions in one window, a few tiles at a time. */
sealed interface Scan permits ProbeScan, StreamScan {
    /** Moves {@code unions} to the window, orders them by cardinality, and requests the memory that {@link #create} reads. */
    static void prepareUnions(Window window, Union[] unions) {
        for (int index = 0; index < unions.length; index++) {
            Union union = unions[index];
            union.seek(window);
            ListMerger.requestOperands(union.operands, window);
            int position = index;
            for (;
                    position > 0 && !union.isExcluded && unions[position - 1].cardinality > union.cardinality;
                    position--) {
                unions[position] = unions[position - 1];
            }
            unions[position] = union;
        }
    }

    /** Returns the cheaper strategy for prepared unions. */
    static Scan create(Window window, Union[] unions, int spanTiles) {
        window.workspace.prefetcher.loadExtents();
        long scanCost = 0;
        for (Union union : unions) {
            scanCost += union.scanCost;
        }
        return unions[0].isEnumerated && ProbeScan.estimateCost(window, unions) <= scanCost
                ? new ProbeScan(window, unions, spanTiles)
                : new StreamScan(window, unions, spanTiles);
    }

    int getNextTile();

    /** Adds to the prefetcher what the next {@link #advance} would otherwise wait for. */
    default void requestOperands() {}

    /**
     * Returns the cardinality in one or more tiles from {@link #getNextTile} on, and moves past them.
     *
     * @param target 0, or the address at which to write the bitsets of these tiles
     */
    int advance(long target);
}
