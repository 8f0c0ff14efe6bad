package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.bitmap.evaluation.Plan;
import io.orthant.server.replica.LocalReplica;
import io.orthant.server.replica.ReadView;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one version of one range for one or more frames. Frames that arrive while the task waits for a worker join
 * it, so that under load the counts of many frames share one pass over the range.
 */
final class RangeTask implements Runnable {
    /** The jobs of a task all end with it. In an overload, longer tasks would let all of them time out. */
    private static final long MAX_ESTIMATED_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

    private final WorkerLoad load;
    private final LocalReplica replica;
    private final IdInterval interval;
    private final List<FrameWork.Slot> slots = new ArrayList<>(2);
    private int jobCount;

    /** Null once a worker has taken the task. */
    private @Nullable ReadView view;

    RangeTask(WorkerLoad load, LocalReplica replica, FrameWork.Slot slot, ReadView view, IdInterval interval) {
        this.load = load;
        this.replica = replica;
        this.view = view;
        this.interval = interval;
        slots.add(slot);
        jobCount = slot.work().getJobCount();
    }

    /** Adds a frame. The earlier frames move to its version, which is at least as fresh as theirs. */
    synchronized boolean tryJoin(FrameWork.Slot slot, ReadView newView, IdInterval newInterval) {
        if (view == null
                || jobCount + slot.work().getJobCount() > getMaxJobCount()
                || !newInterval.equals(interval)
                || newView.appliedIndex() < view.appliedIndex()
                || newView.descriptor().getGeneration() != view.descriptor().getGeneration()) {
            return false;
        }
        view = newView;
        slots.add(slot);
        jobCount += slot.work().getJobCount();
        return true;
    }

    @Override
    public void run() {
        ReadView taken = takeView();
        long startNanos = load.getNanoTime();
        List<FrameWork.Slot> liveSlots = new ArrayList<>(slots.size());
        List<Plan> plans = new ArrayList<>(jobCount);
        for (FrameWork.Slot slot : slots) {
            if (slot.work().isAbandoned()) {
                slot.complete(null);
            } else {
                liveSlots.add(slot);
                plans.addAll(slot.work().compileJobs().getCountPlans());
            }
        }
        slots.clear();
        long[] counts =
                plans.isEmpty() ? new long[0] : Evaluator.getForCurrentThread().countAll(plans, taken.data(), interval);
        long costPerPlanNanos = (load.getNanoTime() - startNanos) / load.getWorkerCount() / Math.max(1, plans.size());
        int countOffset = 0;
        for (FrameWork.Slot slot : liveSlots) {
            CompiledJobs jobs = slot.work().compileJobs();
            slot.complete(jobs.createEvaluation(taken, interval, counts, countOffset, costPerPlanNanos));
            countOffset += jobs.getCountPlans().size();
        }
        long elapsedNanos = load.getNanoTime() - startNanos;
        replica.recordEvaluation(elapsedNanos);
        load.recordTask(elapsedNanos, plans.size());
    }

    synchronized int getJobCount() {
        return jobCount;
    }

    synchronized boolean isTaken() {
        return view == null;
    }

    private long getMaxJobCount() {
        return Math.min(Evaluator.MAX_SHARED_PLANS, MAX_ESTIMATED_NANOS / load.getNanosPerPlan());
    }

    private synchronized ReadView takeView() {
        ReadView taken = Objects.requireNonNull(view);
        view = null;
        return taken;
    }
}
