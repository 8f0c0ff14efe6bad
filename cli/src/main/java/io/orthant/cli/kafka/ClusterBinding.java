package io.orthant.cli.kafka;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Ties a consumer group's offsets to the cluster that acknowledged the records. Another cluster, such as one restored from a
 * backup, lacks some records before those offsets, so continuing there would skip them silently.
 */
final class ClusterBinding {
    /** Notices a cluster that was replaced behind the same URLs while no record arrives. */
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Supplier<CompletableFuture<String>> clusterIdFetcher;
    private final String clusterId;
    private CompletableFuture<String> latestClusterId;
    private long nextCheckNanos = System.nanoTime();

    ClusterBinding(Supplier<CompletableFuture<String>> clusterIdFetcher) {
        this.clusterIdFetcher = clusterIdFetcher;
        latestClusterId = clusterIdFetcher.get();
        clusterId = awaitClusterId(latestClusterId);
    }

    String getClusterId() {
        return clusterId;
    }

    /** Blocks until the cluster has confirmed its ID. */
    void confirmCluster() {
        requireSameCluster(awaitClusterId(clusterIdFetcher.get()));
    }

    /** Does not block, and ignores a cluster that is unreachable. */
    void checkCluster() {
        if (latestClusterId.state() == Future.State.SUCCESS) {
            requireSameCluster(latestClusterId.resultNow());
        } else if (latestClusterId.state() == Future.State.FAILED
                && OrthantException.from(latestClusterId.exceptionNow()).getCode() == ErrorCode.WRONG_CLUSTER) {
            throw createMismatchError();
        }
        if (latestClusterId.isDone() && System.nanoTime() - nextCheckNanos >= 0) {
            nextCheckNanos = System.nanoTime() + CHECK_PERIOD_NANOS;
            latestClusterId = clusterIdFetcher.get();
        }
    }

    private static String awaitClusterId(CompletableFuture<String> response) {
        try {
            return response.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }

    /** Accepts null, for an offset that an operator has set on purpose. */
    void requireSameCluster(@Nullable String otherClusterId) {
        if (otherClusterId != null && !clusterId.equals(otherClusterId)) {
            throw createMismatchError();
        }
    }

    static KafkaException createMismatchError() {
        return new KafkaException("the offsets of this --group belong to another Orthant cluster, so this one may lack"
                + " earlier records; use a new --group, or reset the offsets to before the backup");
    }
}
