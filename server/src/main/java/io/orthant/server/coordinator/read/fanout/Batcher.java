package io.orthant.server.coordinator.read.fanout;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;

/**
 * Groups the queries of each scope into batches. A batch starts once it exceeds a fixed fraction of the queries in flight.
 * So an idle node starts a query at once, batches grow with the load, and later queries stay out of the passes of a burst.
 * See journal/bursts.md. Only the event loop may call it.
 */
final class Batcher {
    /** A batch ends when its last query does, so a larger one only delays the first answers of a burst. */
    private static final int MAX_BATCH_SIZE = 128;

    /** Below this many queries in flight, a batch also starts when it is full or has lingered. */
    private static final int MAX_IN_FLIGHT_QUERY_COUNT = 8 * MAX_BATCH_SIZE;

    /**
     * Above this many unfinished batches the pause grows in proportion. Hedged batches do not count as in flight, so late nodes would
     * otherwise get the usual rate of frames and the hedges too. See journal/scale-runs.md.
     */
    private static final int USUAL_UNFINISHED_COUNT = 6;

    /** This many queries in flight are a backlog. */
    static final int MIN_BACKLOG_SIZE = 10;

    /** Queries that arrive this soon after a backlog began belong to its burst. Most arrive within 20 ms. */
    static final long BURST_ARRIVAL_NANOS = MILLISECONDS.toNanos(32);

    /** The longest wait of such a query, and of any without a backlog. */
    static final long LINGER_NANOS = MILLISECONDS.toNanos(4);

    /** A backlog that reaches this size within {@link #BURST_ARRIVAL_NANOS} is a burst, which suspends hedging. That of a late node grows more slowly. */
    static final int MIN_BURST_SIZE = 24;

    /** A longer backlog is an overload or a fault, which admission control and hedging handle. */
    static final long MAX_BURST_NANOS = MILLISECONDS.toNanos(200);

    /** Queries with equal keys may share a batch. */
    private record Key(Scope scope, long clientId) {}

    private final class ScopeQueue {
        final Key key;
        final ArrayDeque<Query> queries = new ArrayDeque<>();
        final Pacer pacer = new Pacer(loop, pacing, this::flush);
        int inFlightQueryCount;

        /** Includes the batches that have released their slots. */
        int unfinishedCount;

        long backlogStartNanos;
        int burstSize;
        long firstArrivalNanos;
        boolean isTimerSet;

        ScopeQueue(Key key) {
            this.key = key;
        }

        /** Returns the number of messages that delay the next flush. */
        int flush() {
            if (!isBatchDue()) {
                return 0;
            }
            List<Query> taken = new ArrayList<>();
            while (taken.size() < MAX_BATCH_SIZE && !queries.isEmpty()) {
                Query query = queries.remove();
                if (query.isAbandoned().getAsBoolean()) {
                    query.callback().accept(JobResult.ofNoRange(query.job(), JobResult.Status.TIMEOUT));
                } else {
                    query.trace().endStage(waitStage, loop.getNanoTime());
                    taken.add(query);
                }
            }
            if (taken.isEmpty()) {
                if (inFlightQueryCount == 0) {
                    queuesByKey.remove(key, this);
                }
                return 0;
            }
            addInFlightQueries(taken.size());
            unfinishedCount++;
            if (!queries.isEmpty()) {
                pacer.requestFlush();
            }
            Batch batch = new Batch(taken, () -> releaseSlot(taken.size()), this::isInBurst);
            batch.setCompletionListener(() -> unfinishedCount--);
            int messageCount = batchStarter.applyAsInt(batch);
            if (messageCount <= maxUnpacedMessageCount) {
                return 0;
            }
            if (taken.size() == MAX_BATCH_SIZE) {
                // A longer pause would not enlarge the batches, and only limit the rate.
                return messageCount;
            }
            double backlogFactor = Math.max(1, (double) unfinishedCount / USUAL_UNFINISHED_COUNT);
            return (int) (messageCount * Math.max(backlogFactor, loopLoad.getPauseFactor()));
        }

