package io.orthant.cli.command.support;

import io.orthant.client.api.QueryOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every query. */
public final class QueryArguments {
    @Option(names = "--from-id", paramLabel = "ID", description = "Smallest user ID, inclusive.")
    private long fromId;

    @Option(names = "--to-id", paramLabel = "ID", description = "Upper bound of the user IDs, exclusive.")
    private @Nullable Long toId;

    @Option(names = "--allow-unknown-tags", description = "Read an unknown tag as empty instead of failing.")
    private boolean allowUnknownTags;

    public QueryOptions toOptions() {
        return new QueryOptions(fromId, toId, allowUnknownTags, null);
    }

    /** A response has at most one of the two lists. */
    public static void reportEmptyTags(@Nullable List<String> unverifiedTags, @Nullable List<String> unknownTags) {
        List<String> tags = unknownTags == null || unknownTags.isEmpty() ? unverifiedTags : unknownTags;
        if (tags != null && !tags.isEmpty()) {
            System.err.println("orthant: warning: no reachable range knows these tags, so they were read as empty: "
                    + String.join(", ", tags));
        }
    }
}
