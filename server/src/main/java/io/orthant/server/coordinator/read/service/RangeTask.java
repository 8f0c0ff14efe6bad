package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.evaluation.Evaluator;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.replica.range.LocalReplica;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.ViewLease;
import io.orthant.server.runtime.SlicedThread;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one version of one range for one or more frames. Frames that arrive while the task waits for a worker or for updates join
 * it, so that under load the counts of many frames share one pass over the range.
 */
final class RangeTask extends EvaluationTask {
    /** Further counts form a second task. Updates wait for a pass, and it shares little more memory traffic beyond this length. */
    private static final long MAX_ESTIMATED_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

    /** A task that has run this long is charged twice, since updates copy the version that it holds. */
    private static final long LONG_TASK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** A wide task lets updates pass this long after its start, so that it delays the narrow counts behind them by no more. */
    private static final long MAX_WIDE_LOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final CountServices services;
    private final WorkerLoad load;
    private final FrameWork firstWork;
    private final LocalReplica replica;
    private final long rangeId;
    private final IdInterval interval;
    private final List<FrameWork.Slot> slots = new ArrayList<>(2);
    private final Map<FrameWork.Slot, Evaluation> evaluations = new HashMap<>();
    private @Nullable CompletableFuture<@Nullable ViewLease> requestedLease;
    private @Nullable ViewLease lease;
    private long leaseStartNanos;
    private long sliceStartNanos;
    private long earlierSliceNanos;
    private int jobCount;
    private ViewSource source;

    /** The freshness that the frames require; its data is not retained. Null once the task has its lease. */
    private @Nullable ReadView view;

    RangeTask(
            CountServices services,
            LocalReplica replica,
            FrameWork.Slot slot,
            ReadView view,
            ViewSource source,
            IdInterval interval) {
        super(services.metrics(), slot.work().getAccount().createReservation());
        this.source = source;
        this.services = services;
        load = services.load();
        this.replica = replica;
        firstWork = slot.work();
        this.view = view;
        rangeId = view.descriptor().getRangeId();
        this.interval = interval;
        slots.add(slot);
        jobCount = slot.work().getJobCount();
    }

    void submit() {
        firstWork.getAccount().submitTask(this);
    }

    /** Adds a frame to a task of {@link ViewSource#ofNewest}. The earlier frames move to its version, which is at least as fresh as theirs. */
    synchronized boolean tryJoin(FrameWork.Slot slot, ReadView newView, IdInterval newInterval) {
        if (view == null
                || jobCount + slot.work().getJobCount() > getMaxJobCount()
                || !newInterval.equals(interval)
                || newView.appliedIndex() < view.appliedIndex()
                || newView.descriptor().getGeneration() != view.descriptor().getGeneration()) {
            return false;
        }
        view = newView;
        source = ViewSource.ofNewest(replica, newView);
        slots.add(slot);
        jobCount += slot.work().getJobCount();
        return true;
    }

    @Override
    public boolean runSlice() {
        sliceStartNanos = load.getNanoTime();
        boolean hasEnded = super.runSlice();
        long sliceNanos = load.getNanoTime() - sliceStartNanos;
        earlierSliceNanos += sliceNanos;

        replica.recordEvaluation(sliceNanos);
        if (firstWork.getCostClass() == CostClass.NARROW) {
            services.pacer().chargeSlice(sliceNanos, sliceStartNanos + sliceNanos);
        }
        if (earlierSliceNanos > LONG_TASK_NANOS) {
            SlicedThread.chargeTime(sliceNanos);
        }
        if (!hasEnded && lease != null && mustReleaseLock(sliceStartNanos + sliceNanos)) {
            // The next slice may be far off, and other counts would wait behind the updates that wait for this one.
            lease.releaseLock();
        }
        return hasEnded;
    }

    @Override
    synchronized boolean prepareStart() {
        while (true) {
            if (requestedLease == null) {
                requestedLease = requestLease();
            }
            if (!requestedLease.isDone()) {
                return false;
            }
            lease = requestedLease.join();
            requestedLease = null;
            if (lease == null || slots.size() == 1 || isFresh(lease.getView())) {
                view = null;
                return true;
            }
            // A frame that needs a later version has joined since the grant.
            lease.close();
        }
    }

