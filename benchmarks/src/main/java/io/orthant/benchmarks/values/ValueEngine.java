package io.orthant.benchmarks.values;

import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** An engine that holds some columns, and returns its ways to answer a query, by name. */
interface ValueEngine extends AutoCloseable {
    /** Counts the users whose units over all columns add up to at least {@code threshold}, which is positive. */
    Map<String, LongSupplier> prepareCounts(long threshold);

    /** Adds up the units of the only column over the members of the audience. */
    Map<String, LongSupplier> prepareSums();

    @Override
    void close();

    /** What an engine loads. */
    record Data(int userCount, Column audience, List<Column> columns) {}
}
