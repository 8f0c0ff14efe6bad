package io.orthant.server.coordinator.tags;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What a failed request knows of its operation. The error of one step speaks of that step only, so it is reworded. */
enum TagFailure {
    REJECTED("this attempt changed no tag"),
    UNKNOWN("the operation takes effect in all ranges or in none; repeating the request is safe"),
    COMMITTED("the operation is committed, and the cluster finishes it by itself");

    private final String consequence;

    TagFailure(String consequence) {
        this.consequence = consequence;
    }

    <T> CompletableFuture<T> translateFailure(Throwable failure) {
        OrthantException error = OrthantException.from(failure);
        boolean isUnavailable = error.getCode() == ErrorCode.RANGE_UNAVAILABLE;
        if (this == REJECTED && error.getCode() == ErrorCode.TAG_INCOMPLETE) {
            // A read under the locks failed. Its error lists no ranges, and advises to repeat a query.
            return CompletableFuture.failedFuture(createError(error.getCode(), getCause(error), error));
        }
        if (this == REJECTED && !isUnavailable && error.getCode() != ErrorCode.TIMEOUT) {
            return CompletableFuture.failedFuture(
                    error.getFailedRanges().isEmpty()
                            ? error
                            : createError(
                                    error.getCode(),
                                    error.getDetail().replace(WriteResult.PARTLY_DURABLE_CLAUSE, ""),
                                    error));
        }
        return CompletableFuture.failedFuture(
                createError(isUnavailable ? ErrorCode.RANGE_UNAVAILABLE : ErrorCode.TIMEOUT, getCause(error), error));
    }

    /** The first clause of a detail gives the cause, while the rest and the timeout's value hold for one step only. */
    private static String getCause(OrthantException error) {
        return error.getDetail().split("; ", 2)[0].replaceAll("timeout_ms=\\d+", "timeout_ms");
    }

    private OrthantException createError(ErrorCode code, String cause, OrthantException stepError) {
        // For a write, every ID outside failed_ranges is durable, so the error lists all IDs.
        FailedRange allIds =
                new FailedRange(0, null, this == REJECTED ? FailedRange.Outcome.REJECTED : FailedRange.Outcome.UNKNOWN);
        return new OrthantException(code, cause + "; " + consequence, List.of(allIds), stepError);
    }
}