    @Override
    public @Nullable CompletableFuture<?> findAwaitedFuture() {
        return requestedLease;
    }

    @Override
    void startTask() {
        if (lease != null) {
            leaseStartNanos = load.getNanoTime();
            addCleanup(lease::close);
        }
    }

    @Override
    void addFirstSteps() {
        evaluations.clear();
        if (lease == null) {
            return;
        }
        ReadView leasedView = lease.getView();
        Map<FrameWork.Slot, CompiledJobs> liveJobs = new LinkedHashMap<>();
        List<CompiledJobs.Count> counts = new ArrayList<>();
        for (FrameWork.Slot slot : slots) {
            if (!slot.work().isAbandoned()) {
                getMemory().reserveBytes(slot.work().reservePlans());
                CompiledJobs jobs = slot.work().retainJobs();
                addCleanup(slot.work()::releaseJobs);
                liveJobs.put(slot, jobs);
                counts.addAll(jobs.getCounts());
            }
        }
        boolean storesCounts = !counts.isEmpty()
                && firstWork.readsPublishedVersions()
                && interval.equals(leasedView.descriptor().interval());
        new CountPass(
                        this,
                        services,
                        counts,
                        leasedView,
                        interval,
                        storesCounts ? services.repeats().openRange(leasedView) : null)
                .start(results -> startEvaluations(liveJobs, leasedView, results));
    }

    private void startEvaluations(Map<FrameWork.Slot, CompiledJobs> liveJobs, ReadView leasedView, long[] counts) {
        load.simulatePass(counts.length);
        long elapsedNanos = earlierSliceNanos + load.getNanoTime() - sliceStartNanos;
        load.recordPass(rangeId, elapsedNanos, counts.length);
        long costPerPlanNanos = elapsedNanos / load.getWorkerCount() / Math.max(1, counts.length);
        int countOffset = 0;
        for (Map.Entry<FrameWork.Slot, CompiledJobs> entry : liveJobs.entrySet()) {
            CompiledJobs jobs = entry.getValue();
            evaluations.put(
                    entry.getKey(),
                    jobs.startEvaluation(this, leasedView, interval, counts, countOffset, costPerPlanNanos));
            countOffset += jobs.getCounts().size();
        }
    }

    @Override
    boolean isAbandoned() {
        for (FrameWork.Slot slot : slots) {
            if (!slot.work().isAbandoned()) {
                return false;
            }
        }
        return true;
    }

    @Override
    void finishTask(boolean isComplete) {
        synchronized (this) {
            // A task that has failed before its start must not take further frames.
            view = null;
        }
        for (FrameWork.Slot slot : slots) {
            slot.work().recordFailure(findFailure());
            slot.complete(isComplete ? evaluations.get(slot) : null);
        }
        slots.clear();
    }

    synchronized boolean isTaken() {
        return view == null;
    }

    /** A bulk task is throttled, so even its first slice may come long after the grant. */
    private CompletableFuture<@Nullable ViewLease> requestLease() {
        return firstWork.getCostClass() == CostClass.BULK ? source.leaseViewWithoutLock() : source.leaseView();
    }

    private boolean mustReleaseLock(long now) {
        return findAwaitedMemory() != null
                || (firstWork.getCostClass() == CostClass.WIDE && now - leaseStartNanos >= MAX_WIDE_LOCK_NANOS);
    }

    /** With fewer ranges than workers, the passes are shorter, so that several over one range run side by side. */
    private long getMaxJobCount() {
        int workerCount = load.getWorkerCount();
        long maxNanos = MAX_ESTIMATED_NANOS * Math.min(firstWork.getRangeCount(), workerCount) / workerCount;
        return Math.min(Evaluator.MAX_SHARED_PLANS, maxNanos / load.getNanosPerPlan(rangeId));
    }

    private boolean isFresh(ReadView leasedView) {
        return leasedView.appliedIndex() >= Objects.requireNonNull(view).appliedIndex()
                && leasedView.leaderTerm() == view.leaderTerm();
    }
}
