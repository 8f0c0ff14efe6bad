package io.orthant.bitmap.storage;

/** An immutable version of all tags of one range. Any thread may read it. */
public final class RangeVersion {}
