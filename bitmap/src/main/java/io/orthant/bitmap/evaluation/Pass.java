package io.orthant.bitmap.evaluation;

import java.util.List;

/** Runs a list of steps on each window of a range. */
final class Pass implements Step.Operation {
    private final Window window;
    private final List<Step> steps;
    private Step.Operation sequence = FINISHED;

    Pass(Window window, List<Step> steps) {
        this.window = window;
        this.steps = steps;
    }

    @Override
    public boolean advance() {
        if (sequence.advance()) {
            return true;
        }
        if (!window.advance()) {
            return false;
        }
        sequence = new Sequence(window, steps.iterator());
        return true;
    }
}
