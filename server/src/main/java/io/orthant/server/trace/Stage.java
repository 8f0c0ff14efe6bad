package io.orthant.server.trace;

import java.util.Locale;

/** A stage of a query or an update; docs/monitoring.md defines each. Replies hold the ordinals, so add new constants last. */
public enum Stage {
    RECEIVE,
    ADMISSION,
    DISPATCH,
    ENTRY_BATCH,
    ROOT_NETWORK,
    ROOT_BATCH,
    CELL_NETWORK,
    CELL_BATCH,
    REPLICA_NETWORK,
    FRESHNESS,
    WORKER_QUEUE,
    EVALUATION,
    REPLICATION,
    APPLY,
    ACKNOWLEDGEMENT,
    REPLY_QUEUE,
    OTHER,
    RESPONSE,
    REPLICAS;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
