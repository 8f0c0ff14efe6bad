package io.orthant.server.rpc;

/**
 * A token bucket that limits retries, hedges or probes to a share of the requests that have earned tokens, so that they cannot
 * sustain an overload. It starts full. Only the event loop may call it.
 */
public final class RetryBudget {
    private final double maxTokens;
    private double tokens;

    public RetryBudget(double maxTokens) {
        this.maxTokens = maxTokens;
        tokens = maxTokens;
    }

    public void addTokens(double amount) {
        tokens = Math.min(maxTokens, tokens + amount);
    }

    /** Takes one token, or returns false if there is none. */
    public boolean tryTakeToken() {
        if (tokens < 1) {
            return false;
        }
        tokens--;
        return true;
    }
}
