package io.orthant.cli.kafka;

import io.orthant.client.OrthantException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Ties a consumer group's offsets to the cluster that acknowledged the records. Another cluster, such as one restored from a
 * backup, lacks some records before those offsets, so continuing there would skip them silently.
 */
final class ClusterBinding {
    private static final String METADATA_PREFIX = "orthant-cluster=";

    /** Notices a cluster that was replaced behind the same URLs; its commits meanwhile still name the old one. */
    private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Supplier<CompletableFuture<String>> clusterIdFetcher;
    private final String metadata;
    private CompletableFuture<String> latestClusterId;
    private long nextCheckNanos = System.nanoTime();

    ClusterBinding(Supplier<CompletableFuture<String>> clusterIdFetcher) {
        this.clusterIdFetcher = clusterIdFetcher;
        latestClusterId = clusterIdFetcher.get();
        try {
            metadata = METADATA_PREFIX + latestClusterId.join();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        }
    }

    OffsetAndMetadata createCommit(OffsetAndMetadata position) {
        return new OffsetAndMetadata(position.offset(), position.leaderEpoch(), metadata);
    }

    /** Accepts offsets without this class's metadata, since an operator has set those on purpose. */
    void checkCommits(Map<TopicPartition, ? extends @Nullable OffsetAndMetadata> commits) {
        for (OffsetAndMetadata commit : commits.values()) {
            if (commit != null && commit.metadata().startsWith(METADATA_PREFIX)) {
                requireSameCluster(commit.metadata());
            }
        }
    }

    /** Does not block, and ignores a cluster that is unreachable. */
    void checkCluster() {
        if (latestClusterId.state() == Future.State.SUCCESS) {
            requireSameCluster(METADATA_PREFIX + latestClusterId.resultNow());
        }
        if (latestClusterId.isDone() && System.nanoTime() - nextCheckNanos >= 0) {
            nextCheckNanos = System.nanoTime() + CHECK_PERIOD_NANOS;
            latestClusterId = clusterIdFetcher.get();
        }
    }

    private void requireSameCluster(String otherMetadata) {
        if (!metadata.equals(otherMetadata)) {
            throw new KafkaException(
                    "the offsets of this --group belong to another Orthant cluster, so this one may lack"
                            + " earlier records; use a new --group, or reset the offsets to before the backup");
        }
    }
}
