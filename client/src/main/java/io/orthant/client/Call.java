package io.orthant.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one request: the first, hedges while it is late, and retries after failures. The first success or
 * permanent error ends the call, except that a write's refusal waits for the other attempts. Attempts that lost are left to
 * finish, because cancelling closes their connections. Those of a cancelled call, a failed write or an export are aborted.
 */
final class Call {
    /** Lets the node's own timeout error, which names the failed ranges, arrive before the client gives up. */
    private static final long GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private static final long CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** A third attempt covers a hedge that was sent to another failed node. More follow only if all are suspected. */
    private static final int MAX_CONCURRENT_ATTEMPTS = 3;

    /** When this many nodes refuse a query, the cause is in the cluster, and the caller should learn it promptly. */
    private static final int MAX_REFUSALS = 3;

    /** Broken connections that are followed by an attempt at once. A proxy reports an overloaded node like one. */
    private static final int MAX_FREE_FAILOVERS = 3;

    /** Checking again after this fraction of a call's age adds at most a quarter to its latency. */
    private static final int RECHECK_AGE_DIVISOR = 4;

    /** A liveness check waits in no queue of queries, so its timeout does not follow their latency beyond this. */
    private static final long MAX_CHECK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** The answer of a node that is starting or cut off. */
    private static final List<FailedRange> REJECTED_EVERYWHERE =
            List.of(new FailedRange(0, null, FailedRange.Outcome.REJECTED));

    private record Attempt(
            Endpoint endpoint,
            long sentNanos,
            CompletableFuture<byte[]> response,
            @Nullable SpooledBody spool) {
        void abortAttempt() {
            response.cancel(false);
            if (spool != null) {
                spool.close();
            }
        }

        long getIdleNanos() {
            return spool == null ? Long.MAX_VALUE : spool.getIdleNanos();
        }

        long getReceivedByteCount() {
            return spool == null ? 0 : spool.getByteCount();
        }
    }

    private final Dispatcher dispatcher;
    private final Request request;
    private final List<Endpoint> preferred;
    private final HedgePolicy policy;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private final List<Attempt> pending = new ArrayList<>(2);
    private final List<Endpoint> tried = new ArrayList<>(2);
    private long deadlineNanos;
    private @Nullable Future<?> timer;
    private volatile @Nullable Attempt winningAttempt;

    /** A node's refusal of a write. It is the call's outcome only if no other attempt has applied or can apply. */
    private @Nullable OrthantException refusal;

    private @Nullable OrthantException reportedFailure;
    private boolean isFinished;
    private int possiblyAppliedCount;
    private int refusalCount;
    private int backoffCount;
    private int failoverCount;

    /** The failure whose retry is waiting for its backoff or for a token of the {@link RetryBudget}. */
    private @Nullable ErrorCode retriedCode;

    private boolean hasRetryToken;
    private boolean isInBacklog;

    Call(Dispatcher dispatcher, Request request, List<Endpoint> preferred) {
        this.dispatcher = dispatcher;
        this.request = request;
        this.preferred = preferred;
        policy = dispatcher.getPolicy(request.kind());
        deadlineNanos = System.nanoTime() + request.timeout().toNanos();
    }

    CompletableFuture<byte[]> start() {
        result.whenComplete((body, failure) -> {
            if (failure != null) {
                handleCancellation();
            }
        });
        advance();
        return result;
    }

    /** Returns the body of an export part, once the call has succeeded. */
    SpooledBody getSpooledResult() {
        return Objects.requireNonNull(Objects.requireNonNull(winningAttempt).spool);
    }

    /** Returns the node that has answered, once the call has succeeded. */
    Endpoint getWinningEndpoint() {
        return Objects.requireNonNull(winningAttempt).endpoint;
    }

    /** Does nothing if the call itself has reported the failure. */
    private synchronized void handleCancellation() {
        if (!isFinished) {
            finish();
            abortPendingAttempts();
        }
    }

    private void abortPendingAttempts() {
        List.copyOf(pending).forEach(Attempt::abortAttempt);
    }

    /** Extends the deadline while a response arrives, and aborts other transfers of it. Returns whether one is arriving. */
    private boolean trackProgress(long now) {
        long idleNanos = pending.stream().mapToLong(Attempt::getIdleNanos).min().orElse(Long.MAX_VALUE);
        if (idleNanos == Long.MAX_VALUE) {
            return false;
        }
        deadlineNanos += Math.max(0, now - idleNanos + request.timeout().toNanos() - deadlineNanos);
        List<Attempt> active = pending.stream()
                .filter(attempt -> attempt.getIdleNanos() < policy.getDelayNanos())
                .toList();
        Attempt leader = active.stream()
                .max(Comparator.comparingLong(Attempt::getReceivedByteCount))
                .orElse(null);
        for (Attempt attempt : active) {
            if (!attempt.equals(leader)) {
                pending.remove(attempt);
                attempt.abortAttempt();
            }
        }
        return leader != null;
    }

