package io.orthant.client;

import java.util.concurrent.TimeUnit;

/** Decides how a request is hedged and retried. Each kind has its own latency statistics. */
enum RequestKind {
    /** 50 ms leaves a hedge time to answer within 100 ms; below 15 ms, scheduling noise would trigger hedges. */
    COUNT(50, 15),
    /** Metadata and queries over many tags or IDs, whose latency varies too much for an early hedge. */
    SCAN(1_000, 250),
    /** One range of an export. Its response is spooled, and it is late only while no bytes arrive. */
    EXPORT_PART(1_000, 250),
    /** Finds a node that answers, for a request that cannot be hedged. Its latency includes opening the connection. */
    NODE_CHECK(500, 250),
    /** A write with a producer ID and a sequence, whose duplicates the ranges discard. A hedge costs log space. */
    UPDATE(500, 200),
    /** A save, drop or delete. It is deduplicated like an update, but can take seconds. */
    BULK_WRITE(2_000, 2_000),
    /** An import, which is too large to hedge, or an admin operation, whose delayed duplicate could undo a later one. */
    COMMAND(0, 0);

    final long initialHedgeDelayNanos;
    final long minHedgeDelayNanos;

    RequestKind(long initialHedgeDelayMillis, long minHedgeDelayMillis) {
        initialHedgeDelayNanos = TimeUnit.MILLISECONDS.toNanos(initialHedgeDelayMillis);
        minHedgeDelayNanos = TimeUnit.MILLISECONDS.toNanos(minHedgeDelayMillis);
    }

    boolean isDeduplicated() {
        return this == UPDATE || this == BULK_WRITE;
    }

    boolean isInteractive() {
        return this == COUNT || this == UPDATE;
    }

    boolean isQuery() {
        return this == COUNT || this == SCAN || this == EXPORT_PART || this == NODE_CHECK;
    }
}
