package io.orthant.server.coordinator.read.fanout;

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
        int inFlightCount;
        /** Includes the batches that have released their slots. */
        int unfinishedCount;

        boolean hasExtraSlot;

        ScopeQueue(Scope scope) {
            this.scope = scope;
        }

        /** Returns the number of messages that delay the next flush. */
        int flush() {
            boolean isHeld = isInBurst() && queries.size() < MAX_BATCH_SIZE;
            if (!hasExtraSlot && (isHeld || inFlightCount >= maxInFlightCount)) {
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
            inFlightCount++;
            unfinishedCount++;
            if (!queries.isEmpty()) {
                pacer.requestFlush();
            }
            Batch batch = new Batch(taken, () -> releaseSlot(taken.size()), Batcher.this::isInBurst);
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
            inFlightCount--;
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
