package io.orthant.testkit.faults;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantClient;
import io.orthant.client.OrthantException;
import io.orthant.client.api.NodeInfo;
import io.orthant.client.api.RangeInfo;
import io.orthant.testkit.history.Event;
import io.orthant.testkit.history.History;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.random.RandomGenerator;

/** Splits and moves random ranges. */
final class AdminWorkload {
    private static final Duration TIMEOUT = Duration.ofSeconds(15);
    /** Ranges never merge, so splits are rarer than moves, to last through the test. */
    private static final double SPLIT_SHARE = 0.3;

    private final OrthantClient client;
    private final History history;
    private final Deque<Long> remainingSplitIds;
    private final ReentrantReadWriteLock suspension = new ReentrantReadWriteLock(true);
    private final AtomicInteger splitCount = new AtomicInteger();
    private final AtomicInteger moveCount = new AtomicInteger();

    AdminWorkload(OrthantClient client, History history, IdLayout layout, long seed) {
        this.client = client;
        this.history = history;
        List<Long> splitIds =
                new ArrayList<>(layout.listChunkStarts().skip(1).boxed().toList());
        Collections.shuffle(splitIds, new SplittableRandom(seed));
        remainingSplitIds = new ConcurrentLinkedDeque<>(splitIds);
    }

    /** Returns the splits that made a new boundary. */
    int getSplitCount() {
        return splitCount.get();
    }

    int getMoveCount() {
        return moveCount.get();
    }

    void runOperation() {
        suspension.readLock().lock();
        try {
            RandomGenerator random = ThreadLocalRandom.current();
            Long splitId = random.nextDouble() < SPLIT_SHARE ? remainingSplitIds.poll() : null;
            if (splitId != null) {
                splitRange(splitId);
            } else {
                moveRange(random);
            }
        } catch (OrthantException exception) {
            recordAction("admin operation failed: " + exception.getMessage());
            // The list of ranges may be stale, which makes a move invalid.
            if (exception.getCode() == ErrorCode.INTERNAL) {
                history.addViolation("unexpected error of an admin operation: " + exception.getMessage());
            }
        } finally {
            suspension.readLock().unlock();
        }
    }

    /** Runs {@code task} while this workload changes no range. */
    void runSuspended(Runnable task) {
        suspension.writeLock().lock();
        try {
            task.run();
        } finally {
            suspension.writeLock().unlock();
        }
    }

    private void splitRange(long atId) {
        if (client.getRanges().stream().noneMatch(range -> range.fromId() == atId)) {
            client.getAdmin().withTimeout(TIMEOUT).split(atId);
            splitCount.incrementAndGet();
            recordAction("split at " + atId);
        }
    }

    private void moveRange(RandomGenerator random) {
        List<RangeInfo> ranges = client.getRanges();
        RangeInfo range = ranges.get(random.nextInt(ranges.size()));
        List<String> targets = client.getNodes().stream()
                .filter(node -> node.state().equals("up"))
                .map(NodeInfo::nodeId)
                .filter(nodeId -> !range.replicas().contains(nodeId))
                .toList();
        if (!targets.isEmpty() && !range.replicas().isEmpty()) {
            String source = range.replicas().get(random.nextInt(range.replicas().size()));
            String target = targets.get(random.nextInt(targets.size()));
            client.getAdmin().withTimeout(TIMEOUT).move(range.rangeId(), source, target);
            moveCount.incrementAndGet();
            recordAction("moved range " + range.rangeId() + " from " + source + " to " + target);
        }
    }

    private void recordAction(String description) {
        history.addEvent(new Event.Action(System.nanoTime(), description));
    }
}
