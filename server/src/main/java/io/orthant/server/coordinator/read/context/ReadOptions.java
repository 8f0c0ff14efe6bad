package io.orthant.server.coordinator.read.context;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.trace.Trace;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The options of every query.
 *
 * @param timeoutMillis limits the whole query; for an export, the wait for each range
 * @param ignoresRestoreFence lets a restore read the ranges that it has closed
 * @param version unless null, the query fails if one of its tags is newer than this
 */
public record ReadOptions(
        IdInterval interval,
        boolean allowsUnknownTags,
        long timeoutMillis,
        boolean ignoresRestoreFence,
        @Nullable ReadVersion version,
        Trace trace,
        long clientId,
        ReadScope scope) {
    /** Deadlines are compared by subtraction, so an effectively infinite timeout must not overflow. */
    private static final long MAX_TIMEOUT_MILLIS = TimeUnit.DAYS.toMillis(365);

    public ReadOptions(IdInterval interval, boolean allowsUnknownTags, long timeoutMillis) {
        this(interval, allowsUnknownTags, timeoutMillis, false);
    }

    public ReadOptions(
            IdInterval interval, boolean allowsUnknownTags, long timeoutMillis, boolean ignoresRestoreFence) {
        this(
                interval,
                allowsUnknownTags,
                timeoutMillis,
                ignoresRestoreFence,
                null,
                Trace.DISABLED,
                0,
                ReadScope.UNLIMITED);
    }

    public ReadOptions withVersion(@Nullable ReadVersion newVersion) {
        return new ReadOptions(
                interval, allowsUnknownTags, timeoutMillis, ignoresRestoreFence, newVersion, trace, clientId, scope);
    }

    public ReadOptions withTimeoutMillis(long newTimeoutMillis) {
        return new ReadOptions(
                interval, allowsUnknownTags, newTimeoutMillis, ignoresRestoreFence, version, trace, clientId, scope);
    }

    public ReadOptions withTrace(Trace newTrace) {
        return new ReadOptions(
                interval, allowsUnknownTags, timeoutMillis, ignoresRestoreFence, version, newTrace, clientId, scope);
    }

    public ReadOptions withClientId(long newClientId) {
        return new ReadOptions(
                interval, allowsUnknownTags, timeoutMillis, ignoresRestoreFence, version, trace, newClientId, scope);
    }

    public ReadOptions withScope(ReadScope newScope) {
        return new ReadOptions(
                interval, allowsUnknownTags, timeoutMillis, ignoresRestoreFence, version, trace, clientId, newScope);
    }

    public ReadOptions withInterval(IdInterval newInterval) {
        return new ReadOptions(
                newInterval, allowsUnknownTags, timeoutMillis, ignoresRestoreFence, version, trace, clientId, scope);
    }

    public static void checkBounds(String name, int value, int minimum, int maximum) {
        if (value < minimum) {
            throw new OrthantException(
                    ErrorCode.INVALID_REQUEST, name + " is " + value + "; it must be at least " + minimum);
        }
        if (value > maximum) {
            throw new OrthantException(ErrorCode.LIMIT_EXCEEDED, name + " is " + value + "; the limit is " + maximum);
        }
    }

    public long getTimeoutNanos() {
        return TimeUnit.MILLISECONDS.toNanos(Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS));
    }
}
