package io.orthant.server.http.exchange;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.http.parameter.Parameters;
import io.orthant.server.runtime.ThreadPriority;
import io.orthant.server.trace.Stage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's endpoint, and runs its handler on a thread that suits it. Shared by all connections. */
public final class EndpointRouter {
    /** Three times a normal thread's CPU share, so that a busy node still refuses its excess quickly (journal/update-admission.md). */
    public static final int HTTP_NICENESS = -5;

    /** The scheme, the authority without user information, and the first slash of the path. */
    private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([\\w.~%:\\[\\]-]+)(?:/|(?=\\?)|$)");

    private final Map<String, Map<HttpMethod, Endpoint>> endpointsByPath = new HashMap<>();
    private final AccessControl accessControl;
    private final ClusterGuard clusterGuard;
    private final RequestRecorder recorder;
    private final RequestBodyBudget budget;
    private final LongFunction<Executor> parsingExecutors;
    private final UnaryOperator<OrthantException> errorExplainer;
    private final AtomicInteger activeRequestCount = new AtomicInteger();
    private final CountDownLatch drained = new CountDownLatch(1);
    private volatile boolean isDraining;
    private final Executor blockingExecutor = ThreadPriority::startBlockingTask;
    private final ResultEncoder resultEncoder = new ResultEncoder(blockingExecutor);

    /** An import computes for minutes, which would occupy a carrier of the virtual threads. */
    private final Executor streamingExecutor =
            task -> Thread.ofPlatform().name("http-import").daemon().start(() -> {
                ThreadPriority.addNiceness(-HTTP_NICENESS);
                task.run();
            });

    /** {@code parsingExecutors} returns, by client ID, the executor that parses the large bodies of inline endpoints. */
    public EndpointRouter(
            List<Endpoint> endpoints,
            AccessControl accessControl,
            LongSupplier clusterId,
            Supplier<List<Long>> previousClusterIds,
            RequestRecorder recorder,
            RequestBodyBudget budget,
            LongFunction<Executor> parsingExecutors,
            UnaryOperator<OrthantException> errorExplainer) {
        for (Endpoint endpoint : endpoints) {
            endpointsByPath
                    .computeIfAbsent(endpoint.path(), _ -> new TreeMap<>())
                    .put(endpoint.method(), endpoint);
        }
        this.accessControl = accessControl;
        clusterGuard = new ClusterGuard(clusterId, previousClusterIds);
        this.recorder = recorder;
        this.budget = budget;
        this.parsingExecutors = parsingExecutors;
        this.errorExplainer = errorExplainer;
    }

    /** Makes each response close its connection, and returns whether all requests have ended within {@code timeout}. */
    public boolean drainRequests(Duration timeout) throws InterruptedException {
        isDraining = true;
        return activeRequestCount.get() == 0 || drained.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    }

    ClusterGuard getClusterGuard() {
        return clusterGuard;
    }

    boolean isDraining() {
        return isDraining;
    }

    Request createRequest(HttpRequest head, Channel channel) {
        activeRequestCount.incrementAndGet();
        return new Request(head, channel, budget);
    }

    /** Checks what the head alone decides. Returns the refusal, or null once the request has its endpoint. */
    Response.@Nullable Buffered admitRequest(Request request) {
        HttpRequest head = request.getHead();
        convertToOriginForm(head);
        clusterGuard.checkRequest(head);
        // The decoder silently drops the parameters beyond maxParams. The length of the request line bounds their
        // number.
        QueryStringDecoder uri = QueryStringDecoder.builder()
                .maxParams(Integer.MAX_VALUE)
                .semicolonIsNormalChar(true)
                .build(head.uri());
        Map<HttpMethod, Endpoint> endpoints = endpointsByPath.get(uri.rawPath());
        if (endpoints == null) {
            endpoints =
                    endpointsByPath.get(uri.rawPath().substring(0, uri.rawPath().lastIndexOf('/') + 1) + "*");
        }
        if (endpoints == null) {
            throw new OrthantException(
                    ErrorCode.NOT_FOUND,
                    "no endpoint has the path " + TagNames.describe(uri.rawPath()) + "; /openapi.yaml lists them");
        }
        Endpoint endpoint = endpoints.get(head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method());
        if (endpoint == null) {
            String allowedMethods =
                    endpoints.keySet().stream().map(HttpMethod::name).collect(Collectors.joining(", "));
            return JsonResponses.encodeWrongMethod(head.method(), uri.rawPath(), allowedMethods);
        }
        request.setEndpoint(endpoint);
        accessControl.authorizeRequest(request, endpoint);
        if (endpoint.input().isJson()) {
            if (!uri.rawQuery().isEmpty()) {
                throw Parameters.createError(
                        endpoint.getName() + " takes its parameters in the JSON body, not in the query string");
            }
            if (HttpUtil.getContentLength(head, 0L) > Request.SMALL_REQUEST_BYTES) {
                endpoint.handler().checkCapacity(Unpooled.EMPTY_BUFFER, request.estimateSocketDelay());
            }
        } else if (endpoint.input() != Endpoint.Input.NONE) {
            request.setParameters(Parameters.parseQuery(decodeQuery(uri), endpoint.fields()));
        }
        return null;
    }

