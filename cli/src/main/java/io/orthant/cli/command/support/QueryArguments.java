package io.orthant.cli.command.support;

import io.orthant.client.api.QueryOptions;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of every query. */
public final class QueryArguments {
    public static final String TODAY_DESCRIPTION =
            "The date for {today}, such as 2027-01-31. Default: the current one in the cluster's time zone.";

    @Option(names = "--from-id", paramLabel = "ID", description = "Smallest user ID, inclusive.")
    private long fromId;

    @Option(names = "--to-id", paramLabel = "ID", description = "Upper bound of the user IDs, exclusive.")
    private @Nullable Long toId;

    @Option(names = "--allow-unknown-tags", description = "Read an unknown tag as empty instead of failing.")
    private boolean allowUnknownTags;

    @Option(names = "--today", paramLabel = "DATE", description = TODAY_DESCRIPTION)
    private @Nullable LocalDate today;

    public QueryOptions toOptions() {
        return new QueryOptions(fromId, toId, allowUnknownTags, null, today);
    }
}
