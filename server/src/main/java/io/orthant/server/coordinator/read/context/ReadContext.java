package io.orthant.server.coordinator.read.context;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.fanout.Dispatcher;
import io.orthant.server.coordinator.read.protocol.Job;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Message;
import io.orthant.server.coordinator.read.protocol.ReadFailure;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.protocol.Tile;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.read.rpc.RpcClient;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.runtime.Account;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers;
import io.orthant.server.transport.Transport;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The deadline and cancellation of one request, and the means to run its steps. Only the event loop may call it.
 *
 * @param isAbandoned returns true once nobody waits for the request
 * @param readmitter queues the request again after the evaluators have deferred its job, and completes when it may go on
 */
public record ReadContext(
        Services services,
        ReadOptions options,
        long deadlineNanos,
        BooleanSupplier isAbandoned,
        Supplier<CompletableFuture<Boolean>> readmitter,
        RangeProbe probe) {

    public ReadContext(
            Services services,
            ReadOptions options,
            long deadlineNanos,
            BooleanSupplier isAbandoned,
            Supplier<CompletableFuture<Boolean>> readmitter) {
        this(services, options, deadlineNanos, isAbandoned, readmitter, new RangeProbe(Set.of()));
    }
    /** Creates the context of a request that no queue has admitted. */
    public ReadContext(Services services, ReadOptions options, long deadlineNanos, BooleanSupplier isAbandoned) {
        this(services, options, deadlineNanos, isAbandoned, () -> CompletableFuture.completedFuture(true));
    }

    /** What all requests of a node share. */
    public record Services(
            Environment environment,
            Transport transport,
            ClusterView view,
            RpcClient rpc,
            Dispatcher dispatcher,
            Counter tagRetryCounter,
            Counter refusalCounter) {
        public OrthantException createRefusal(String detail) {
            refusalCounter.increment();
            return new OrthantException(ErrorCode.OVERLOADED, detail);
        }

        public OrthantException createOverloadRefusal() {
            return createRefusal("this client has more queries in progress than the cluster can answer in time");
        }

        /**
         * Returns the account in which all exports of a client wait for their next step, while no timeout runs. Steps that have
         * begun have accounts of their own, so they do not queue behind these.
         */
        public Account getExportAccount(long clientId) {
            return environment.workers().getScheduler().getSharedAccount(Workers.Priority.BULK, clientId);
        }
    }

    public long getNanoTime() {
        return services.environment().loop().getNanoTime();
    }

    public boolean hasEnded() {
        return isAbandoned.getAsBoolean() || getNanoTime() - deadlineNanos >= 0;
    }

    public ReadContext withTimeout(long timeoutNanos) {
        return new ReadContext(services, options, getNanoTime() + timeoutNanos, isAbandoned, readmitter, probe);
    }

    ReadContext withProbe(RangeProbe newProbe) {
        return new ReadContext(services, options, deadlineNanos, isAbandoned, readmitter, newProbe);
    }

    /** Returns the result of {@code job}, which may be incomplete. It fails if an evaluation of the job does. */
    CompletableFuture<JobResult> tryJob(Job job, IdInterval interval, Query.Mode mode) {
        CompletableFuture<JobResult> result = new CompletableFuture<>();
        submitJob(job, interval, mode, result);
        return result;
    }

    private void submitJob(Job job, IdInterval interval, Query.Mode mode, CompletableFuture<JobResult> result) {
        services.dispatcher()
                .submitQuery(new Query(
                        job.withClientId(options.clientId()),
                        Scope.of(interval),
                        mode,
                        deadlineNanos,
                        isAbandoned,
                        options.trace(),
                        jobResult -> completeJob(job, interval, mode, jobResult, result)));
    }

    private void completeJob(
            Job job, IdInterval interval, Query.Mode mode, JobResult jobResult, CompletableFuture<JobResult> result) {
        ReadFailure failure = jobResult.failure();
        if (failure == null) {
            result.complete(jobResult);
            return;
        }
        Query.Mode exclusiveMode = mode.isBulk() ? Query.Mode.BULK : Query.Mode.WIDE;
        if (mode == exclusiveMode || job.pinId() != Job.NO_PIN) {
            releasePin(job.pinId(), jobResult.tiles());
            result.completeExceptionally(failure.toException());
        } else {
            // Another job of the same pass may have caused the failure.
            submitJob(job, interval, exclusiveMode, result);
        }
    }

    /** Returns the complete result of {@code job}, which has no plan that could be deferred, or fails. */
    public CompletableFuture<JobResult> runJob(Job job, IdInterval interval, Query.Mode mode) {
        return tryJob(job, interval, mode).thenApply(result -> {
            requireComplete(result, job.pinId());
            return result;
        });
    }

    /** Releases the pin and throws unless {@code result} is complete. {@link ConsistentRead} also checks its digest. */
    void requireComplete(JobResult result, long pinId) {
        OrthantException failure = result.status() == JobResult.Status.COMPLETE
                ? RestoreCheck.findFailure(result, options, services.view())
                : createFailure(result);
        if (failure != null) {
            releasePin(pinId, result.tiles());
            throw failure;
        }
    }

    long createPinId() {
        return services.environment().random().nextLong() | 1;
    }

    public void releasePin(long pinId, Collection<Tile> tiles) {
        if (pinId != Job.NO_PIN) {
            notifyEvaluators(tiles, new Message.ReleasePin(pinId));
        }
    }

    public void notifyEvaluators(Collection<Tile> tiles, Record message) {
        tiles.stream()
                .map(Tile::nodeId)
                .distinct()
                .forEach(nodeId -> services.transport().send(nodeId, Transport.Lane.INTERACTIVE, message));
    }

    /** Returns a future that completes on the loop after a pause that keeps a retry from spinning. */
    public CompletableFuture<Boolean> awaitBackoff(int failureCount) {
        CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
        services.environment()
                .loop()
                .schedule(
                        TimeUnit.MILLISECONDS.toNanos(Math.min(200, 10L * failureCount * failureCount)),
                        () -> elapsed.complete(true));
        return elapsed.thenApply(value -> {
            if (hasEnded()) {
                throw createTimeout();
            }
            return value;
        });
    }

    /** Returns an executor for CPU work that must stay off the loop. */
    public Executor getBulkExecutor() {
        return services.environment().workers().getScheduler().createAccount(Workers.Priority.BULK, options.clientId());
    }

    public OrthantException createTimeout() {
        options.trace().recordTimeout(getNanoTime());
        return new OrthantException(
                ErrorCode.TIMEOUT, "the query did not finish within timeout_ms=" + options.timeoutMillis());
    }

    OrthantException createFailure(JobResult result) {
        if (result.status() == JobResult.Status.TIMEOUT) {
            return createTimeout();
        }
        if (result.status() == JobResult.Status.OVERLOADED) {
            return services.createOverloadRefusal();
        }
        probe.recordUnavailableRange();
        List<IdInterval> intervals = result.unavailableIntervals();
        return new OrthantException(
                ErrorCode.RANGE_UNAVAILABLE,
                "no majority of replicas is reachable for user IDs " + IdInterval.describeAll(intervals),
                toFailedRanges(intervals));
    }

    public static List<FailedRange> toFailedRanges(List<IdInterval> intervals) {
        return intervals.stream()
                .map(interval -> new FailedRange(interval.firstId(), interval.getToId(), null))
                .toList();
    }
}
