package io.orthant.client.api;

import java.time.Duration;
import java.time.LocalDate;
import org.jspecify.annotations.Nullable;

/**
 * The optional fields of every query.
 *
 * @param fromId inclusive lower bound
 * @param toId exclusive upper bound, or null for none
 * @param allowUnknownTags reads an unknown tag as empty instead of failing
 * @param timeout limit of the whole call including retries, or null for the client's default
 * @param today the date for which <code>{today}</code> stands, or null for the current one in the cluster's time zone
 */
public record QueryOptions(
        long fromId,
        @Nullable Long toId,
        boolean allowUnknownTags,
        @Nullable Duration timeout,
        @Nullable LocalDate today) {
    public static final QueryOptions DEFAULT = new QueryOptions(0, null, false, null);

    public QueryOptions(long fromId, @Nullable Long toId, boolean allowUnknownTags, @Nullable Duration timeout) {
        this(fromId, toId, allowUnknownTags, timeout, null);
    }

    public QueryOptions withInterval(long newFromId, @Nullable Long newToId) {
        return new QueryOptions(newFromId, newToId, allowUnknownTags, timeout, today);
    }

    public QueryOptions withAllowUnknownTags(boolean allow) {
        return new QueryOptions(fromId, toId, allow, timeout, today);
    }

    public QueryOptions withTimeout(Duration newTimeout) {
        return new QueryOptions(fromId, toId, allowUnknownTags, newTimeout, today);
    }

    public QueryOptions withToday(LocalDate newToday) {
        return new QueryOptions(fromId, toId, allowUnknownTags, timeout, newToday);
    }
}
