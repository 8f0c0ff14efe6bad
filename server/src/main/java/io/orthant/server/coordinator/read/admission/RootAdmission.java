package io.orthant.server.coordinator.read.admission;

import io.orthant.server.coordinator.read.fanout.QueryGate;
import io.orthant.server.coordinator.read.protocol.JobResult;
import io.orthant.server.coordinator.read.quorum.Query;
import io.orthant.server.runtime.EventLoop;
import io.orthant.server.trace.Stage;
import java.util.function.Consumer;

/**
 * Admits the counts that reach a root. Each of many entry nodes sees too few to know the load, and their allowances add up to more than
 * the cluster can answer in time. See journal/root-admission.md. Only the event loop may call it.
 */
public final class RootAdmission implements QueryGate {
    private final EventLoop loop;
    private final ClientQueues queues;

    public RootAdmission(EventLoop loop) {
        this.loop = loop;
        queues = new ClientQueues(loop, MAX_QUERY_COUNT);
    }

    @Override
    public void admitQuery(Query query, int rootCount, boolean followsRefusal, Consumer<Query> starter) {
        queues.submitQuery(
                new ClientQueues.Key(query.job().clientId(), true, query.scope().getBounds()),
                new ClientQueues.Query(
                        query.deadlineNanos(),
                        query.isAbandoned(),
                        endListener -> starter.accept(prepareQuery(query, endListener)),
                        () -> query.callback().accept(JobResult.ofNoRange(query.job(), JobResult.Status.OVERLOADED))),
                WindowLimits.ofRoot(rootCount),
                followsRefusal);
    }

    private Query prepareQuery(Query query, Runnable endListener) {
        query.trace().endStage(Stage.ADMISSION, loop.getNanoTime());
        return query.withCallback(result -> {
            query.callback().accept(result);
            loop.execute(endListener);
        });
    }
}
