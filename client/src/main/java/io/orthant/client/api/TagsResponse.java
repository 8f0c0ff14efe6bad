package io.orthant.client.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of tags by name. {@code nextTag} starts the next page, and is null on the last. Sizes below {@code minAudienceSize} are null. */
public record TagsResponse(
        @Required List<TagCount> tags,
        @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable String nextTag,
        @Nullable Long minAudienceSize) {
    public TagsResponse(List<TagCount> tags, @Nullable String nextTag) {
        this(tags, nextTag, null);
    }
}
