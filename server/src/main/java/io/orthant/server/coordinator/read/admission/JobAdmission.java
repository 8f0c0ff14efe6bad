package io.orthant.server.coordinator.read.admission;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.protocol.Computation;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.service.ResultMemory;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Starts a count or an overlap once this node has memory for the values of all its ranges. Only the event loop may call it. */
public final class JobAdmission {
    /** It has no values, and shares its frames with counts. */
    private static final Job AVAILABILITY_PROBE = new Job(new Computation.Count(List.of()));

    /** So few values take less than the rest of an evaluation. Plain counts thus skip the lookup of their routes. */
    private static final int MAX_EXEMPT_VALUE_COUNT = 8;

    private final EventLoop loop;
    private final ResultMemory bulkMemory;

    /** Cheap jobs do not wait behind the others. */
    private final ResultMemory cheapMemory;

    public JobAdmission(Environment environment) {
        loop = environment.loop();
        bulkMemory = new ResultMemory(environment);
        cheapMemory = new ResultMemory(environment);
    }

    public CompletableFuture<CheckedJob.Answer> runJob(CheckedJob job, ReadContext context) {
        if (job.job().getValueCount() <= MAX_EXEMPT_VALUE_COUNT) {
            return job.run(context);
        }
        IdInterval interval = context.options().interval();
        ResultMemory memory = job.isCheap() ? cheapMemory : bulkMemory;
        ResultMemory.Lease lease = memory.createLease(
                context.options().clientId(),
                List.of(job.job()),
                context.services().view().getRoutes(interval).size());
        // A query of an unavailable range must fail before it queues ahead of the queries of other ranges (P4).
        CompletableFuture<CheckedJob.Answer> answer = lease.tryAcquire()
                ? job.run(context)
                : context.runJob(AVAILABILITY_PROBE, interval, Query.Mode.SHARED)
                        .thenCompose(_ -> runAfterGrant(job, context, lease));
        return answer.whenComplete((_, _) -> loop.execute(lease::release));
    }

    private static CompletableFuture<CheckedJob.Answer> runAfterGrant(
            CheckedJob job, ReadContext context, ResultMemory.Lease lease) {
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        lease.awaitGrant(() -> grant.complete(true));
        return grant.thenCompose(
                _ -> context.hasEnded() ? CompletableFuture.failedFuture(context.createTimeout()) : job.run(context));
    }
}
