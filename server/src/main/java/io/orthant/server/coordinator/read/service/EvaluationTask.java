package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.evaluation.SlicedEvaluation;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.server.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A sequence of steps on one range. It runs one slice at a time, and ends early once its request is abandoned. */
abstract class EvaluationTask implements Scheduler.Task {
    /** Each call runs one slice, and returns whether the step has finished. */
    private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>(2);

    private final ArrayDeque<Runnable> cleanupActions = new ArrayDeque<>(2);
    private final MeterRegistry metrics;
    private boolean isStarted;

    EvaluationTask(MeterRegistry metrics) {
        this.metrics = metrics;
    }

    /** Adds the first steps. It is called once, on a worker, also if the task is abandoned. */
    abstract void startTask();

    /** Returns whether the request is cancelled or past its deadline. */
    abstract boolean isAbandoned();

    /** It is called once, after the cleanup. Unless {@code isComplete}, the results are partial and must be discarded. */
    abstract void finishTask(boolean isComplete);

    /** Appends an evaluation. {@code resultConsumer} runs in its last slice, and may add steps. */
    final <T> void addStep(SlicedEvaluation<T> evaluation, Consumer<T> resultConsumer) {
        Runnable closeAction = evaluation::close;
        addCleanup(closeAction);
        steps.add(() -> {
            if (!evaluation.runSlice()) {
                return false;
            }
            // The action would keep the result reachable.
            cleanupActions.remove(closeAction);
            resultConsumer.accept(evaluation.getResult());
            return true;
        });
    }

    /** Appends an action that takes at most one slice. */
    final void addStep(Runnable action) {
        steps.add(() -> {
            action.run();
            return true;
        });
    }

    /** Runs {@code action} when the task ends, before those that were added earlier. */
    final void addCleanup(Runnable action) {
        cleanupActions.push(action);
    }

    @Override
    public boolean runSlice() {
        boolean isComplete = false;
        try {
            if (!isStarted) {
                isStarted = true;
                startTask();
            }
            if (isAbandoned()) {
                metrics.counter("orthant.read.abandoned.evaluations").increment();
            } else {
                if (!steps.isEmpty() && steps.element().getAsBoolean()) {
                    steps.remove();
                }
                if (!steps.isEmpty()) {
                    return false;
                }
                isComplete = true;
            }
        } catch (UnreadableTagException e) {
            // The replica is being rebuilt, and the coordinator asks another one.
        }
        cleanupActions.forEach(Runnable::run);
        finishTask(isComplete);
        return true;
    }
}
