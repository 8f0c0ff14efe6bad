package io.orthant.server.replica;

import io.orthant.bitmap.storage.RangeVersion;
import java.util.Map;

/**
 * One applied version of a range (I3). Any thread may use it.
 *
 * @param leaderTerm the term that the replica leads, if it has applied an entry of that term; otherwise 0
 * @param metadata empty except in the system range
 */
public record ReadView(
        RangeDescriptor descriptor,
        long appliedIndex,
        long leaderTerm,
        RangeVersion data,
        Map<String, String> metadata) {}
