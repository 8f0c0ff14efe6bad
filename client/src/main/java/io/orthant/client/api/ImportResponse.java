package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;

/**
 * The response to an import.
 *
 * @param updateCount the (tag, user) pairs in the input, repeated ones included
 * @param ignoredColumns the names of a table's columns that had no effect, as its header spells them
 */
public record ImportResponse(
        @Required long updateCount,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ignoredColumns) {
    public ImportResponse {
        ignoredColumns = Objects.requireNonNullElse(ignoredColumns, List.of());
    }
}
