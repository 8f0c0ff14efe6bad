package io.orthant.server.coordinator.read.fanout;

import io.orthant.server.coordinator.read.quorum.Query;
import java.util.function.Consumer;

/** Decides when the queries that reach a delegate may join a batch. */
public interface QueryGate {
    /** Of one delegate: two seconds of queries at the saturation rate of the largest profile (I8). */
    int MAX_QUERY_COUNT = 16_384;

    /** For aggregators, whose queries a root has admitted. */
    QueryGate OPEN = (query, _, _, starter) -> starter.accept(query);

    /**
     * Either passes {@code query} or a copy of it to {@code starter}, or completes it as overloaded.
     *
     * @param delegateCount the number of delegates that share the queries of this scope
     * @param followsRefusal whether some root has just refused queries of the same client
     */
    void admitQuery(Query query, int delegateCount, boolean followsRefusal, Consumer<Query> starter);
}
