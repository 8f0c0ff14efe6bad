package io.orthant.server.security;

import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fetches the metadata after each start and each pause of this process, since it may have missed a revocation. */
final class MetadataFreshness {
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Shorter than a revocation waits for a node, so a shorter pause cannot make it miss one. */
    private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final ClusterAdmin admin;
    private volatile @Nullable CompletableFuture<Void> lastFetch;
    private volatile long lastTickNanos;

    MetadataFreshness(EventLoop loop, ClusterAdmin admin) {
        this.loop = loop;
        this.admin = admin;
    }

    void start() {
        loop.execute(this::fetchIfStale);
        loop.repeat(TICK_NANOS, this::fetchIfStale);
    }

    /** Any thread may call it. The future is normally complete, and fails as {@link ClusterAdmin#fetchMetadata} does. */
    CompletableFuture<Void> awaitFreshness() {
        boolean isPaused = loop.getNanoTime() - lastTickNanos > PAUSE_NANOS;
        CompletableFuture<Void> fetch = lastFetch;
        return isPaused || fetch == null || fetch.state() != Future.State.SUCCESS
                ? CompletableFuture.supplyAsync(this::fetchIfStale, loop).thenCompose(result -> result)
                : fetch;
    }

    private CompletableFuture<Void> fetchIfStale() {
        long nowNanos = loop.getNanoTime();
        CompletableFuture<Void> fetch = lastFetch;
        if (fetch == null || fetch.isCompletedExceptionally() || nowNanos - lastTickNanos > PAUSE_NANOS) {
            fetch = admin.fetchMetadata();
            lastFetch = fetch;
        }
        // Written last and read first, so that no thread sees a new tick with the fetch from before a pause.
        lastTickNanos = nowNanos;
        return fetch;
    }
}
