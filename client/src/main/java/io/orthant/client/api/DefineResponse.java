package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a count of the new definition would say of its tags today; see {@link QueryResponse}. */
public record DefineResponse(
        @Nullable List<String> unknownTags, @Nullable List<String> missingDays) {}
