package io.orthant.server.replica.range;

/** The result of a proposal. */
public enum Outcome {
    /** Applied, now or earlier, and acknowledged: a majority has fsynced it and knows that it is committed. */
    DONE,
    /** Not applied: this replica does not lead the range, or has lost contact with its majority. */
    NOT_LEADER,
    /** Not applied: the range has other bounds. */
    WRONG_RANGE,
    /** Not applied: the producer has already sent a higher sequence. */
    STALE_SEQUENCE,
    /** Not applied: a memory limit is reached, or another split or move is in progress. A retry may succeed. */
    BUSY,
    /** The replica lost its leadership after appending the entry, which may or may not commit. */
    UNKNOWN,
    /** Not applied: the producer is new, and the range or its leader cannot remember another until one expires. */
    PRODUCER_LIMIT,
    /** Not applied: a restore has closed the range. */
    FENCED,
    /** Not applied: the write creates tags, and a replica's node has no heap for their names. */
    TAG_LIMIT,
    /** Not applied: it is a bulk write, and a replica's disk is nearly full. A retry may succeed. */
    LOW_DISK,
    /** Not applied: it is an update, and every quorum needs a full disk. That lasts until an operator acts. */
    READ_ONLY
}
