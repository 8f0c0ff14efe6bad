package io.orthant.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request: the first, hedges while it is late, and retries after failures. The first success or
 * permanent error ends the call. Attempts that lost are left to finish, because cancelling closes their connections.
 */
final class Call {
    /** Lets the node's own timeout error, which names the failed ranges, arrive before the client gives up. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A third attempt covers a hedge that was sent to another failed node. More follow only if all are suspected. */
    private static final int MAX_CONCURRENT_ATTEMPTS = 3;

    /** When this many nodes refuse a query, the cause is in the cluster, and the caller should learn it promptly. */
    private static final int MAX_REFUSALS = 3;

    /** Checking again after this fraction of a call's age adds at most a quarter to its latency. */
    private static final int RECHECK_AGE_DIVISOR = 4;

    /** A liveness check waits in no queue of queries, so its timeout does not follow their latency beyond this. */
    private static final long MAX_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The answer of a node that is starting or cut off. */
    private static final List<FailedRange> REJECTED_EVERYWHERE =
            List.of(new FailedRange(0, null, FailedRange.Outcome.REJECTED));

    private record Attempt(Endpoint endpoint, long sentNanos) {}

    private final Dispatcher dispatcher;
    private final Request request;
    private final List<Endpoint> preferred;
    private final HedgePolicy policy;
    private final long deadlineNanos;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final List<Attempt> pending = new ArrayList<>(2);
    private final List<Endpoint> tried = new ArrayList<>(2);
    private @Nullable Future<?> timer;
    private @Nullable OrthantException reportedFailure;
    private boolean isFinished;
    private int possiblyAppliedCount;
    private int refusalCount;
    private int backoffCount;

    Call(Dispatcher dispatcher, Request request, List<Endpoint> preferred) {
        this.dispatcher = dispatcher;
        this.request = request;
        this.preferred = preferred;
        policy = dispatcher.getPolicy(request.kind());
        deadlineNanos = System.nanoTime() + request.timeout().toNanos();
    }

    CompletableFuture<byte[]> start() {
        advance();
        return result;
    }

    /** Sends the next attempt if one is due, and sets the timer. Runs at the start, after a failure and on the timer. */
    private void advance() {
        Attempt attempt = null;
        OrthantException failure = null;
        synchronized (this) {
            if (isFinished || result.isDone()) {
                return;
            }
            long now = System.nanoTime();
            long remainingNanos = deadlineNanos + GRACE_NANOS - now;
            if (remainingNanos <= 0 || dispatcher.isClosed()) {
                failure = finishWithFailure();
            } else {
                attempt = now - deadlineNanos < 0 || tried.isEmpty() ? createAttempt(now) : null;
                boolean canHedge = dispatcher.isHedging() && request.kind() != RequestKind.COMMAND;
                setTimer(canHedge ? Math.min(computeHedgeDelayNanos(attempt, now), remainingNanos) : remainingNanos);
            }
        }
        if (failure != null) {
            result.completeExceptionally(failure);
        } else if (attempt != null) {
            send(attempt);
        }
    }

    /** A call that could not hedge tries again soon, since the hedge of another call may expose its node meanwhile. */
    private long computeHedgeDelayNanos(@Nullable Attempt newAttempt, long now) {
        return newAttempt != null || pending.isEmpty()
                ? policy.getDelayNanos()
                : Math.min(policy.getDelayNanos(), (now - pending.get(0).sentNanos) / RECHECK_AGE_DIVISOR);
    }

    private @Nullable Attempt createAttempt(long now) {
        Endpoint endpoint = chooseEndpoint();
        if (endpoint == null) {
            return null;
        }
        if (!pending.isEmpty()) {
            long checkTimeoutNanos = Math.min(policy.getDelayNanos(), MAX_CHECK_TIMEOUT_NANOS);
            for (Attempt attempt : pending) {
                if (attempt.endpoint.suspectIfCheckOverdue(now, checkTimeoutNanos)) {
                    dispatcher.getEndpoints().suspectZoneIfSilent(attempt.endpoint);
                }
            }
            boolean isFailover =
                    pending.stream().allMatch(attempt -> attempt.endpoint.isSuspected()) && endpoint.isResponsive();
            if (!isFailover && (pending.size() >= MAX_CONCURRENT_ATTEMPTS || !policy.tryAcquireToken())) {
                // When many nodes fail at once, the tokens do not suffice to find them all.
                pending.forEach(attempt -> dispatcher.checkLiveness(attempt.endpoint, now));
                return null;
            }
            dispatcher.recordHedge();
        }
        Attempt attempt = new Attempt(endpoint, now);
        pending.add(attempt);
        tried.add(endpoint);
        return attempt;
    }

    private @Nullable Endpoint chooseEndpoint() {
        for (Endpoint endpoint : preferred) {
            if (!endpoint.isSuspected() && !tried.contains(endpoint)) {
                return endpoint;
            }
        }
        Endpoint endpoint = dispatcher.getEndpoints().choose(tried);
        if (endpoint == null) {
            tried.clear();
            pending.forEach(attempt -> tried.add(attempt.endpoint));
            endpoint = dispatcher.getEndpoints().choose(tried);
        }
        return endpoint;
    }

