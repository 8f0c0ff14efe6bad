package io.orthant.server.coordinator.read.protocol;

import io.orthant.server.replica.range.RestoreFence;

/**
 * The restore that a result reflects: the restored epoch on which all its ranges agree. Refusing closed ranges is not
 * enough, since a slow query may read one range before a restore and another after it.
 */
public final class RestoreVersions {
    /** A range was closed, or two ranges differ. */
    public static final long INCOMPLETE = -1;

    /** The identity of {@link #merge}. */
    public static final long NO_RANGE = -2;

    private RestoreVersions() {}

    public static long readVersion(RestoreFence fence) {
        return fence.isOpen() ? fence.restoredEpoch() : INCOMPLETE;
    }

    public static long merge(long first, long second) {
        if (first == NO_RANGE) {
            return second;
        }
        return second == NO_RANGE || first == second ? first : INCOMPLETE;
    }
}
