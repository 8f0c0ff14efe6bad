package io.orthant.client.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What every response to an expression says beside its result. Each list is null if it would be empty. */
public interface QueryResponse {
    /** Returns the tags that only unreachable ranges might know. */
    @Nullable
    List<String> unverifiedTags();

    /** Returns the tags that were read as empty because the request allows unknown tags. */
    @Nullable
    List<String> unknownTags();

    /** Returns the name of each day that has no tag, in the tag ranges between two dates. */
    @Nullable
    List<String> missingDays();

    /** Returns the ISO date for which <code>{today}</code> stood, or null if the request neither used nor set it. */
    @Nullable
    String today();
}
