package io.orthant.server.coordinator.read.protocol;

import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;

/** Why an evaluation has failed in a way that a repetition would not change: a limit, or otherwise a bug. */
public record ReadFailure(boolean exceedsLimit, String detail) {
    public OrthantException toException() {
        return new OrthantException(exceedsLimit ? ErrorCode.LIMIT_EXCEEDED : ErrorCode.INTERNAL, detail);
    }
}
