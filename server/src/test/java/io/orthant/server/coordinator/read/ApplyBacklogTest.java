package io.orthant.server.coordinator.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.expression.TagSet;
import io.orthant.client.api.CountResponse;
import io.orthant.server.coordinator.read.ReadCluster.TestNode;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.fanout.FanOut;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Scheduler;
import io.orthant.server.runtime.Workers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Counts of another tag while the committed {@code Stage} step of a prefix replace waits for a worker on every replica. */
class ApplyBacklogTest {
    /** Long enough to suspect a node, and too short for an election. */
    private static final Duration PAUSE_DURATION = Duration.ofMillis(100);

    /** Exceeds the second for which a replica lets a read wait. */
    private static final Duration WRITE_TASK_DURATION = Duration.ofSeconds(2);

    private final Queue<Runnable> blockedWriteTasks = new ArrayDeque<>();
    private boolean blocksWriteTasks;
    private ReadCluster cluster;
    private TestNode leader;
    private TestNode entryNode;

    @BeforeEach
    void startReplace() {
        cluster = new ReadCluster(1, 3, FanOut.DEFAULT, false, 0, 512L << 20, this::interceptWriteTasks);
        cluster.addUsers("buyer", 1);
        cluster.addUsers("city:1", 1);
        leader = cluster.getNode(
                Objects.requireNonNull(cluster.listRanges().getFirst().leaderNodeId()));
        entryNode = cluster.getNodeExcept(List.of(leader.getNodeId()));
        cluster.simulation.awaitResult(startCount());
        blocksWriteTasks = true;
        CompletableFuture<?> _ = entryNode
                .tags()
                .beginReplacement(TagSet.ofPrefix("city:"), WriteOptions.withTimeout(Duration.ofSeconds(30)));
        cluster.simulation.waitUntil(() -> blockedWriteTasks.size() == cluster.nodes.size(), Duration.ofSeconds(1));
    }

    @Test
    void countOnTheLeaderAwaitsNoWriteTask() {
        assertThat(countAwaitedWriteTasks(startCount())).isZero();
    }

    @Test
    void countAfterAShortPauseOfTheLeaderAwaitsNoWriteTask() {
        leader.process().pause();
        // The first count makes entryNode suspect the leader, so the second starts on a follower.
        CompletableFuture<?> _ = startCount();
        cluster.simulation.runFor(PAUSE_DURATION);
        CompletableFuture<CountResponse> count = startCount();
        leader.process().resume();

        assertThat(countAwaitedWriteTasks(count)).isZero();
    }

    private CompletableFuture<CountResponse> startCount() {
        return entryNode.queries().count("buyer", new ReadOptions(IdInterval.ALL, false, 30_000));
    }

    /** Returns how many of {@link #blockedWriteTasks} must run before {@code count} completes. */
    private int countAwaitedWriteTasks(CompletableFuture<CountResponse> count) {
        int taskCount = 0;
        cluster.simulation.runFor(WRITE_TASK_DURATION);
        while (!count.isDone()) {
            blockedWriteTasks.remove().run();
            taskCount++;
            cluster.simulation.runFor(WRITE_TASK_DURATION);
        }
        assertThat(count.join().count()).isEqualTo(1);
        return taskCount;
    }

    private Environment interceptWriteTasks(Environment original) {
        Workers workers = new Workers() {
            @Override
            public void execute(Priority priority, Runnable task) {
                if (blocksWriteTasks && priority == Priority.WRITE) {
                    blockedWriteTasks.add(() -> original.workers().execute(priority, task));
                } else {
                    original.workers().execute(priority, task);
                }
            }

            @Override
            public Scheduler getScheduler() {
                return original.workers().getScheduler();
            }

            @Override
            public int getParallelism() {
                return original.workers().getParallelism();
            }
        };
        return new Environment(
                original.nodeId(),
                original.loop(),
                workers,
                original.disk(),
                original.anchors(),
                original.random(),
                original.metrics(),
                original.memory(),
                original.nativeHeap(),
                original.fatalErrorHandler());
    }
}
