package io.orthant.server.ingest;

/** The operations that the rows of an input can have, as its header shows. */
public enum TableOperations {
    ADDS,

    /** Adds and removals. */
    ANY,

    /** The input is unreadable, or clusters of both ID types refuse its header. */
    INVALID
}
