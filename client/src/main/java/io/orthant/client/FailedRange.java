package io.orthant.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/**
 * A half-open ID interval that a request could not reach.
 *
 * @param toId null if there is no upper bound
 * @param outcome null for a query
 */
public record FailedRange(
        long fromId,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long toId,
        @Nullable Outcome outcome) {

    /** What became of a write in the interval. */
    public enum Outcome {
        /** This attempt will never apply there. */
        @JsonProperty("rejected")
        REJECTED,
        /** This attempt may have applied, or may still apply. */
        @JsonProperty("unknown")
        UNKNOWN
    }
}
