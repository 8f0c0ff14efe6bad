package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.runtime.X;
import io.orthant.server.trace.Stage;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Groups the queries of each scope into batches. An idle node starts a query at once; queries wait only while the node
 * is busy with earlier batches, so batches grow with the load. Only the event loop may call it.
 */
final class Batcher {
    /** A batch ends when its last query does, so a larger one only delays the first answers of a burst. */
    private static final int MAX_BATCH_SIZE = 128;

    /**
     * Above this many unfinished batches the pause grows in proportion. Hedged batches hold no slot, so late nodes would
     * otherwise get the usual rate of frames and the hedges too. See journal/scale-runs.md.
     */
    private static final int USUAL_UNFINISHED_COUNT = 6;

    private final class ScopeQueue {
        final Scope scope;
        final ArrayDeque<Query> queries = new ArrayDeque<>();
        final Pacer pacer = new Pacer(loop, pacing, this::flush);
        int inFlightCount; int flying; long anchor, lastStart, firstQueued; ArrayDeque<Long> starts = new ArrayDeque<>(); EventLoop.Timer timer;
        /** Includes the batches that have released their slots. */
        int unfinishedCount;

        boolean hasExtraSlot;

        ScopeQueue(Scope scope) {
            this.scope = scope;
        }

        /** Returns the number of messages that delay the next flush. */
        int flush() {
            boolean isHeld = isInBurst() && queries.size() < MAX_BATCH_SIZE;
            int k = waitStage != Stage.ENTRY_BATCH && X.K.get() > 0 ? maxInFlightCount : X.K.get();
            long now = loop.getNanoTime();
            if (k < 0) {
                if (!starts.isEmpty() && (queries.size() < MAX_BATCH_SIZE || flying >= maxInFlightCount * MAX_BATCH_SIZE)) {
                    if (flying >= maxInFlightCount * MAX_BATCH_SIZE) return 0;
                    if (X.H.get() > 0 && now - starts.getFirst() > X.H.get() * 1_000_000L && firstQueued - starts.getFirst() > X.H.get() * 1_000_000L && queries.size() < flying) return 0;
                    long due = lastStart + (lastStart - starts.getFirst()) / -k;
                    if (due - now > 0) {
                        if (timer != null) timer.cancel();
                        timer = loop.schedule(due - now, pacer::requestFlush);
                        return 0;
                    }
                }
            } else
            if (k > 0 && X.H.get() > 0 && !queries.isEmpty() && queries.size() * k <= flying && flying < k * MAX_BATCH_SIZE && firstQueued - anchor < X.H.get() * 1_000_000L) {
                if (now - firstQueued < 4_000_000) {
                    if (timer != null) timer.cancel();
                    timer = loop.schedule(firstQueued + 4_000_000 - now, pacer::requestFlush);
                    return 0;
                }
            } else
            if (k > 0 ? flying > 0 && Math.min(queries.size(), MAX_BATCH_SIZE) * k <= flying : !hasExtraSlot && (isHeld || inFlightCount >= maxInFlightCount)) {
                return 0;
            }
            hasExtraSlot = false;
            int queuedCount = queries.size();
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
            if (burstGate != null) {
                burstGate.recordStart(queuedCount - queries.size(), taken.size());
            }
            if (taken.isEmpty()) {
                if (inFlightCount == 0) {
                    queuesByScope.remove(scope, this);
                }
                return 0;
            }
            inFlightCount++; if (flying < 10) anchor = now; flying += taken.size(); lastStart = now; starts.add(now);
            unfinishedCount++;
            if (!queries.isEmpty()) {
                pacer.requestFlush();
            }
            Batch batch = new Batch(taken, () -> { starts.remove(now); releaseSlot(taken.size()); }, () -> X.K.get() == 0 && X.B.get() != 2 || X.B.get() == 1 ? isInBurst() : false);
            batch.setCompletionListener(() -> unfinishedCount--);
            int messageCount = batchStarter.applyAsInt(batch);
            return messageCount > maxUnpacedMessageCount
                    ? Math.max(messageCount, messageCount * unfinishedCount / USUAL_UNFINISHED_COUNT)
                    : 0;
        }

        void releaseSlot(int queryCount) {
            if (burstGate != null) {
                burstGate.recordEnd(queryCount);
            }
            inFlightCount--; flying -= queryCount;
            if (inFlightCount == 0 || !queries.isEmpty()) {
                pacer.requestFlush();
            }
        }
    }

    private final EventLoop loop;
    private final Pacing pacing;
    private final Stage waitStage;
    private final @Nullable BurstGate burstGate;
    private final int maxInFlightCount;
    private final int maxUnpacedMessageCount;
    private final ToIntFunction<Batch> batchStarter;
    private final Map<Scope, ScopeQueue> queuesByScope = new HashMap<>();

    /**
     * @param waitStage {@code ENTRY_BATCH} if queries come from clients. At a delegate, every late node would look like a burst, and a burst
     *     suspends hedging
     * @param maxUnpacedMessageCount a batch of more messages delays the next one in proportion
     * @param batchStarter returns the number of messages that it has sent
     */
    Batcher(
            Environment environment,
            Stage waitStage,
            int maxInFlightCount,
            int maxUnpacedMessageCount,
            ToIntFunction<Batch> batchStarter) {
        this.maxInFlightCount = maxInFlightCount;
        this.maxUnpacedMessageCount = maxUnpacedMessageCount;
        loop = environment.loop();
        pacing = Pacing.forReadFrames(environment.workers());
        this.batchStarter = batchStarter;
        this.waitStage = waitStage;
        burstGate = waitStage == Stage.ENTRY_BATCH ? new BurstGate(loop, this::startExtraBatches) : null;
    }

    /** The caller bounds the number of unfinished queries. */
    void submitQuery(Query query) {
        ScopeQueue queue = queuesByScope.computeIfAbsent(query.scope(), ScopeQueue::new);
        if (queue.queries.isEmpty()) queue.firstQueued = loop.getNanoTime();
        queue.queries.add(query);
        if (burstGate != null) {
            burstGate.recordArrival();
        }
        queue.pacer.requestFlush();
    }

    private void startExtraBatches() {
        for (ScopeQueue queue : queuesByScope.values()) {
            queue.hasExtraSlot = true;
            queue.pacer.requestFlush();
        }
    }

    private boolean isInBurst() {
        return burstGate != null && burstGate.isInBurst();
    }
}
