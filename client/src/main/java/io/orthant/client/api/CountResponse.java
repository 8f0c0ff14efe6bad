package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The response to a count or a save. {@code unverifiedTags} are tags that only unreachable ranges might know. */
public record CountResponse(long count, @Nullable List<String> unverifiedTags) {}