        boolean isBatchDue() {
            if (inFlightQueryCount == 0
                    || Math.min(queries.size(), MAX_BATCH_SIZE) * pipelineDepth.getAsInt() > inFlightQueryCount) {
                return true;
            }
            if (queries.isEmpty() || inFlightQueryCount >= MAX_IN_FLIGHT_QUERY_COUNT) {
                return false;
            }
            boolean isBehindBacklog = inFlightQueryCount >= MIN_BACKLOG_SIZE
                    && firstArrivalNanos - backlogStartNanos >= BURST_ARRIVAL_NANOS;
            return queries.size() >= MAX_BATCH_SIZE || (!isBehindBacklog && awaitLinger());
        }

        /** Returns whether the first query has waited {@link #LINGER_NANOS}, and otherwise flushes again then. */
        boolean awaitLinger() {
            long delayNanos = firstArrivalNanos + LINGER_NANOS - loop.getNanoTime();
            if (delayNanos > 0 && !isTimerSet) {
                isTimerSet = true;
                loop.schedule(delayNanos, () -> {
                    isTimerSet = false;
                    pacer.requestFlush();
                });
            }
            return delayNanos <= 0;
        }

        void addInFlightQueries(int queryCount) {
            long now = loop.getNanoTime();
            if (inFlightQueryCount < MIN_BACKLOG_SIZE) {
                backlogStartNanos = now;
                burstSize = 0;
            }
            inFlightQueryCount += queryCount;
            if (now - backlogStartNanos < BURST_ARRIVAL_NANOS) {
                burstSize = Math.max(burstSize, inFlightQueryCount);
            }
        }

        boolean isInBurst() {
            return waitStage == Stage.ENTRY_BATCH
                    && burstSize >= MIN_BURST_SIZE
                    && loop.getNanoTime() - backlogStartNanos < MAX_BURST_NANOS;
        }

        void releaseSlot(int queryCount) {
            inFlightQueryCount -= queryCount;
            if (inFlightQueryCount == 0 || !queries.isEmpty()) {
                pacer.requestFlush();
            }
        }
    }

    private final EventLoop loop;
    private final Pacing pacing;
    private final LoopLoad loopLoad;
    private final Stage waitStage;
    private final IntSupplier pipelineDepth;
    private final int maxUnpacedMessageCount;
    private final ToIntFunction<Batch> batchStarter;
    private final Map<Key, ScopeQueue> queuesByKey = new HashMap<>();

    /**
     * @param waitStage {@code ENTRY_BATCH} if queries come from clients. At a delegate, every late node would look like a burst, and a burst
     *     suspends hedging
     * @param pipelineDepth the inverse of the fraction, and so about the number of batches in flight under a steady backlog
     * @param maxUnpacedMessageCount a batch of more messages delays the next one in proportion
     * @param batchStarter returns the number of messages that it has sent
     */
    Batcher(
            Environment environment,
            Stage waitStage,
            IntSupplier pipelineDepth,
            int maxUnpacedMessageCount,
            ToIntFunction<Batch> batchStarter) {
        this.pipelineDepth = pipelineDepth;
        this.maxUnpacedMessageCount = maxUnpacedMessageCount;
        loop = environment.loop();
        loopLoad = new LoopLoad(loop);
        pacing = Pacing.forReadFrames(environment.workers());
        this.batchStarter = batchStarter;
        this.waitStage = waitStage;
    }

    /** The caller bounds the number of unfinished queries. */
    void submitQuery(Query query) {
        submitQuery(query, false);
    }

    /** @param separatesClients whether the query may share a batch only with others of its client */
    void submitQuery(Query query, boolean separatesClients) {
        Key key = new Key(query.scope(), separatesClients ? query.job().clientId() : 0);
        ScopeQueue queue = queuesByKey.computeIfAbsent(key, ScopeQueue::new);
        if (queue.queries.isEmpty()) {
            queue.firstArrivalNanos = loop.getNanoTime();
        }
        query.trace().beginWait(waitStage, null);
        queue.queries.add(query);
        queue.pacer.requestFlush();
    }
}
