package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.kernel.Bitsets;

/** An instruction that a pass runs once per window. The pass releases what it has taken from the workspace. */
interface Step {
    /** Work in progress. */
    interface Operation {
        Operation FINISHED = () -> false;

        /** Does a unit of work that is short compared with a slice, and returns whether more remains. */
        boolean advance();
    }

    Operation start(Window window);

    /** Returns a step that sets every word of {@code register} to {@code word}. */
    static Step fillRegister(int register, long word) {
        return (TileStep) (window, tile) -> {
            Bitsets.fill(window.locateTile(register, tile), word);
            window.workspace.cost += Costs.SCRATCH_TILE;
        };
    }
}
