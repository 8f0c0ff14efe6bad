package io.orthant.server.coordinator.read.service;

import io.orthant.server.coordinator.read.protocol.Evaluation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.Request;
import io.orthant.server.coordinator.read.rpc.RpcServer;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.TaskMemory;
import io.orthant.server.trace.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The evaluations of one frame, which workers complete in parallel. Any thread may call it. */
final class FrameWork {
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
    private final RpcServer.ActiveCall call;
    private final Account account;
    private final EventLoop loop;
    private final PlanCache planCache;
    private final Consumer<List<Evaluation>> callback;
    private final @Nullable Evaluation[] evaluations;
    private final AtomicInteger pendingCount;
    private final long compiledBytes;
    private @Nullable CompiledJobs compiledJobs;
    private int retainCount;
    private boolean wasCompiled;

    FrameWork(
            Request.Frame frame,
            RpcServer.ActiveCall call,
            Account account,
            int rangeCount,
            EventLoop loop,
            PlanCache planCache,
            Consumer<List<Evaluation>> callback) {
        this.call = call;
        this.account = account;
        this.loop = loop;
        this.planCache = planCache;
        this.callback = callback;
        jobs = frame.jobs();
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

    Account getAccount() {
        return account;
    }

    void endStage(Stage stage) {
        call.getTrace().endStage(stage, loop.getNanoTime());
    }

    int getJobCount() {
        return jobs.size();
    }

    long getCompiledBytes() {
        return compiledBytes;
    }

    /** The first worker compiles for all, which keeps parsing off the event loop. The caller must call {@link #releaseJobs}. */
    synchronized CompiledJobs retainJobs() {
        if (!wasCompiled) {
            wasCompiled = true;
            endStage(Stage.WORKER_QUEUE);
        }
        if (compiledJobs == null) {
            compiledJobs = new CompiledJobs(jobs, planCache);
        }
        retainCount++;
        return compiledJobs;
    }

    /** Large plans are compiled again, so that they take no memory while no task has reserved it. */
    synchronized void releaseJobs() {
        if (--retainCount == 0 && compiledBytes > TaskMemory.EXEMPT_BYTES) {
            compiledJobs = null;
        }
    }

    private void finish() {
        List<Evaluation> completed = new ArrayList<>(evaluations.length);
        for (Evaluation evaluation : evaluations) {
            if (evaluation != null) {
                completed.add(evaluation);
            }
        }
        callback.accept(completed);
    }
}
