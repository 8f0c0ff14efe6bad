package io.orthant.server.coordinator.read.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.runtime.DecayingSum;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.FairQuota;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps as many queries in progress as the cluster has lately completed for this node in a target latency, plus an
 * allowance ({@link WindowLimits}). That keeps the replicas busy and their queues short (Little's law). The excess waits here, in one queue per
 * client, and is refused if it keeps arriving. See journal/overload.md. Only the event loop may call it, except {@link #isFull}.
 */
public final class ClientQueues {
    /** The mean latency to which one client can raise that of the others. */
    private static final long CONTENDED_TARGET_NANOS = MILLISECONDS.toNanos(100);

    /** Queries end in batches, so a shorter average would be too high just when the next ones start. */
    private static final long AVERAGE_NANOS = MILLISECONDS.toNanos(1_000);

    /** A queue that is not draining after this long is overloaded. A failover ends sooner. */
    private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(1_000);

    /**
     * But only once its first query has waited this long. A load slightly above the capacity, as while the repeats of a new day are
     * scanned, then ends without a refusal and within a latency of 1 s.
     */
    private static final long MAX_QUEUE_DELAY_NANOS = MILLISECONDS.toNanos(600);

    /** An overloaded queue refuses the queries that would wait longer than this. */
    private static final long MAX_OVERLOAD_WAIT_NANOS = MILLISECONDS.toNanos(50);

    /** Under half of the default timeout. Nearer to that, most queries would time out after most of their work. */
    private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(2_000);

    /** Several bursts of 300, and a few MB of requests (I8). */
    private static final int MAX_QUERY_COUNT = 2_400;

    private static final long POLL_NANOS = MILLISECONDS.toNanos(20);

    /** The window of counts over all IDs. It keeps its rates while idle. */
    private static final Key MAIN_KEY = new Key(0, true, IdInterval.ALL);

    /**
     * Selects a queue. Counts do not wait for wide queries, nor for queries over other IDs, whose ranges may be unavailable
     * (I7).
     */
    public record Key(long clientId, boolean isCheap, IdInterval interval) {
        /** The counts of all clients share batches and passes. The replicas run other queries in turns per client. */
        private Key toWindowKey() {
            return isCheap ? new Key(0, true, interval) : this;
        }
    }

    /**
     * Exactly one of the callbacks runs.
     *
     * @param starter receives an action to run, in a later task, when the query has ended
     */
    public record Query(
            long deadlineNanos, BooleanSupplier isAbandoned, Consumer<Runnable> starter, Runnable refuser) {}

    private record Waiter(Query query, long arrivalNanos) {
        /** With less than half of its timeout left, a query would probably time out after most of its work. */
        boolean isExpired(long now) {
            return now - arrivalNanos > Math.max(POLL_NANOS, query.deadlineNanos() - now)
                    || query.isAbandoned().getAsBoolean();
        }
    }

    private record FullQueue(long clientId, long expiryNanos) {}

    private final EventLoop loop;
    private final FairQuota quota;
    private final Map<Key, Window> windows = new HashMap<>();

    /** The last queue of the main window that refused a query, until any query of that window ends. */
    private volatile @Nullable FullQueue fullQueue;

    public ClientQueues(EventLoop loop) {
        this(loop, MAX_QUERY_COUNT);
    }

    ClientQueues(EventLoop loop, int maxQueryCount) {
        this.loop = loop;
        quota = new FairQuota(maxQueryCount);
    }

    /**
     * Returns true only if a cheap query of {@code clientId} over {@code interval} would be refused now, so that the caller can do so
     * without the event loop. One query per {@link #POLL_NANOS} gets false, and keeps the queue overloaded. Any thread may call it.
     */
    public boolean isFull(long clientId, IdInterval interval) {
        FullQueue queue = fullQueue;
        return queue != null
                && queue.clientId == clientId
                && interval.equals(MAIN_KEY.interval())
                && loop.getNanoTime() - queue.expiryNanos < 0;
    }

    public void submitQuery(Key key, Query query, WindowLimits limits) {
        submitQuery(key, query, limits, false);
    }

    /** @param followsRefusal whether the client has just overloaded another node's queue, so that its queue here is overloaded too */
    void submitQuery(Key key, Query query, WindowLimits limits, boolean followsRefusal) {
        if (quota.hasRoom(key.clientId(), 1)) {
            Window window = windows.computeIfAbsent(key.toWindowKey(), windowKey -> new Window(windowKey, limits));
            window.limits = limits;
            window.addQuery(key.clientId(), query, followsRefusal);
        } else {
            query.refuser().run();
        }
    }

    /** The queues whose queries share one limit. */
    private final class Window {
        private final Key key;
        private final Map<Long, ClientQueue> queues = new HashMap<>();
        private final Set<ClientQueue> backloggedQueues = new LinkedHashSet<>();
        private final DecayingSum recentCompletions = new DecayingSum(WindowLimits.TARGET_NANOS, loop.getNanoTime());
        private final DecayingSum averageCompletions = new DecayingSum(AVERAGE_NANOS, loop.getNanoTime());
        private long lastContentionNanos = loop.getNanoTime() - OVERLOAD_NANOS;
        private long lastRefusalNanos = lastContentionNanos;

        /** When a slow count last timed out, or the limit that followed last kept a query waiting. */
        private long lastTimeoutNanos = lastContentionNanos;

        private WindowLimits limits;
        private int queryCount;
        private int activeCount;

        /** It may overflow, since only its difference to a multiple of the current time is used. */
        private long startNanosSum;

        private boolean isPolling;

        Window(Key key, WindowLimits limits) {
            this.key = key;
            this.limits = limits;
        }

        void addQuery(long clientId, Query query, boolean followsRefusal) {
            long now = loop.getNanoTime();
            ClientQueue queue = queues.computeIfAbsent(clientId, ClientQueue::new);
            if (followsRefusal) {
                queue.lastRefusalNanos = now;
            }
            if (queue.isOverloaded(now) && queue.getQueryCount() >= getRefusalThreshold(now)) {
                queue.lastRefusalNanos = now;
                lastRefusalNanos = now;
                publishFullQueue(new FullQueue(clientId, now + POLL_NANOS));
                query.refuser().run();
                refuseStaleQueries(queue, now);
                return;
            }
            changeQueryCount(queue, 1);
            queue.waiters.add(new Waiter(query, now));
            queue.peakWaiterCount = Math.max(queue.peakWaiterCount, queue.waiters.size());
            if (backloggedQueues.add(queue)) {
                queue.backlogStartNanos = now;
            }
            startQueries(now);
        }

        private void publishFullQueue(@Nullable FullQueue queue) {
            if (key.equals(MAIN_KEY)) {
                fullQueue = queue;
            }
        }

        private void startQueries(long now) {
            // At a steady rate, the mean age is half of the mean latency.
            if (queues.size() > 1
                    && (now - lastRefusalNanos < OVERLOAD_NANOS
                            || 2 * (now * activeCount - startNanosSum) > WindowLimits.TARGET_NANOS * activeCount)) {
                lastContentionNanos = now;
            }
            for (ClientQueue queue = selectQueue(now); queue != null; queue = selectQueue(now)) {
                if (queue.waiters.element().isExpired(now)) {
                    refuseExpiredQueries(queue, now);
                } else {
                    startQuery(queue, now);
                }
            }
            if (queues.isEmpty() && !key.equals(MAIN_KEY)) {
                windows.remove(key, this);
            } else if (!backloggedQueues.isEmpty() && !isPolling) {
                isPolling = true;
                loop.schedule(POLL_NANOS, this::pollQueues);
            }
        }

        private void pollQueues() {
            isPolling = false;
            long now = loop.getNanoTime();
            List.copyOf(backloggedQueues).forEach(queue -> refuseExpiredQueries(queue, now));
            startQueries(now);
        }

        /** Returns the queue whose first query may start now, if there is one. */
        private @Nullable ClientQueue selectQueue(long now) {
            ClientQueue selected = null;
            for (ClientQueue queue : backloggedQueues) {
                if ((selected == null || queue.getRank() < selected.getRank()) && hasRoom(queue, now)) {
                    selected = queue;
                }
            }
            return selected;
        }

        private boolean hasRoom(ClientQueue queue, long now) {
            if (queue.activeCount == 0) {
                return true;
            }
            // If counts are expensive, the allowances alone are more work than fits their timeout.
            if (now - lastTimeoutNanos < OVERLOAD_NANOS && activeCount >= getCompletions(MAX_LATENCY_NANOS / 2, now)) {
                lastTimeoutNanos = now;
                return false;
            }
            return activeCount < getLimit(queue, now);
        }

        /** Returns the number of all clients' active queries below which {@code queue} may start one. */
        private double getLimit(ClientQueue queue, long now) {
            boolean isHeavy = queue.getQueryCount() > Math.max(limits.clusterShare(), queryCount / queues.size());
            if (now - lastContentionNanos < OVERLOAD_NANOS && (isHeavy || queue.isOverloaded(now))) {
                // The allowances of all nodes add up.
                return getCompletions(CONTENDED_TARGET_NANOS, now)
                        + Math.min(limits.overloadAllowance(), limits.clusterShare() / 4.0);
            }
            return queue.isOverloaded(now)
                    ? getCompletions(limits.targetNanos(), now) + limits.overloadAllowance()
                    : recentCompletions.getSum(now) + limits.allowance();
        }

        private double getRefusalThreshold(long now) {
            return Math.max(
                    getCompletions(limits.targetNanos() + MAX_OVERLOAD_WAIT_NANOS, now) + limits.overloadAllowance(),
                    Math.min(limits.clusterShare(), getCompletions(MAX_LATENCY_NANOS, now)));
        }

        /** Returns how many queries end in {@code nanos} at the average rate. */
        private double getCompletions(long nanos, long now) {
            return averageCompletions.getSum(now) * (double) nanos / (double) AVERAGE_NANOS;
        }

        private void startQuery(ClientQueue queue, long now) {
            activeCount++;
            queue.activeCount++;
            startNanosSum += now;
            Query query = queue.waiters.remove().query();
            removeIfDrained(queue);
            query.starter().accept(() -> finishQuery(queue, now, query.deadlineNanos()));
        }

        private void finishQuery(ClientQueue queue, long startNanos, long deadlineNanos) {
            long now = loop.getNanoTime();
            activeCount--;
            queue.activeCount--;
            startNanosSum -= startNanos;
            publishFullQueue(null);
            changeQueryCount(queue, -1);
            boolean isSlow = now - startNanos >= MAX_LATENCY_NANOS || now - lastTimeoutNanos < OVERLOAD_NANOS;
            if (key.isCheap() && isSlow && now - deadlineNanos >= 0) {
                lastTimeoutNanos = now;
            } else {
                recentCompletions.addValue(1, now);
                averageCompletions.addValue(1, now);
            }
            removeIfDrained(queue);
            startQueries(now);
        }

        private void refuseExpiredQueries(ClientQueue queue, long now) {
            // Timeouts differ, so a later waiter may expire before the first.
            List<Waiter> expired = new ArrayList<>();
            queue.waiters.removeIf(waiter -> waiter.isExpired(now) && expired.add(waiter));
            changeQueryCount(queue, -expired.size());
            expired.forEach(waiter -> waiter.query().refuser().run());
            removeIfDrained(queue);
        }

        /** The backlog from the start of an overload would otherwise be answered seconds late, and delay all that follows it. */
        private void refuseStaleQueries(ClientQueue queue, long now) {
            while (!queue.waiters.isEmpty()
                    && queue.getQueryCount() > getRefusalThreshold(now)
                    && now - queue.waiters.element().arrivalNanos > MAX_QUEUE_DELAY_NANOS) {
                changeQueryCount(queue, -1);
                queue.waiters.remove().query().refuser().run();
            }
            removeIfDrained(queue);
        }

        private void changeQueryCount(ClientQueue queue, int change) {
            quota.addAmount(queue.clientId, change);
            queryCount += change;
        }

        private void removeIfDrained(ClientQueue queue) {
            if (queue.waiters.isEmpty()) {
                backloggedQueues.remove(queue);
                queue.peakWaiterCount = 0;
                if (queue.activeCount == 0) {
                    queues.remove(queue.clientId);
                }
            }
        }
    }

    /** The unfinished queries of one client in one window. */
    private final class ClientQueue {
        final long clientId;
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>(2);
        long backlogStartNanos;
        int peakWaiterCount;
        long lastRefusalNanos = loop.getNanoTime() - OVERLOAD_NANOS;
        int activeCount;

        ClientQueue(long clientId) {
            this.clientId = clientId;
        }

        int getQueryCount() {
            return activeCount + waiters.size();
        }

        /** The lowest rank starts first, so a client's part of a full window is inversely proportional to its queries. */
        int getRank() {
            return activeCount * getQueryCount();
        }

        /** Queries end in batches, each of which may empty the queue, so a recent refusal counts too. */
        boolean isOverloaded(long now) {
            return now - lastRefusalNanos < OVERLOAD_NANOS
                    || (2 * waiters.size() > peakWaiterCount
                            && now - backlogStartNanos > OVERLOAD_NANOS
                            && now - waiters.element().arrivalNanos > MAX_QUEUE_DELAY_NANOS);
        }
    }
}
