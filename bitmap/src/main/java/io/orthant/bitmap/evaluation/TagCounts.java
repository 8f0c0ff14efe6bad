package io.orthant.bitmap.evaluation;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One page of a breakdown.
 *
 * @param tags in code point order, including those with a count of 0
 * @param nextTag where the next page starts, or null if this is the last one
 * @param omittedBound above the count of each omitted tag; 0 if none is omitted
 */
public record TagCounts(
        List<String> tags, long[] counts, @Nullable String nextTag, long omittedBound) {}
