package io.orthant.server.http.exchange;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBufUtil;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.Json;
import io.orthant.server.security.AuditLog;
import io.orthant.server.security.Principal;
import io.orthant.server.security.Role;
import io.orthant.server.trace.Stage;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Records requests in the audit log, the slow-query log and the metrics. Any thread may call it. */
public final class RequestRecorder {
    private record SeriesKey(String endpointName, String outcome) {}

    private record StageKey(String endpointName, Stage stage) {}

    private static final Logger LOGGER = LoggerFactory.getLogger(RequestRecorder.class);
    private static final Logger SLOW_QUERY_LOGGER = LoggerFactory.getLogger("io.orthant.SlowQuery");
    private static final String SUCCEEDED = "succeeded";

    /** In an overload every query is slow, and logging each one would add to it. */
    private static final long SLOW_QUERY_LOG_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Keeps one request from filling the log. An audited action has no such limit, since padding could hide an export. */
    private static final int MAX_SLOW_QUERY_CHARS = 4096;

    /** A forbidden request has read and changed nothing, so padding hides nothing in its parameters. */
    private static final int MAX_REFUSED_PARAMETER_CHARS = 1024;

    /** About the size of a request's two events without their parameters. */
    private static final int EVENT_PAIR_BYTES = 512;

    /** An append takes microseconds unless the disk is stalled. Between these bounds it may take a quarter of timeout_ms. */
    private static final long MIN_AUDIT_TIMEOUT_MILLIS = 500;

    private static final long MAX_AUDIT_TIMEOUT_MILLIS = 2000;

