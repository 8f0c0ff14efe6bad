package io.orthant.server.coordinator.read.repeats;

import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.MemoryUse;
import io.orthant.server.transport.Transport;
import java.util.concurrent.TimeUnit;

/**
 * Remembers the last result of each recent count on each replica of this node, with the position in the replica's edit stream at
 * which it held. A repeat then evaluates only the rows whose tags were edited since, before and after those edits.
 *
 * <p>That replaces the work of a scan, and nothing else: the result is the count of the leased version, which the read rules judge as
 * usual. Any stored count may be lost at any time. The replicas of a range pass their counts to each other, so a repeat may go to any of
 * them. See journal/repeated-counts.md. Any thread may call it.
 */
public final class RepeatedCounts {
    private static final long CLEANUP_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final EventLoop loop;
    private final LocalReplicas replicas;
    private final CountHistories histories;
    private final CountExchange exchange;

    public RepeatedCounts(Environment environment, Transport transport, LocalReplicas replicas) {
        this.replicas = replicas;
        loop = environment.loop();
        histories = new CountHistories(environment.getPool(MemoryUse.REPEATED_COUNTS));
        exchange = new CountExchange(environment, transport, replicas, histories);
    }

    /** Only the event loop may call it. */
    public void start() {
        exchange.start();
        removeObsoleteCounts();
    }

    public CountHistory getHistory(String expression) {
        return histories.getHistory(CountKey.of(expression), loop.getNanoTime());
    }

    /** {@code view} must be leased, and be a version that its replica has published. */
    public RangeCounts openRange(ReadView view) {
        return new RangeCounts(
                exchange, view, histories.getReplicaIndex(view.descriptor().getRangeId()), loop.getNanoTime());
    }

    private void removeObsoleteCounts() {
        histories.removeObsolete(replicas.getReplicas().size(), loop.getNanoTime());
        loop.schedule(CLEANUP_PERIOD_NANOS, this::removeObsoleteCounts);
    }
}
