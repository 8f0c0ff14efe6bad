package io.orthant.benchmarks.peers;

import io.orthant.benchmarks.workload.Query;
import java.util.Map;
import java.util.function.ToLongFunction;

/** A system under test, with its data loaded. */
interface Engine extends AutoCloseable {
    String getName();

    /** Returns the ways to evaluate a query, by name. The report takes the fastest for each kind of query. */
    Map<String, ToLongFunction<Query>> getStrategies();

    /** Runs before each repetition of the queries. */
    default void prepareRound() {}

    /** Runs before each timed query, and is not timed. */
    default void prepareQuery() {}

    /** Returns the memory that the data takes, per (tag, user) pair that the engine holds. */
    double getBytesPerPair();

    @Override
    default void close() {}
}
