package io.orthant.bitmap.evaluation;

/** A step whose unit of work is one tile. */
interface TileStep extends Step {
    void processTile(Window window, int tile);

    @Override
    default Operation start(Window window) {
        int[] nextTile = {window.fromTile};
        return () -> {
            processTile(window, nextTile[0]++);
            return nextTile[0] < window.toTile;
        };
    }
}