    /** Sends the next attempt if one is due, and sets the timer. Runs at the start, after a failure and on the timer. */
    private void advance() {
        Attempt attempt = null;
        Duration attemptRemaining;
        OrthantException failure = null;
        synchronized (this) {
            if (isFinished || result.isDone()) {
                return;
            }
            long now = System.nanoTime();
            boolean isReceiving = request.kind() == RequestKind.EXPORT_PART && trackProgress(now);
            attemptRemaining = Duration.ofNanos(Math.max(0, deadlineNanos - now));
            long remainingNanos = deadlineNanos + GRACE_NANOS - now;
            if (remainingNanos <= 0 || dispatcher.isClosed()) {
                if (abortsOnFailure()) {
                    pending.forEach(late -> late.endpoint.suspect());
                }
                failure = finishWithFailure();
            } else if (refusal != null) {
                setTimer(remainingNanos);
            } else if (isReceiving) {
                setTimer(Math.min(policy.getDelayNanos(), remainingNanos));
            } else if (retriedCode != null && !dispatcher.getRetryBudget().tryAcquireToken()) {
                failure = tryScheduleRetry(retriedCode, Duration.ZERO) ? null : finishWithFailure();
            } else {
                hasRetryToken |= retriedCode != null;
                retriedCode = null;
                boolean canHedge = dispatcher.isHedging() && request.kind() != RequestKind.COMMAND;
                boolean isDue = (canHedge || pending.isEmpty()) && (now - deadlineNanos < 0 || tried.isEmpty());
                attempt = isDue ? createAttempt(now) : null;
                setTimer(canHedge ? Math.min(computeHedgeDelayNanos(attempt, now), remainingNanos) : remainingNanos);
            }
        }
        if (failure != null) {
            result.completeExceptionally(failure);
        } else if (attempt != null && request.kind() == RequestKind.COMMAND) {
            sendToAnsweringNode(attempt, attemptRemaining);
        } else if (attempt != null) {
            send(attempt, attemptRemaining);
        }
    }

    /** A command is not hedged, so a silent node would stall it for minutes. Some commands are for nodes that are not ready. */
    private void sendToAnsweringNode(Attempt planned, Duration remaining) {
        dispatcher.findAnsweringEndpoint(planned.endpoint, "/healthz").thenAccept(endpoint -> {
            Attempt attempt = new Attempt(endpoint, System.nanoTime(), planned.response, null);
            synchronized (this) {
                if (isFinished) {
                    return;
                }
                pending.set(pending.indexOf(planned), attempt);
                tried.add(endpoint);
            }
            send(attempt, remaining);
        });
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
        } else if (reportedFailure != null) {
            dispatcher.recordRetry();
        }
        Attempt attempt = new Attempt(
                endpoint,
                now,
                new CompletableFuture<>(),
                request.kind() == RequestKind.EXPORT_PART ? new SpooledBody() : null);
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

    private void send(Attempt attempt, Duration remaining) {
        // The timer ends the call first. This limit then closes the connection, which cancels the query on the node.
        Duration timeout = remaining.plusNanos(GRACE_NANOS + CLOSE_DELAY_NANOS);
        attempt.response.whenComplete((body, failure) -> {
            if (failure == null) {
                handleSuccess(attempt, body);
            } else if (!attempt.response.isCancelled()) {
                handleFailure(attempt, OrthantException.from(failure));
            }
        });
        dispatcher
                .getTransport()
                .send(
                        attempt.endpoint.url,
                        request.withRemainingTime(remaining),
                        timeout,
                        attempt.spool,
                        attempt.response);
    }

    private void handleSuccess(Attempt winner, byte[] body) {
        synchronized (this) {
            if (isFinished || !pending.contains(winner)) {
                return;
            }
            finish();
            winner.endpoint.recordWin();
            dispatcher.recordSuccess(request, System.nanoTime() - winner.sentNanos);
            dispatcher.getRetryBudget().recordSuccess(hasRetryToken);
            for (Attempt loser : pending.subList(0, pending.indexOf(winner))) {
                if (loser.endpoint.recordLostRace(loser.sentNanos)) {
                    policy.refundToken();
                    dispatcher.getEndpoints().suspectZoneIfSilent(loser.endpoint);
                }
            }
            winningAttempt = winner;
            if (winner.spool != null) {
                pending.remove(winner);
                abortPendingAttempts();
            }
        }
        result.complete(body);
    }

