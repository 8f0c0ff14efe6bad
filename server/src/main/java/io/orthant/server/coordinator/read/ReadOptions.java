package io.orthant.server.coordinator.read;

import io.orthant.bitmap.IdInterval;

/**
 * The options of every query.
 *
 * @param timeoutMillis limits the whole query; for an export, the wait for each range
 */
public record ReadOptions(IdInterval interval, boolean allowsUnknownTags, long timeoutMillis) {}