    private void send(Attempt attempt) {
        // The timer ends the call first. This limit then closes the connection, which cancels the query on the node.
        Duration timeout =
                Duration.ofNanos(Math.max(0, deadlineNanos - attempt.sentNanos) + GRACE_NANOS + CLOSE_DELAY_NANOS);
        dispatcher.getTransport().send(attempt.endpoint.url, request, timeout).whenComplete((body, failure) -> {
            if (failure == null) {
                handleSuccess(attempt, body);
            } else {
                handleFailure(attempt, OrthantException.from(failure));
            }
        });
    }

    private void handleSuccess(Attempt winner, byte[] body) {
        synchronized (this) {
            if (isFinished) {
                return;
            }
            finish();
            winner.endpoint.recordWin();
            dispatcher.recordSuccess(request, System.nanoTime() - winner.sentNanos);
            for (Attempt loser : pending.subList(0, pending.indexOf(winner))) {
                if (loser.endpoint.recordLostRace(loser.sentNanos)) {
                    policy.refundToken();
                    dispatcher.getEndpoints().suspectZoneIfSilent(loser.endpoint);
                }
            }
        }
        result.complete(body);
    }

    private void handleFailure(Attempt attempt, OrthantException failure) {
        ErrorCode code = failure.getCode();
        if (code == ErrorCode.TRANSPORT) {
            attempt.endpoint.suspect();
        }
        boolean isNotApplied = code == ErrorCode.OVERLOADED
                || HttpTransport.isConnectFailure(failure)
                || failure.getFailedRanges().equals(REJECTED_EVERYWHERE);
        OrthantException finalFailure = null;
        synchronized (this) {
            if (isFinished) {
                return;
            }
            pending.remove(attempt);
            recordFailure(failure, isNotApplied);
            if (!code.isRetryable()
                    || !dispatcher.isRetrying()
                    || (request.kind() == RequestKind.COMMAND && !isNotApplied)) {
                reportedFailure = failure;
                finalFailure = finishWithFailure();
            } else if (!pending.isEmpty()) {
                return;
            } else if (code != ErrorCode.TRANSPORT || !hasUntriedEndpoint()) {
                long backoffNanos = computeBackoffNanos(code);
                if (canRetry(code, backoffNanos)) {
                    setTimer(backoffNanos);
                    return;
                }
                finalFailure = finishWithFailure();
            }
        }
        if (finalFailure == null) {
            advance();
        } else {
            result.completeExceptionally(finalFailure);
        }
    }

    /** Keeps the most informative failure. One that says "nothing was applied" must not hide a partial write. */
    private void recordFailure(OrthantException failure, boolean isNotApplied) {
        if (!isNotApplied) {
            possiblyAppliedCount++;
        }
        boolean hidesNodeError = request.kind().isQuery() && failure.getCode() == ErrorCode.TRANSPORT;
        if (reportedFailure == null || !(hidesNodeError || (isNotApplied && possiblyAppliedCount > 0))) {
            reportedFailure = failure;
        }
    }

    private boolean hasUntriedEndpoint() {
        return dispatcher.getEndpoints().choose(tried) != null;
    }

    private boolean canRetry(ErrorCode code, long backoffNanos) {
        boolean isLimited = !request.kind().isDeduplicated() && code != ErrorCode.OVERLOADED;
        return System.nanoTime() + backoffNanos - deadlineNanos < 0 && !(isLimited && ++refusalCount >= MAX_REFUSALS);
    }

    private long computeBackoffNanos(ErrorCode code) {
        // A rejected query waits as long as Retry-After asks, so that retries do not add to the overload.
        long limit = code == ErrorCode.OVERLOADED && request.kind().isQuery()
                ? 2 * MAX_BACKOFF_NANOS
                : Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(backoffCount++, Byte.SIZE));
        return ThreadLocalRandom.current().nextLong(limit / 2, limit);
    }

    private void setTimer(long delayNanos) {
        if (timer != null) {
            timer.cancel(false);
        }
        timer = dispatcher.schedule(this::advance, delayNanos);
    }

    private void finish() {
        isFinished = true;
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private OrthantException finishWithFailure() {
        finish();
        OrthantException failure = reportedFailure;
        if (failure == null || (!pending.isEmpty() && possiblyAppliedCount == 0)) {
            String urls = pending.stream()
                    .map(attempt -> attempt.endpoint.url.toString())
                    .collect(Collectors.joining(", "));
            return dispatcher.isClosed()
                    ? new OrthantException(ErrorCode.TRANSPORT, "the client is closed")
                    : new OrthantException(
                            ErrorCode.TIMEOUT,
                            "no response from " + urls + " within "
                                    + request.timeout().toMillis() + " ms");
        }
        if (request.kind().isQuery() || possiblyAppliedCount + pending.size() <= 1) {
            return failure;
        }
        // "Rejected" describes one attempt, and another may have applied.
        List<FailedRange> ranges = failure.getFailedRanges().stream()
                .map(range -> new FailedRange(range.fromId(), range.toId(), FailedRange.Outcome.UNKNOWN))
                .toList();
        return new OrthantException(failure.getCode(), failure.getDetail(), ranges, failure.getCause());
    }
}
