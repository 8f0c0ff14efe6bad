package io.orthant.server.coordinator.read.admission;

import io.orthant.bitmap.memory.MemoryUnavailableException;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.read.context.CheckedJob;
import io.orthant.server.coordinator.read.context.ReadContext;
import io.orthant.server.coordinator.read.protocol.Operand;
import io.orthant.server.coordinator.read.service.ResultMemory;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.trace.Stage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * Starts a query once this node has memory for its result. Only the event loop may call it.
 *
 * <p>No query may hold a lease while it waits for an unavailable range, or those of other ranges would wait behind it (I7). So a query first
 * <em>probes</em> the ranges without a lease: it fails there if it needs an unavailable one, and learns which of its tags it cannot check.
 * If a holder of a lease still meets an unavailable range, that range has just failed, and all queries that wait probe again.
 */
public final class JobAdmission {
    /** So few values take less than the rest of an evaluation. Plain counts thus skip the lookup of their routes. */
    private static final int MAX_EXEMPT_VALUE_COUNT = 8;

    /** The largest page takes about 30 MiB on its way to JSON. */
    private static final int MIN_LARGE_RESULT_MEBIBYTES = 32;
    /** A breakdown with about 450,000 rows. A smaller heap holds fewer tags. */
    private static final int MAX_LARGE_RESULT_MEBIBYTES = 64;

    /** The rows of all tags whose names fit a node. */
    private static final int MAX_RESULT_HEAP_DIVISOR = 4;

    /** Until they are merged, the pages of 400 ranges take 20 MB with names of 30 bytes, and this with the longest. */
    private static final long IDLE_TIME_PAGE_BYTES = 64 << 20;

    private final EventLoop loop;
    private final ResultMemory narrowMemory;
    private final ResultMemory wideMemory;
    private final ResultMemory largeMemory;
    private final long largeResultBytes;
    private final long maxResultBytes;
    private long lateFailureCount;

    public JobAdmission(Environment environment) {
        loop = environment.loop();
        narrowMemory = new ResultMemory(environment, MemoryUse.NARROW_RESULTS);
        wideMemory = new ResultMemory(environment, MemoryUse.RESULTS);
        largeMemory = new ResultMemory(environment, MemoryUse.LARGE_RESULTS);
        largeResultBytes = (long) Math.clamp(
                        (environment.heapBytes() / 8) >> 20, MIN_LARGE_RESULT_MEBIBYTES, MAX_LARGE_RESULT_MEBIBYTES)
                << 20;
        maxResultBytes = Math.max(2 * largeResultBytes, environment.heapBytes() / MAX_RESULT_HEAP_DIVISOR);
    }

    /** Runs a count or an overlap, whose result has the values of all its ranges. */
    public CompletableFuture<CheckedJob.Answer> runJob(CheckedJob job, ReadContext context) {
        if (job.job().getValueCount() <= MAX_EXEMPT_VALUE_COUNT) {
            return job.run(context);
        }
        ResultMemory.Lease lease = (job.isCheap() ? narrowMemory : wideMemory)
                .createLease(
                        context.options().clientId(),
                        List.of(job.job()),
                        context.services()
                                .view()
                                .getRoutes(context.options().interval())
                                .size());
        return lease.isExempt() ? job.run(context) : runWithLease(lease, job.operands(), context, job::run);
    }

    /** Runs a wide breakdown or listing, or a large page, whose tag check covers {@code operands}. */
    public <T> CompletableFuture<T> runLargeQuery(
            List<Operand> operands, ReadContext context, Function<ReadContext, CompletableFuture<T>> reader) {
        return runWithLease(
                largeMemory.createLease(context.options().clientId(), largeResultBytes), operands, context, reader);
    }

    /**
     * Like {@link #runLargeQuery}, for a result of unknown size. {@code reader} gets the bytes of its lease, and fails with a {@link
     * MemoryUnavailableException} if it needs more. It then runs once more, with the largest lease.
     */
    public <T> CompletableFuture<T> runGrowingQuery(
            List<Operand> operands, ReadContext context, BiFunction<ReadContext, Long, CompletableFuture<T>> reader) {
        return runLargeQuery(operands, context, admitted -> reader.apply(admitted, largeResultBytes))
                .exceptionallyComposeAsync(
                        failure -> !needsMoreMemory(failure)
                                ? CompletableFuture.failedFuture(failure)
                                : runWithLease(
                                        largeMemory.createLease(
                                                context.options().clientId(), maxResultBytes),
                                        operands,
                                        context,
                                        admitted -> reader.apply(admitted, maxResultBytes)),
                        loop)
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        !needsMoreMemory(failure)
                                ? failure
                                : new OrthantException(
                                        ErrorCode.LIMIT_EXCEEDED,
                                        "the result needs more than " + (maxResultBytes >> 20)
                                                + " MiB of this node's heap; use top, min_count or a longer prefix")));
    }

    private static boolean needsMoreMemory(Throwable failure) {
        return OrthantException.from(failure).getCause() instanceof MemoryUnavailableException;
    }

    /** Reads a page of idle times, which every range fills with names of its own. */
    public <T> CompletableFuture<T> runIdleTimeQuery(
            ReadContext context, Function<ReadContext, CompletableFuture<T>> reader) {
        return runWithLease(
                largeMemory.createLease(context.options().clientId(), IDLE_TIME_PAGE_BYTES),
                List.of(),
                context,
                reader);
    }

    private <T> CompletableFuture<T> runWithLease(
            ResultMemory.Lease lease,
            List<Operand> operands,
            ReadContext context,
            Function<ReadContext, CompletableFuture<T>> reader) {
        return CheckedJob.probeRanges(operands, context).thenCompose(probedContext -> {
            long knownFailureCount = lateFailureCount;
            context.options().trace().beginWait(Stage.ADMISSION, null);
            return acquireLease(lease).thenCompose(_ -> {
                if (!context.hasEnded() && lateFailureCount == knownFailureCount) {
                    return runReader(lease, probedContext, reader);
                }
                lease.release();
                return context.hasEnded()
                        ? CompletableFuture.failedFuture(context.createTimeout())
                        : runWithLease(lease, operands, context, reader);
            });
        });
    }

    private static CompletableFuture<Boolean> acquireLease(ResultMemory.Lease lease) {
        CompletableFuture<Boolean> grant = new CompletableFuture<>();
        if (lease.tryAcquire()) {
            grant.complete(true);
        } else {
            lease.awaitGrant(() -> grant.complete(true));
        }
        return grant;
    }

    private <T> CompletableFuture<T> runReader(
            ResultMemory.Lease lease, ReadContext context, Function<ReadContext, CompletableFuture<T>> reader) {
        return CompletableFuture.completedFuture(context)
                .thenCompose(reader)
                .whenComplete((_, _) -> loop.execute(() -> {
                    lateFailureCount += context.probe().hasMetUnavailableRange() ? 1 : 0;
                    lease.release();
                }));
    }
}
