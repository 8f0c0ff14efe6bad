package io.orthant.server.placement.directory;

/** Gives each term of the controller an interval of versions above those of all earlier terms. */
public final class TermVersions {
    /** Only a forced recovery of release 0.3.0 has led to such terms. They reach 2^49, so a shift by 32 bits would overflow. */
    public static final long MIN_LARGE_TERM = 1 << 28;

    private static final int LARGE_TERM_SHIFT = 13;

    private TermVersions() {}

    public static long getFirstVersion(long term) {
        return (Math.min(term, MIN_LARGE_TERM) << Integer.SIZE)
                + (Math.max(0, term - MIN_LARGE_TERM) << LARGE_TERM_SHIFT);
    }
}
