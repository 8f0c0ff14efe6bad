package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The response to an import.
 *
 * @param updateCount the (tag, user) pairs in the input, repeated ones included
 * @param ignoredColumns the names of a table's columns that had no effect, as its header spells them
 * @param unknownTags the tags that rows remove users from, but that do not exist
 * @param matches null unless the token adds only known users
 * @param replaceId null unless the request has replaced a prefix from its start, or has passed one; see {@link ReplacedPrefix#replaceId}
 * @param skippedRowCount the events that lack a value in a column of the template or of the sum
 */
public record ImportResponse(
        @Required long updateCount,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ignoredColumns,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> unknownTags,
        @Nullable UserMatches matches,
        @Nullable Long replaceId,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long skippedRowCount) {
    public ImportResponse {
        ignoredColumns = Objects.requireNonNullElse(ignoredColumns, List.of());
        unknownTags = Objects.requireNonNullElse(unknownTags, List.of());
    }

    public ImportResponse(
            long updateCount, List<String> ignoredColumns, List<String> unknownTags, @Nullable UserMatches matches) {
        this(updateCount, ignoredColumns, unknownTags, matches, null, 0);
    }
}