    /** The authority of a target in absolute form replaces the header {@code Host} (RFC 9112, section 3.2.2). */
    private static void convertToOriginForm(HttpRequest head) {
        if (head.uri().startsWith("/")) {
            return;
        }
        Matcher target = ABSOLUTE_TARGET.matcher(head.uri());
        if (target.lookingAt()) {
            head.headers().set(HttpHeaderNames.HOST, target.group(1));
            head.setUri("/" + head.uri().substring(target.end()));
        }
    }

    /** Netty decodes each raw byte as one character and bad UTF-8 as U+FFFD; either would corrupt a tag name. */
    private static Map<String, List<String>> decodeQuery(QueryStringDecoder uri) {
        try {
            if (uri.rawQuery().chars().allMatch(character -> character <= '~')
                    && uri.parameters().values().stream()
                            .flatMap(List::stream)
                            .noneMatch(value -> value.indexOf('\uFFFD') >= 0)) {
                return uri.parameters();
            }
        } catch (IllegalArgumentException _) {
            // A malformed escape, reported below.
        }
        throw Parameters.createError(
                "the query string " + TagNames.describe(uri.rawQuery()) + " is not percent-encoded UTF-8");
    }

    /** Runs an admitted request; {@code body} is a heap buffer. The future does not fail: an error is a response too. */
    CompletableFuture<Response> executeRequest(Request request, Endpoint endpoint, ByteBuf body) {
        boolean isInline = endpoint.execution() == Endpoint.Execution.INLINE;
        Executor executor;
        if (endpoint.input() == Endpoint.Input.STREAM) {
            executor = streamingExecutor;
        } else if (!isInline) {
            executor = blockingExecutor;
        } else {
            executor = body.readableBytes() > Request.SMALL_REQUEST_BYTES
                    ? parsingExecutors.apply(request.getClientId())
                    : Runnable::run;
        }
        return accessControl
                .awaitFreshness(endpoint)
                .thenApplyAsync(
                        _ -> {
                            accessControl.checkNotRevoked(request);
                            return System.nanoTime();
                        },
                        request.getConnectionExecutor())
                .thenApplyAsync(
                        queuedNanos -> {
                            if (body.readableBytes() > Request.SMALL_REQUEST_BYTES) {
                                endpoint.handler().checkCapacity(body, System.nanoTime() - queuedNanos);
                            }
                            return accessControl.guardResult(request, endpoint, runHandler(request, endpoint, body));
                        },
                        executor)
                .thenCompose(result -> result.whenComplete(
                                (_, _) -> request.getTrace().endStage(Stage.OTHER, System.nanoTime()))
                        .thenComposeAsync(
                                value -> resultEncoder.encodeResult(request, endpoint, value),
                                isInline ? request.getConnectionExecutor() : blockingExecutor))
                .exceptionally(failure -> encodeFailure(request, failure));
    }

    /** Adds to the error what the node knows of its cause. */
    Response.Buffered encodeFailure(Request request, Throwable failure) {
        return JsonResponses.encodeFailure(
                errorExplainer.apply(OrthantException.from(failure)), request.getParameters());
    }

    private CompletableFuture<?> runHandler(Request request, Endpoint endpoint, ByteBuf body) {
        if (endpoint.input().isJson()) {
            request.setParameters(Parameters.parseJson(body.array(), body.readableBytes(), endpoint.fields()));
            OperandMemory.reserveMemory(request);
        }
        if (endpoint.execution() == Endpoint.Execution.AUDITED) {
            recorder.auditStart(request);
        } else if (request.getParameters().hasUserDeletion()) {
            // Other updates are too many to audit. The audit log blocks, which this thread must not.
            return CompletableFuture.runAsync(() -> recorder.auditStart(request), blockingExecutor)
                    .thenCompose(_ -> callHandler(request, endpoint));
        }
        return callHandler(request, endpoint);
    }

    private static CompletableFuture<?> callHandler(Request request, Endpoint endpoint) {
        request.getTrace().endStage(Stage.RECEIVE, System.nanoTime());
        try {
            return endpoint.handler().handleRequest(request);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws {@code unauthenticated} if a stream has outlived its token. */
    void checkNotRevoked(Request request) {
        accessControl.checkNotRevoked(request);
    }

    /** Returns {@code response}, or {@code overloaded} for a forbidden request that the audit log does not admit. */
    Response.Buffered limitRefusals(Request request, Response.Buffered response) {
        return recorder.tryAdmitOutcome(request, response.errorCode())
                ? response
                : JsonResponses.encodeFailure(
                        new OrthantException(
                                ErrorCode.OVERLOADED,
                                "this request is forbidden, and its token has exceeded the audit log's limit of one such request per second"),
                        request.getParameters());
    }

    /** Runs {@code action} on the connection's thread once the audit log has the outcome, if it needs it. */
    void runAfterAudit(Request request, @Nullable ErrorCode errorCode, Runnable action) {
        if (recorder.needsOutcomeAudit(request, errorCode)) {
            recorder.auditOutcome(request, errorCode)
                    .whenCompleteAsync((_, _) -> action.run(), request.getConnectionExecutor());
        } else {
            request.getConnectionExecutor().execute(action);
        }
    }

    void completeRequest(Request request, @Nullable ErrorCode errorCode) {
        request.releaseMemory();
        recorder.recordCompletion(request, errorCode);
        if (activeRequestCount.decrementAndGet() == 0 && isDraining) {
            drained.countDown();
        }
    }
}
