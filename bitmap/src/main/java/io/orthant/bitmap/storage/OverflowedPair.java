package io.orthant.bitmap.storage;

/** An increment by {@code millionths} that was not applied, since the sum would be out of range. */
record OverflowedPair(TagKey tag, int row, long millionths) {}
