package io.orthant.client;

import io.orthant.client.api.NodesResponse;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs {@link Call}s and holds what they share: connections, node health, latency statistics and the timer. */
final class Dispatcher implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Dispatcher.class);

    /** Each call may hold a connection. A node refuses work long before this many are in flight. */
    private static final int MAX_CALLS_IN_FLIGHT = 4_096;

    private static final long DISCOVERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final long DISCOVERY_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** A suspected node is used again when it answers a probe within this time plus the client's usual hedge delay. */
    private static final long PROBE_SLACK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final Request PROBE =
            new Request("/readyz", Request.JSON, null, Duration.ofSeconds(1), RequestKind.COUNT);

    private final ClientOptions options;
    private final HttpTransport transport;
    private final EndpointPool endpoints;
    private final Map<RequestKind, HedgePolicy> policies = new EnumMap<>(RequestKind.class);
    private final RetryBudget retryBudget = new RetryBudget();
    private final ScheduledThreadPoolExecutor timer;
    private final AtomicInteger callCount = new AtomicInteger();
    private final LongAdder hedgeCount = new LongAdder();
    private final LongAdder retryCount = new LongAdder();
    private final AtomicLong nextDiscoveryNanos = new AtomicLong(System.nanoTime());
    private volatile CompletableFuture<?> discovery = CompletableFuture.completedFuture(null);
    /** The latest count that was answered in time. A node that is cut off from its peers passes {@link #PROBE}. */
    private volatile Request recoveryProbe = PROBE;

    private volatile boolean isClosed;

    Dispatcher(ClientOptions options) {
        this.options = options;
        transport = new HttpTransport(options);
        endpoints = new EndpointPool(options.urls, this::probe);
        for (RequestKind kind : RequestKind.values()) {
            policies.put(kind, new HedgePolicy(kind));
        }
        timer = new ScheduledThreadPoolExecutor(1, task -> {
            Thread thread = new Thread(task, "orthant-client-timer");
            thread.setDaemon(true);
            return thread;
        });
        timer.setRemoveOnCancelPolicy(true);
        // The thread ends when idle. The executor is never shut down, so the timers of calls in flight still fire.
        timer.setKeepAliveTime(1, TimeUnit.SECONDS);
        timer.allowCoreThreadTimeOut(true);
    }

    CompletableFuture<byte[]> send(Request request) {
        return send(request, List.of());
    }

    /** Sends a request, to the {@code preferred} endpoints first, and returns the body of the 200 response. */
    CompletableFuture<byte[]> send(Request request, List<Endpoint> preferred) {
        return startCall(new Call(this, request, preferred));
    }

    /** As {@link #send}, for a request of the kind {@link RequestKind#EXPORT_PART}. The caller closes the result. */
    CompletableFuture<SpooledBody> download(Request request, List<Endpoint> preferred) {
        Call call = new Call(this, request, preferred);
        return Futures.mapResult(startCall(call), ignored -> call.getSpooledResult());
    }

    /**
     * Returns {@code preferred}, unless another node is the first to answer a hedged GET of {@code target} with 200. It never fails,
     * so that the request that follows reports the error.
     */
    CompletableFuture<Endpoint> findAnsweringEndpoint(Endpoint preferred, String target) {
        if (endpoints.getEndpointCount() == 1 || !isRetrying()) {
            return CompletableFuture.completedFuture(preferred);
        }
        Request request = new Request(target, Request.JSON, null, options.queryTimeout, RequestKind.NODE_CHECK);
        Call call = new Call(this, request, List.of(preferred));
        return call.start().handle((body, failure) -> failure == null ? call.getWinningEndpoint() : preferred);
    }

    private CompletableFuture<byte[]> startCall(Call call) {
        if (callCount.incrementAndGet() > MAX_CALLS_IN_FLIGHT) {
            callCount.decrementAndGet();
            return CompletableFuture.failedFuture(new OrthantException(
                    ErrorCode.OVERLOADED, "this client already has " + MAX_CALLS_IN_FLIGHT + " requests in flight"));
        }
        CompletableFuture<byte[]> result = call.start();
        result.whenComplete((body, failure) -> callCount.decrementAndGet());
        refreshMembers();
        return result;
    }

    /** Starts node discovery if it is due. The result completes normally when the latest discovery has ended. */
    CompletableFuture<?> refreshMembers() {
        long now = System.nanoTime();
        long due = nextDiscoveryNanos.get();
        if (options.isDiscovering
                && now - due >= 0
                && nextDiscoveryNanos.compareAndSet(due, now + DISCOVERY_INTERVAL_NANOS)) {
            Request request = new Request(
                    "/v1/nodes?allow_stale=true", Request.JSON, null, options.queryTimeout, RequestKind.SCAN);
            discovery = new Call(this, request, List.of())
                    .start()
                    .thenAcceptAsync(
                            body -> endpoints.setMembers(
                                    Bodies.parse(body, NodesResponse.class).nodes()),
                            Futures.EXECUTOR)
                    .exceptionally(failure -> {
                        LOGGER.debug("node discovery failed", failure);
                        if (OrthantException.from(failure).getCode().isRetryable()) {
                            nextDiscoveryNanos.set(System.nanoTime() + DISCOVERY_RETRY_NANOS);
                        }
                        return null;
                    });
        }
        return discovery;
    }

    /** Waits for a result and throws its failure with the caller's stack trace. An interrupt cancels {@code future}. */
    static <T> T await(Future<T> future) {
        try {
            return future.get();
        } catch (ExecutionException e) {
            OrthantException failure = OrthantException.from(e);
            // A copy, which has the stack trace of the caller.
            throw failure.withRetryAfter(failure.getRetryAfter());
        } catch (InterruptedException e) {
            future.cancel(false);
            Thread.currentThread().interrupt();
            throw new OrthantException(ErrorCode.INTERNAL, "interrupted while waiting for a response", e);
        }
    }

    HedgePolicy getPolicy(RequestKind kind) {
        return Objects.requireNonNull(policies.get(kind));
    }

    RetryBudget getRetryBudget() {
        return retryBudget;
    }

    EndpointPool getEndpoints() {
        return endpoints;
    }

    HttpTransport getTransport() {
        return transport;
    }

    Future<?> schedule(Runnable task, long delayNanos) {
        return timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }

    /** Asks a late node for a response that costs it nothing, which tells a failed node from a busy one. */
    void checkLiveness(Endpoint endpoint, long now) {
        if (endpoint.tryStartCheck(now)) {
            transport.send(endpoint.url, PROBE, PROBE.timeout()).whenComplete((body, failure) -> {
                if (failure != null) {
                    endpoint.suspect();
                }
                endpoint.finishCheck();
            });
        }
    }

    void recordSuccess(Request request, long attemptNanos) {
        HedgePolicy policy = getPolicy(request.kind());
        if (request.kind() == RequestKind.COUNT && attemptNanos < policy.getDelayNanos()) {
            recoveryProbe = request;
        }
        policy.recordSuccess(attemptNanos);
    }

    void recordHedge() {
        hedgeCount.increment();
    }

    long getHedgeCount() {
        return hedgeCount.sum();
    }

    void recordRetry() {
        retryCount.increment();
    }

    long getRetryCount() {
        return retryCount.sum();
    }

    boolean isHedging() {
        return options.isHedging;
    }

    boolean isRetrying() {
        return options.isRetrying;
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        transport.close();
    }

    private void probe(Endpoint endpoint) {
        long startNanos = System.nanoTime();
        transport.send(endpoint.url, recoveryProbe, PROBE.timeout()).whenComplete((body, failure) -> {
            // The count may have become invalid, for example because its tag was dropped.
            boolean isAnswered =
                    failure == null || !OrthantException.from(failure).getCode().isRetryable();
            if (isAnswered
                    && System.nanoTime() - startNanos
                            < getPolicy(RequestKind.COUNT).getDelayNanos() + PROBE_SLACK_NANOS) {
                endpoint.clearSuspicion();
            }
        });
    }
}
