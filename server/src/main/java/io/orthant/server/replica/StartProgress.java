package io.orthant.server.replica;

import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.range.ReplicaTicks;
import io.orthant.server.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a starting node from its first vote until it is ready. Its replicas take part in Raft while they load their tags, and then
 * apply the entries that they have missed. Only the event loop may call it.
 */
final class StartProgress {
    private static final Logger LOGGER = LoggerFactory.getLogger(StartProgress.class);

    private final ReplicaRegistry host;
    private final EventLoop loop;
    private int loadingCount;
    private boolean hasCaughtUp;

    StartProgress(ReplicaRegistry host) {
        this.host = host;
        loop = host.getEnvironment().loop();
    }

    /** Returns whether some replica has yet to load its tags. */
    boolean isLoading() {
        return loadingCount > 0;
    }

    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    /** Returns what the end of one replica's load must run. All loads start together. */
    Runnable beginLoad() {
        loadingCount++;
        long startNanos = loop.getNanoTime();
        return () -> {
            if (--loadingCount == 0) {
                LOGGER.info(
                        "Loaded the tags of the replicas in {} ms",
                        Duration.ofNanos(loop.getNanoTime() - startNanos).toMillis());
            }
        };
    }

    /** Waits for the replicas that exist now. {@code timeout} starts when they are loaded. */
    void awaitCatchUp(Duration timeout) {
        pollCatchUp(
                new ArrayList<>(
                        host.getReplicas().stream().map(Replica::getRangeId).toList()),
                timeout,
                loop.getNanoTime());
    }

    private void pollCatchUp(List<Long> laggingRangeIds, Duration timeout, long startNanos) {
        laggingRangeIds.removeIf(rangeId -> {
            Replica replica = host.findReplica(rangeId);
            return replica == null
                    || (replica.getLeaderNodeId() != null
                            && !replica.getRaft().isRecovering()
                            && replica.getAppliedIndex() >= replica.getRaft().getAttestedIndex());
        });
        if (!isLoading() && (laggingRangeIds.isEmpty() || loop.getNanoTime() - startNanos >= timeout.toNanos())) {
            hasCaughtUp = true;
        } else {
            long nextStartNanos = isLoading() ? loop.getNanoTime() : startNanos;
            loop.schedule(ReplicaTicks.TICK_NANOS, () -> pollCatchUp(laggingRangeIds, timeout, nextStartNanos));
        }
    }
}
