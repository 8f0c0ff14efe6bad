package io.orthant.client;

/** Limits extra requests to a share of the caller's own. It starts full. Thread-safe. */
final class TokenBucket {
    private final double maxTokens;
    private double tokens;

    TokenBucket(double maxTokens) {
        this.maxTokens = maxTokens;
        tokens = maxTokens;
    }

    synchronized void addTokens(double count) {
        tokens = Math.min(maxTokens, tokens + count);
    }

    synchronized boolean tryAcquireToken() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
