package io.orthant.server.coordinator.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.runtime.DecayingSum;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.FairQuota;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets each client have as many queries in progress as the cluster has lately completed for it in {@link #TARGET_NANOS},
 * plus an allowance. That keeps the replicas busy and their queues short (Little's law). The excess waits here, where it
 * delays no other client, and is refused if it keeps arriving. Only the event loop may call it.
 */
final class ClientQueues {
    /** The latency to which one client can raise that of the others, apart from its allowance. */
    private static final long TARGET_NANOS = MILLISECONDS.toNanos(150);

    /** The fraction of its limit that an overloaded queue keeps while another client has queries in progress. */
    private static final double CONTENDED_FRACTION = 1 / 3.0;

    /** A node's part of a burst starts at once. */
    private static final int ALLOWANCE = 64;

    /** The allowance of all overloaded queues together. */
    private static final int OVERLOAD_ALLOWANCE = 12;

    /** A queue that is not draining after this long is overloaded. A failover ends sooner. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(1_000);

    /** An overloaded queue refuses the queries that would wait longer than this. */
    private static final long MAX_OVERLOAD_WAIT_NANOS = MILLISECONDS.toNanos(50);

    /** So that 300 analysts who share a token, with one query each, are not refused unless they would time out. */
    private static final int MIN_CLUSTER_QUERY_COUNT = 384;

    /** Several bursts of 300, and a few MB of requests (I8). */
    private static final int MAX_QUERY_COUNT = 2_400;

    private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

    /**
     * Selects a queue. Counts do not wait for the client's wide queries, nor for its queries over other IDs, whose ranges may
     * be unavailable (P4).
     */
    record Key(long clientId, boolean isCheap, IdInterval interval) {}

    /**
     * Exactly one of the callbacks runs.
     *
     * @param starter receives an action to run, in a later task, when the query has ended
     */
    record Query(long deadlineNanos, BooleanSupplier isAbandoned, Consumer<Runnable> starter, Runnable refuser) {}

    private record Waiter(Query query, long arrivalNanos) {}

    private final EventLoop loop;
    private final FairQuota quota = new FairQuota(MAX_QUERY_COUNT);
    private final Map<Key, QueryQueue> queues = new HashMap<>();
    private final Set<QueryQueue> backloggedQueues = new LinkedHashSet<>();
    private boolean isPolling;

    ClientQueues(EventLoop loop) {
        this.loop = loop;
    }

    void submitQuery(Key key, Query query, int nodeCount) {
        if (quota.hasRoom(key.clientId(), 1)) {
            queues.computeIfAbsent(key, QueryQueue::new).addQuery(query, nodeCount);
        } else {
            query.refuser().run();
        }
    }

    private void schedulePoll() {
        if (!isPolling) {
            isPolling = true;
            loop.schedule(POLL_NANOS, () -> {
                isPolling = false;
                List.copyOf(backloggedQueues).forEach(QueryQueue::startQueries);
            });
        }
    }

    private final class QueryQueue {
        private final Key key;
        private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(2);
        private final DecayingSum completions = new DecayingSum(TARGET_NANOS, loop.getNanoTime());
        private long backlogStartNanos;
        private int peakWaiterCount;
        private long lastRefusalNanos = loop.getNanoTime() - OVERLOAD_NANOS;
        private int activeCount;

        QueryQueue(Key key) {
            this.key = key;
        }

        void addQuery(Query query, int nodeCount) {
            long now = loop.getNanoTime();
            double maxWaiterCount = getLimit(now) * (double) MAX_OVERLOAD_WAIT_NANOS / (double) TARGET_NANOS;
            if (isOverloaded(now)
                    && waiters.size() > Math.max(maxWaiterCount, OVERLOAD_ALLOWANCE)
                    && (activeCount + waiters.size()) * nodeCount >= MIN_CLUSTER_QUERY_COUNT) {
                lastRefusalNanos = now;
                query.refuser().run();
                return;
            }
            quota.addAmount(key.clientId(), 1);
            waiters.add(new Waiter(query, now));
            startQueries();
        }

        void startQueries() {
            long now = loop.getNanoTime();
            double limit = getLimit(now);
            while (!waiters.isEmpty()) {
                Waiter waiter = waiters.element();
                Query query = waiter.query();
                // With less than half of its timeout left, a query would probably time out after most of its work.
                boolean isLate = now - waiter.arrivalNanos() > Math.max(POLL_NANOS, query.deadlineNanos() - now);
                if (isLate || query.isAbandoned().getAsBoolean()) {
                    quota.addAmount(key.clientId(), -1);
                    waiters.remove().query().refuser().run();
                } else if (activeCount < limit) {
                    activeCount++;
                    waiters.remove().query().starter().accept(this::finishQuery);
                } else {
                    break;
                }
            }
            if (waiters.isEmpty()) {
                backloggedQueues.remove(this);
                peakWaiterCount = 0;
                if (activeCount == 0) {
                    queues.remove(key);
                }
            } else {
                backlogStartNanos = backloggedQueues.add(this) ? now : backlogStartNanos;
                peakWaiterCount = Math.max(peakWaiterCount, waiters.size());
                schedulePoll();
            }
        }

        private void finishQuery() {
            activeCount--;
            quota.addAmount(key.clientId(), -1);
            completions.addValue(1, loop.getNanoTime());
            startQueries();
        }

        private double getLimit(long now) {
            if (!isOverloaded(now)) {
                return completions.getSum(now) + ALLOWANCE;
            }
            double limit = completions.getSum(now) + (double) OVERLOAD_ALLOWANCE / Math.max(1, backloggedQueues.size());
            return quota.getTotalAmount() > quota.getAmount(key.clientId()) ? limit * CONTENDED_FRACTION : limit;
        }

        /** Queries end in batches, each of which may empty the queue, so a recent refusal counts too. */
        private boolean isOverloaded(long now) {
            return now - lastRefusalNanos < OVERLOAD_NANOS
                    || (backloggedQueues.contains(this)
                            && 2 * waiters.size() > peakWaiterCount
                            && now - backlogStartNanos > OVERLOAD_NANOS);
        }
    }
}