    private void handleFailure(Attempt attempt, OrthantException failure) {
        attempt.abortAttempt();
        ErrorCode code = failure.getCode();
        if (code == ErrorCode.TRANSPORT) {
            attempt.endpoint.suspect();
        }
        boolean isNotApplied = code == ErrorCode.OVERLOADED
                || HttpTransport.isConnectFailure(failure)
                || isRejectedEverywhere(failure);
        OrthantException finalFailure = null;
        synchronized (this) {
            if (isFinished || !pending.remove(attempt)) {
                return;
            }
            // A conflict and an internal error do not claim that nothing was applied.
            if (request.kind().isDeduplicated()
                    && !code.isRetryable()
                    && code != ErrorCode.CONFLICT
                    && code != ErrorCode.INTERNAL) {
                refusal = failure;
            } else {
                recordFailure(failure, isNotApplied);
            }
            if (code == ErrorCode.CONFLICT || code == ErrorCode.INTERNAL) {
                refusal = null;
            }
            if (refusal != null) {
                if (!pending.isEmpty()) {
                    return;
                }
                finalFailure = finishWithFailure();
            } else if (!code.isRetryable()
                    || !dispatcher.isRetrying()
                    || (request.kind() == RequestKind.COMMAND && !isNotApplied)) {
                if (!isNotApplied || request.kind().isQuery()) {
                    reportedFailure = failure;
                }
                finalFailure = finishWithFailure();
            } else if (!pending.isEmpty()) {
                return;
            } else if (!canFailOver(failure)) {
                if (canRetry(code) && tryScheduleRetry(code, failure.getRetryAfter())) {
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

    static boolean isRejectedEverywhere(OrthantException failure) {
        return failure.getFailedRanges().equals(REJECTED_EVERYWHERE);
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

    /** Returns whether the next attempt needs neither a backoff nor a token. */
    private boolean canFailOver(OrthantException failure) {
        return failure.getCode() == ErrorCode.TRANSPORT
                && (HttpTransport.isConnectFailure(failure) || failoverCount++ < MAX_FREE_FAILOVERS)
                && dispatcher.getEndpoints().choose(tried) != null;
    }

    private boolean canRetry(ErrorCode code) {
        if (code == ErrorCode.OVERLOADED) {
            isInBacklog = isInBacklog || dispatcher.getRetryBudget().tryEnterBacklog();
            return isInBacklog;
        }
        return request.kind().isDeduplicated() || ++refusalCount < MAX_REFUSALS;
    }

    /** Returns false if the retry would start after the deadline. */
    private boolean tryScheduleRetry(ErrorCode code, Duration retryAfter) {
        long backoffNanos = retryAfter.toNanos() + computeBackoffNanos(code);
        if (System.nanoTime() + backoffNanos - deadlineNanos >= 0) {
            return false;
        }
        retriedCode = code;
        setTimer(backoffNanos);
        return true;
    }

    /** Returns the random delay that a retry adds to {@code Retry-After}. */
    private long computeBackoffNanos(ErrorCode code) {
        if (code == ErrorCode.OVERLOADED && request.kind() != RequestKind.COMMAND) {
            // Refused requests are many, and must not return together.
            return ThreadLocalRandom.current().nextLong(MAX_BACKOFF_NANOS);
        }
        long limit = Math.min(MAX_BACKOFF_NANOS, MIN_BACKOFF_NANOS << Math.min(backoffCount++, Byte.SIZE));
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
        if (isInBacklog) {
            isInBacklog = false;
            dispatcher.getRetryBudget().leaveBacklog();
        }
        if (timer != null) {
            timer.cancel(false);
        }
    }

    private boolean abortsOnFailure() {
        return !request.kind().isQuery() || request.kind() == RequestKind.EXPORT_PART;
    }

    private OrthantException finishWithFailure() {
        finish();
        if (abortsOnFailure()) {
            abortPendingAttempts();
        }
        if (refusal != null) {
            return pending.isEmpty() && possiblyAppliedCount == 0
                    ? refusal
                    : new OrthantException(
                            ErrorCode.TIMEOUT,
                            "the outcome is unknown: one attempt may have applied or may still apply, and another was refused with "
                                    + refusal.getMessage(),
                            List.of(new FailedRange(0, null, FailedRange.Outcome.UNKNOWN)),
                            refusal);
        }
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
        return new OrthantException(failure.getCode(), failure.getDetail(), ranges, failure.getCause())
                .withRetryAfter(failure.getRetryAfter());
    }
}
