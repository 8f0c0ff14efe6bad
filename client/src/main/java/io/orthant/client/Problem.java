package io.orthant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An error response: {@code application/problem+json} of RFC 9457. */
public record Problem(
        @Nullable String title,
        int status,
        @Nullable String code,
        @Nullable String detail,
        @Nullable List<FailedRange> failedRanges) {

    public static Problem from(OrthantException failure) {
        ErrorCode code = failure.getCode();
        return new Problem(
                code.getWireName().replace('_', ' '),
                code.getHttpStatus(),
                code.getWireName(),
                failure.getDetail(),
                failure.getFailedRanges().isEmpty() ? null : failure.getFailedRanges());
    }

    public OrthantException toException() {
        return new OrthantException(
                ErrorCode.fromWireName(code),
                detail == null ? "HTTP status " + status : detail,
                failedRanges == null ? List.of() : failedRanges);
    }
}
