package io.orthant.bitmap.evaluation;

/** The immutable result of a plan in one version, kept for a breakdown. Any thread may use it. */
public final class Audience {
    public long getCardinality() {
        throw new UnsupportedOperationException();
    }
}
