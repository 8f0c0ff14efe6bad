package io.orthant.benchmarks.check;

import io.orthant.benchmarks.workload.Query;

/** The count that the cluster returned for a query, on the same clock as {@link RequestTimes}. */
public record Answer(Query query, long sentNanos, long repliedNanos, long count) {}
