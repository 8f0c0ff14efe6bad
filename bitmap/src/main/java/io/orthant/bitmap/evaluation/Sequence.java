package io.orthant.bitmap.evaluation;

import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Runs steps one after another on the same window. */
final class Sequence implements Step.Operation {
    private final Window window;
    private final Iterator<Step> steps;
    private final Workspace.Mark mark;
    private Step.@Nullable Operation operation;

    Sequence(Window window, Iterator<Step> steps) {
        this.window = window;
        this.steps = steps;
        mark = window.workspace.createMark();
    }

    @Override
    public boolean advance() {
        if (operation == null) {
            if (!steps.hasNext()) {
                return false;
            }
            operation = steps.next().start(window);
            window.workspace.cost += Costs.OPEN;
        }
        if (!operation.advance()) {
            operation = null;
            window.workspace.releaseTo(mark);
        }
        return true;
    }
}
