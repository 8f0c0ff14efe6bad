package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a count of an expression would read and cost. The estimates are those by which it is scheduled, and ignore the reuse of earlier results.
 *
 * @param expression without definitions and relative dates
 * @param costClass {@code narrow}, {@code wide} or {@code bulk}
 * @param estimatedCpuMs over all ranges, rounded up to 0.1
 * @param maxRangeCpuMs on the most expensive range, which decides the class
 */
public record ExplainResponse(
        @Required String expression,
        @Required List<Operand> operands,
        @Required String costClass,
        @Required double estimatedCpuMs,
        @Required double maxRangeCpuMs,
        @Required int rangeCount,
        @Nullable List<String> unverifiedTags,
        @Nullable List<String> unknownTags,
        @Nullable List<String> missingDays,
        @Nullable String today)
        implements QueryResponse {
    /** A tag, pattern or tag range, and the tags that it matches. If it is {@code truncated}, it matches further ones. */
    public record Operand(
            @Required String operand,
            @Required List<String> tags,
            @Required boolean truncated) {}
}
