package io.orthant.bitmap.evaluation;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.Expression;
import io.orthant.bitmap.kernel.Bitsets;
import io.orthant.bitmap.kernel.Memory;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjIntConsumer;

/** A compiled expression. It is immutable and independent of any range, so threads and ranges share it. */
public final class Plan implements Selector {
    /** Computes the registers that {@link #root} reads. Empty for most queries. */
    final List<Step> preparation;

    final Intersection root;
    final int registerCount;
    private final boolean readsKnownUsers;

    private Plan(Expression expression) {
        PlanCompiler compiler = new PlanCompiler();
        root = compiler.compileIntersection(expression, Window.MASK_REGISTER + 1);
        preparation = List.copyOf(compiler.steps);
        registerCount = compiler.registerCount;
        readsKnownUsers = compiler.readsKnownUsers;
    }

    public static Plan compile(Expression expression) {
        return new Plan(expression);
    }

    /** Returns whether the result depends on the set of known users, as that of {@code NOT a} does. */
    public boolean readsKnownUsers() {
        return readsKnownUsers;
    }

    @Override
    public void selectRows(RangeVersion version, ObjIntConsumer<long[]> consumer) {
        new SlicedEvaluation<>(workspace -> startPass(workspace, version, IdInterval.ALL, consumer), () -> true)
                .finish();
    }

    /** Appends the steps that write the result to {@code register}. */
    void appendSteps(List<Step> steps, int register) {
        steps.addAll(preparation);
        steps.add(root.createStep(register, true));
    }

    /** Returns a pass that gives {@code consumer} the words of the result, tile by tile. It may omit empty tiles. */
    Pass startPass(Workspace workspace, RangeVersion version, IdInterval interval, ObjIntConsumer<long[]> consumer) {
        int register = Window.MASK_REGISTER + 1;
        long[] words = new long[Bitsets.WORDS];
        List<Step> steps = new ArrayList<>();
        appendSteps(steps, register);
        steps.add((TileStep) (window, tile) -> {
            Memory.read(window.locateTile(register, tile), words);
            consumer.accept(words, tile);
            workspace.cost += Costs.RESULT_TILE;
        });
        return new Pass(new Window(workspace, version, interval, Math.max(registerCount, register + 1)), steps);
    }
}