    /** Few buckets keep the scrape of 1,000 nodes small; the latency targets are among the bounds. */
    private static final Duration[] LATENCY_BUCKETS = LongStream.of(2, 5, 10, 25, 50, 100, 250, 1000, 5000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** Each of these endpoints adds a histogram per stage. */
    private static final Set<String> STAGE_ENDPOINT_NAMES = Set.of("POST /v1/count", "POST /v1/updates");

    private static final Duration[] STAGE_BUCKETS = LongStream.of(1, 3, 10, 30, 100, 300, 1000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    private final AuditLog auditLog;
    private final MeterRegistry metrics;
    private final long slowQueryNanos;
    private final Map<SeriesKey, Timer> timers = new ConcurrentHashMap<>();
    private final Map<StageKey, Timer> stageTimers = new ConcurrentHashMap<>();

    /** A stalled disk blocks only this thread. No request starts meanwhile, which bounds the queue. */
    private final ThreadPoolExecutor auditThread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name("audit").daemon().factory());

    /** Forbidden requests; one with a start event counts once for each {@link #MAX_REFUSED_PARAMETER_CHARS} of it. */
    private final AuditLimiter refusals = new AuditLimiter(1000, 1);

    /** Bytes of events. A principal other than an admin needs ten hours to rotate the whole log. */
    private final AuditLimiter eventBytes = new AuditLimiter(64 << 20, 16 << 10);

    private final AtomicLong nextSlowQueryLogNanos = new AtomicLong(System.nanoTime());

    public RequestRecorder(AuditLog auditLog, MeterRegistry metrics, Duration slowQueryThreshold) {
        this.auditLog = auditLog;
        this.metrics = metrics;
        this.slowQueryNanos = slowQueryThreshold.toNanos();
    }

    /** Blocks, and throws if the log cannot be written in time, so that no audited action goes unrecorded or starts late. */
    void auditStart(Request request) {
        long timeoutMillis = Math.clamp(
                request.getTimeout(Duration.ofMinutes(1)).toMillis() / 4,
                MIN_AUDIT_TIMEOUT_MILLIS,
                MAX_AUDIT_TIMEOUT_MILLIS);
        AuditLog.Event event = createEvent(request, request.getParameters().summarize(), "started");
        admitStart(request, measureParameters(event.parameters()));
        Future<?> append = auditThread.submit(() -> {
            auditLog.appendEvent(event);
            return null;
        });
        try {
            append.get(timeoutMillis, TimeUnit.MILLISECONDS);
            request.setAuditId(event.requestId());
        } catch (ExecutionException e) {
            throw createAuditError(String.valueOf(e.getCause()));
        } catch (TimeoutException | InterruptedException e) {
            if (!auditThread.remove((Runnable) append)) {
                // The event may still be written, and then needs its outcome.
                request.setAuditId(event.requestId());
            }
            throw createAuditError("the disk did not take the event within " + timeoutMillis + " ms");
        }
    }

    private void admitStart(Request request, int parameterBytes) {
        String name = getPrincipalName(request);
        long now = System.nanoTime();
        if (!refusals.hasRoom(name, countRefusals(parameterBytes), now)) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED,
                    "this token has exceeded the audit log's limit of one forbidden request per second");
        }
        Principal principal = request.getPrincipal();
        long byteCount = EVENT_PAIR_BYTES + 2L * parameterBytes;
        if ((principal == null || !principal.hasRole(Role.ADMIN)) && !eventBytes.tryAcquire(name, byteCount, now)) {
            throw new OrthantException(
                    ErrorCode.OVERLOADED,
                    "this token has used its 64 MiB of this node's audit log, and regains 16 KiB per second");
        }
    }

    private static int measureParameters(Map<String, Object> parameters) {
        return ByteBufUtil.utf8Bytes(Json.MAPPER.valueToTree(parameters).toString());
    }

    private static int countRefusals(int parameterBytes) {
        return Math.ceilDiv(parameterBytes, MAX_REFUSED_PARAMETER_CHARS);
    }

    /** Nothing was applied, and with this code clients try another node. */
    private static OrthantException createAuditError(String cause) {
        return new OrthantException(ErrorCode.OVERLOADED, "this node cannot write its audit log: " + cause);
    }

    /** Returns whether the request has a start event, or was refused to a known principal. */
    boolean needsOutcomeAudit(Request request, @Nullable ErrorCode errorCode) {
        return request.getAuditId() != null || (errorCode == ErrorCode.FORBIDDEN && request.getPrincipal() != null);
    }

    /** Returns false if the outcome would be the request's only event, and its token has had too many of those. */
    boolean tryAdmitOutcome(Request request, @Nullable ErrorCode errorCode) {
        return request.getAuditId() != null
                || !needsOutcomeAudit(request, errorCode)
                || refusals.tryAcquire(getPrincipalName(request), 1, System.nanoTime());
    }

    /** Completes once the event is written, or is late. A failure is only logged, since the action has already happened. */
    CompletableFuture<@Nullable Void> auditOutcome(Request request, @Nullable ErrorCode errorCode) {
        CompletableFuture<@Nullable Void> result = new CompletableFuture<>();
        auditThread.execute(() -> {
            try {
                Map<String, Object> parameters = request.getParameters().summarize();
                if (errorCode == ErrorCode.FORBIDDEN && request.getAuditId() != null) {
                    refusals.chargeAmount(
                            getPrincipalName(request), countRefusals(measureParameters(parameters)), System.nanoTime());
                }
                auditLog.appendEvent(createEvent(
                        request,
                        errorCode == ErrorCode.FORBIDDEN ? abbreviateParameters(parameters) : parameters,
                        formatOutcome(errorCode)));
            } catch (IOException e) {
                LOGGER.error("Cannot write the audit log", e);
            } finally {
                result.complete(null);
            }
        });
        return result.completeOnTimeout(null, MIN_AUDIT_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static Map<String, Object> abbreviateParameters(Map<String, Object> parameters) {
        String text = Json.MAPPER.valueToTree(parameters).toString();
        return text.length() <= MAX_REFUSED_PARAMETER_CHARS
                ? parameters
                : Map.of("abbreviated", StringUtils.abbreviate(text, MAX_REFUSED_PARAMETER_CHARS));
    }

    private static AuditLog.Event createEvent(Request request, Map<String, Object> parameters, String outcome) {
        String auditId = Objects.requireNonNullElseGet(
                request.getAuditId(), () -> UUID.randomUUID().toString());
        return new AuditLog.Event(
                auditId,
                getPrincipalName(request),
                request.getClientAddress(),
                getEndpointName(request),
                parameters,
                outcome);
    }

    void recordCompletion(Request request, @Nullable ErrorCode errorCode) {
        request.getTrace().endStage(Stage.RESPONSE, System.nanoTime());
        long elapsedNanos = request.getElapsedNanos();
        SeriesKey key = new SeriesKey(getEndpointName(request), formatOutcome(errorCode));
        timers.computeIfAbsent(key, this::registerTimer).record(elapsedNanos, TimeUnit.NANOSECONDS);
        if (STAGE_ENDPOINT_NAMES.contains(key.endpointName())) {
            request.getTrace()
                    .forEachStage((stage, nanos) -> stageTimers
                            .computeIfAbsent(new StageKey(key.endpointName(), stage), this::registerStageTimer)
                            .record(nanos, TimeUnit.NANOSECONDS));
        }
        Endpoint endpoint = request.getEndpoint();
        // Exports, imports and admin calls take long by design, and the audit log has their times.
        if (elapsedNanos >= slowQueryNanos
                && endpoint != null
                && endpoint.execution() != Endpoint.Execution.AUDITED
                && acquireSlowQueryPermit()) {
            SLOW_QUERY_LOGGER.warn(
                    "{} took {} ms: outcome={}{} principal={} client={} stages_ms={} parameters={}",
                    key.endpointName(),
                    TimeUnit.NANOSECONDS.toMillis(elapsedNanos),
                    key.outcome(),
                    errorCode == ErrorCode.TIMEOUT
                            ? " waited_in="
                                    + Objects.requireNonNullElse(
                                            request.getTrace().findTimeoutWait(), Stage.OTHER.getLabel())
                            : "",
                    getPrincipalName(request),
                    request.getClientAddress(),
                    request.getTrace(),
                    StringUtils.abbreviate(
                            Json.MAPPER
                                    .valueToTree(request.getParameters().summarize())
                                    .toString(),
                            MAX_SLOW_QUERY_CHARS));
        }
    }

    private boolean acquireSlowQueryPermit() {
        long now = System.nanoTime();
        long next = nextSlowQueryLogNanos.get();
        return now - next >= 0 && nextSlowQueryLogNanos.compareAndSet(next, now + SLOW_QUERY_LOG_INTERVAL_NANOS);
    }

    private Timer registerTimer(SeriesKey key) {
        return Timer.builder("orthant.http.requests")
                .description("Time from a request's first header to the last byte of its response")
                .tags("endpoint", key.endpointName(), "outcome", key.outcome())
                .serviceLevelObjectives(LATENCY_BUCKETS)
                .register(metrics);
    }

    private Timer registerStageTimer(StageKey key) {
        return Timer.builder("orthant.stage")
                .description("Time in one stage, on any node, of a request that entered at this node")
                .tags("endpoint", key.endpointName(), "stage", key.stage().getLabel())
                .serviceLevelObjectives(STAGE_BUCKETS)
                .register(metrics);
    }

    private static String getEndpointName(Request request) {
        Endpoint endpoint = request.getEndpoint();
        return endpoint == null ? "unknown" : endpoint.getName();
    }

    private static String getPrincipalName(Request request) {
        Principal principal = request.getPrincipal();
        return principal == null ? "none" : principal.name();
    }

    private static String formatOutcome(@Nullable ErrorCode errorCode) {
        return errorCode == null ? SUCCEEDED : errorCode.getWireName();
    }
}
