package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.protocol.Scope;
import io.orthant.server.coordinator.read.quorum.Batch;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.coordinator.scatter.StageTimers;
import io.orthant.server.coordinator.scatter.StageTimers.Stage;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.transport.Pacer;
import io.orthant.server.transport.Pacing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * Groups queries of equal scope and mode into batches. An idle node starts a query at once. The pause after a batch grows
 * with the square of the unfinished ones, so batches grow with the load. Only the event loop may call it.
 */
final class Batcher {
    /** A batch ends when its last query does, so a larger one only delays the first answers of a burst. */
    private static final int MAX_BATCH_SIZE = 128;

    /** With this many unfinished batches, the pause is that of {@link Pacing#forReadFrames}. */
    private static final int USUAL_UNFINISHED_COUNT = 3;

    private record Key(Scope scope, Query.Mode mode) {}

    private final class QueryQueue {
        final Key key;
        final ArrayDeque<Query> queries = new ArrayDeque<>();
        final Pacer pacer = new Pacer(loop, pacing, this::startBatch);
        int unfinishedCount;
        long oldestArrivalNanos;

        QueryQueue(Key key) {
            this.key = key;
        }

        /** Returns the number of messages that delay the next batch. */
        int startBatch() {
            List<Query> taken = new ArrayList<>();
            while (taken.size() < MAX_BATCH_SIZE && !queries.isEmpty()) {
                Query query = queries.remove();
                if (query.isAbandoned().getAsBoolean()) {
                    query.callback().accept(JobResult.ofNoRange(query.job(), JobResult.Status.TIMEOUT));
                } else {
                    taken.add(query);
                }
            }
            double load = (double) unfinishedCount++ / USUAL_UNFINISHED_COUNT;
            if (taken.isEmpty()) {
                finishBatch();
                return 0;
            }
            long startNanos = loop.getNanoTime();
            timers.recordDuration(waitStage, startNanos - oldestArrivalNanos);
            int messageCount = batchStarter.applyAsInt(new Batch(taken, () -> {
                timers.recordDuration(roundStage, loop.getNanoTime() - startNanos);
                finishBatch();
            }));
            if (queries.isEmpty()) {
                return (int) (messageCount * load * load);
            }
            pacer.requestFlush();
            return 0;
        }

        void finishBatch() {
            if (--unfinishedCount == 0 && queries.isEmpty()) {
                queues.remove(key, this);
            }
        }
    }

    private final EventLoop loop;
    private final Pacing pacing;
    private final StageTimers timers;
    private final Stage waitStage;
    private final Stage roundStage;
    private final ToIntFunction<Batch> batchStarter;
    private final Map<Key, QueryQueue> queues = new HashMap<>();

    /** @param batchStarter returns the number of messages that it has sent */
    Batcher(Environment environment, Stage waitStage, Stage roundStage, ToIntFunction<Batch> batchStarter) {
        this.waitStage = waitStage;
        this.roundStage = roundStage;
        timers = new StageTimers(environment.metrics());
        loop = environment.loop();
        pacing = Pacing.forReadFrames(environment.workers());
        this.batchStarter = batchStarter;
    }

    /** The caller bounds the number of unfinished queries. */
    void submitQuery(Query query) {
        if (!query.mode().isShared()) {
            int _ = batchStarter.applyAsInt(new Batch(List.of(query), () -> {}));
            return;
        }
        QueryQueue queue = queues.computeIfAbsent(new Key(query.scope(), query.mode()), QueryQueue::new);
        if (queue.queries.isEmpty()) {
            queue.oldestArrivalNanos = loop.getNanoTime();
        }
        queue.queries.add(query);
        queue.pacer.requestFlush();
    }
}
