package io.orthant.server.coordinator.read.service;

import io.micrometer.core.instrument.MeterRegistry;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.bitmap.evaluation.SlicedEvaluation;
import io.orthant.bitmap.expression.ExpressionParser;
import io.orthant.bitmap.memory.MemoryAccount;
import io.orthant.bitmap.memory.MemoryUnavailableException;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.TaskMemory;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A sequence of steps on one range. It runs one slice at a time, and ends early once its request is abandoned or a step throws. If its memory cannot grow, it discards its steps and starts them again with a larger grant. */
abstract class EvaluationTask implements Scheduler.Task {
    /** Each call runs one slice, and returns whether the step has finished. */
    private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>(2);

    private final ArrayDeque<Runnable> cleanupActions = new ArrayDeque<>(2);
    private final MeterRegistry metrics;
    private final TaskMemory.Reservation memory;
    private boolean isStarted;
    private boolean hasFirstSteps;
    private @Nullable ReadFailure failure;

    /** The cleanup actions of {@link #startTask}, which outlast a restart. */
    private int keptCleanupCount;

    EvaluationTask(MeterRegistry metrics, TaskMemory.Reservation memory) {
        this.metrics = metrics;
        this.memory = memory;
    }

    /** Returns whether {@link #startTask} can run. If not, {@link #findAwaitedFuture} must tell when to ask again. */
    boolean prepareStart() {
        return true;
    }

    /** Takes what all attempts share, and adds no step. It is called once, on a worker, also if the task is abandoned. */
    abstract void startTask();

    /** Begins an attempt, which must discard the results of earlier ones. */
    abstract void addFirstSteps();

    final MemoryAccount getMemory() {
        return memory;
    }

    /** Compiles a validated expression, whose plan stays charged until the attempt ends. */
    final Plan compilePlan(String expression) {
        memory.reserveBytes(CompiledJob.estimateBytes(expression));
        return Plan.compile(ExpressionParser.parseReceived(expression));
    }

    /** Returns whether the request is cancelled or past its deadline. */
    abstract boolean isAbandoned();

    /** It is called once, after the cleanup. Unless {@code isComplete}, the results are partial and must be discarded. */
    abstract void finishTask(boolean isComplete);

    /** Returns null unless an exception has ended the task. */
    final @Nullable ReadFailure findFailure() {
        return failure;
    }

    /** Appends an evaluation. {@code resultConsumer} runs in its last slice, and may add steps. */
    final <T> void addStep(SlicedEvaluation<T> evaluation, Consumer<T> resultConsumer) {
        evaluation.chargeTo(memory);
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

    /** Runs {@code action} when the attempt ends (the task, if {@link #startTask} adds it), before those that were added earlier. */
    final void addCleanup(Runnable action) {
        cleanupActions.push(action);
    }

    @Override
    public boolean runSlice() {
        boolean isComplete = false;
        try {
            if (!isStarted) {
                if (!prepareStart()) {
                    return false;
                }
                isStarted = true;
                startTask();
                keptCleanupCount = cleanupActions.size();
            }
            if (isAbandoned()) {
                metrics.counter("orthant.read.abandoned.evaluations").increment();
            } else {
                if (!hasFirstSteps) {
                    hasFirstSteps = true;
                    addFirstSteps();
                }
                if (!steps.isEmpty() && steps.element().getAsBoolean()) {
                    steps.remove();
                }
                if (!steps.isEmpty()) {
                    return false;
                }
                isComplete = true;
            }
        } catch (MemoryUnavailableException e) {
            endAttempt(keptCleanupCount);
            return false;
        } catch (UnreadableTagException e) {
            // The replica is being rebuilt, and the coordinator asks another one.
        } catch (RuntimeException e) {
            failure = ReadFailures.recordFailure(e, metrics);
        }
        endAttempt(0);
        finishTask(isComplete);
        return true;
    }

    @Override
    public final TaskMemory.@Nullable Reservation findAwaitedMemory() {
        return memory.needsGrant() ? memory : null;
    }

    private void endAttempt(int remainingCleanupCount) {
        while (cleanupActions.size() > remainingCleanupCount) {
            cleanupActions.pop().run();
        }
        steps.clear();
        hasFirstSteps = false;
        memory.releaseAll();
    }
}
