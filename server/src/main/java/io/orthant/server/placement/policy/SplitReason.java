package io.orthant.server.placement.policy;

/** Why a range splits, which decides where its leader cuts it. */
public enum SplitReason {
    /** At the median user: the range is too large, or costs too much to evaluate. */
    SIZE,
    /** At the median of the recent writes. */
    WRITES,
    /** After the last user, so that sequential IDs continue in an empty range. */
    TAIL
}
