package io.orthant.client;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the retries of a client from multiplying an overload. A retry takes a token, and returns it if it succeeds, so only
 * failed retries are limited. A call without a token waits for one until its timeout. Thread-safe. See
 * journal/client-retry-budget.md.
 */
final class RetryBudget {
    static final int MAX_TOKENS = 50;

    /** The backlog of refused calls, which delays the recovery from an overload. Further ones fail at once. */
    static final int MAX_REFUSED_CALLS = 512;

    private static final double TOKENS_PER_SUCCESS = 0.1;

    /** Lets ten calls retry at the longest backoff while nothing succeeds. */
    private static final double TOKENS_PER_SECOND = 10;

    private final TokenBucket tokens = new TokenBucket(MAX_TOKENS);
    private final Semaphore refusedCalls = new Semaphore(MAX_REFUSED_CALLS);
    private long refillNanos = System.nanoTime();

    synchronized boolean tryAcquireToken() {
        long now = System.nanoTime();
        tokens.addTokens(TOKENS_PER_SECOND * (double) (now - refillNanos) / (double) TimeUnit.SECONDS.toNanos(1));
        refillNanos = now;
        return tokens.tryAcquireToken();
    }

    void recordSuccess(boolean hasToken) {
        tokens.addTokens(TOKENS_PER_SUCCESS + (hasToken ? 1 : 0));
    }

    /** Returns whether a call that got 429 may wait for a retry. If so, it calls {@link #leaveBacklog} when it ends. */
    boolean tryEnterBacklog() {
        return refusedCalls.tryAcquire();
    }

    void leaveBacklog() {
        refusedCalls.release();
    }
}
