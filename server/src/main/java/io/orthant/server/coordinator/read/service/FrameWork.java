package io.orthant.server.coordinator.read.service;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.protocol.CostClass;
import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.TaskMemory;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The evaluations of one frame, which workers complete in parallel. Any thread may call it. */
final class FrameWork {
    interface Callback {
        /** Runs on the event loop. Unless {@code failure} is null, the other arguments are void. */
        void finishFrame(List<Evaluation> evaluations, long[] deferredJobs, @Nullable ReadFailure failure);
    }

    /** The share of one range. */
    record Slot(FrameWork work, int index) {
        /** Must be called exactly once; null means that the range was not evaluated. */
        void complete(@Nullable Evaluation evaluation) {
            work.evaluations[index] = evaluation;
            if (work.pendingCount.decrementAndGet() == 0) {
                work.endStage(Stage.EVALUATION);
                work.loop.execute(work::finish);
            }
        }
    }

    private final List<Job> jobs;
    private final IdInterval bounds;
    private final RpcServer.ActiveCall call;
    private final Account account;
    private final EventLoop loop;
    private final CountServices services;
    private final JobCosts costs;
    private final Callback callback;
    private final @Nullable Evaluation[] evaluations;
    private final AtomicInteger pendingCount;
    private final long compiledBytes;
    private @Nullable CompiledJobs compiledJobs;
    private int retainCount;
    private boolean wasCompiled;
    private volatile @Nullable ReadFailure failure;

    /** Whether the {@link PlanCache} has reserved the memory of the plans until the frame ends. */
    private boolean keepsPlans;

    FrameWork(
            Request.Frame frame,
            RpcServer.ActiveCall call,
            Account account,
            int rangeCount,
            EventLoop loop,
            CountServices services,
            Callback callback) {
        this.call = call;
        this.account = account;
        this.loop = loop;
        this.services = services;
        this.callback = callback;
        jobs = frame.jobs();
        bounds = frame.bounds();
        costs = new JobCosts(frame.costClass(), jobs.size());
        long byteCount = 0;
        for (Job job : jobs) {
            for (String expression : job.getExpressions()) {
                byteCount += CompiledJob.estimateBytes(expression);
            }
        }
        compiledBytes = byteCount;
        evaluations = new Evaluation[rangeCount];
        pendingCount = new AtomicInteger(rangeCount);
    }

    boolean isAbandoned() {
        return call.isAbandoned();
    }

    /** Makes the frame fail unless {@code newFailure} is null. It must precede the completion of the slot. */
    void recordFailure(@Nullable ReadFailure newFailure) {
        if (newFailure != null) {
            failure = newFailure;
        }
    }

    Account getAccount() {
        return account;
    }

    void endStage(Stage stage) {
        call.getTrace().endStage(stage, loop.getNanoTime());
    }

    /** Returns whether the jobs read versions as their replicas have published them, and not a part or an earlier one. */
    boolean readsPublishedVersions() {
        return jobs.getFirst().pinId() == Job.NO_PIN && jobs.getFirst().limit() == null;
    }

    CostClass getCostClass() {
        return costs.getCostClass();
    }

    int getRangeCount() {
        return evaluations.length;
    }

    int getJobCount() {
        return jobs.size();
    }

    /** Returns the memory that a task must reserve before {@link #retainJobs}. */
    synchronized long reservePlans() {
        keepsPlans = keepsPlans || services.planCache().tryReserveBytes(compiledBytes);
        return keepsPlans ? 0 : compiledBytes;
    }

    /** The first worker compiles for all, which keeps parsing off the event loop. The caller must call {@link #releaseJobs}. */
    synchronized CompiledJobs retainJobs() {
        if (!wasCompiled) {
            wasCompiled = true;
            endStage(Stage.WORKER_QUEUE);
        }
        if (compiledJobs == null) {
            compiledJobs = new CompiledJobs(jobs, bounds, costs, services.planCache(), services.repeats()::getHistory);
        }
        retainCount++;
        return compiledJobs;
    }

    /** If memory is short, large plans are compiled again, so that they take none while no task has reserved it. */
    synchronized void releaseJobs() {
        if (--retainCount == 0 && !keepsPlans && compiledBytes > TaskMemory.EXEMPT_BYTES) {
            discardJobs();
        }
    }

    private synchronized void releasePlans() {
        services.planCache().releaseBytes(keepsPlans ? compiledBytes : 0);
        discardJobs();
    }

    private void discardJobs() {
        if (compiledJobs != null) {
            compiledJobs.finishJobs();
        }
        compiledJobs = null;
    }

    private void finish() {
        releasePlans();
        List<Evaluation> completed = new ArrayList<>(evaluations.length);
        for (Evaluation evaluation : evaluations) {
            if (evaluation != null) {
                completed.add(evaluation);
            }
        }
        callback.finishFrame(completed, costs.listDeferredJobs(), failure);
    }
}
