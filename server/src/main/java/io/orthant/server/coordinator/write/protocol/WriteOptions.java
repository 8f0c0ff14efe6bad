package io.orthant.server.coordinator.write.protocol;

import io.orthant.bitmap.expression.TagNames;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.server.trace.Trace;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the timeout of a write request.
 *
 * @param producerId null lets the coordinator use one of its own; {@code sequence} is then ignored
 */
public record WriteOptions(@Nullable String producerId, long sequence, Duration timeout, Trace trace) {
    /** Every range stores each producer ID for a day, so its size is limited. */
    public static final int MAX_PRODUCER_ID_BYTES = 256;

    public WriteOptions {
        if (producerId != null) {
            int byteCount = producerId.getBytes(StandardCharsets.UTF_8).length;
            // Unpaired surrogates would encode as '?', which makes different IDs equal.
            if (byteCount == 0
                    || byteCount > MAX_PRODUCER_ID_BYTES
                    || producerId.codePoints().map(Character::getType).anyMatch(WriteOptions::isForbiddenType)) {
                throw new OrthantException(
                        ErrorCode.INVALID_REQUEST,
                        "producer_id " + TagNames.describe(producerId) + " must have 1 to " + MAX_PRODUCER_ID_BYTES
                                + " UTF-8 bytes and no control characters");
            }
            if (sequence < 0) {
                throw new OrthantException(ErrorCode.INVALID_REQUEST, "sequence " + sequence + " is negative");
            }
        }
    }

    public WriteOptions(@Nullable String producerId, long sequence, Duration timeout) {
        this(producerId, sequence, timeout, Trace.DISABLED);
    }

    public static WriteOptions withTimeout(Duration timeout) {
        return new WriteOptions(null, 0, timeout);
    }

    public OrthantException createStaleSequenceError() {
        return new OrthantException(
                ErrorCode.CONFLICT,
                "sequence " + sequence + " of producer_id " + TagNames.describe(String.valueOf(producerId))
                        + " is stale: a request with a higher sequence has already been applied, or release 0.1.0"
                        + " has applied a save or drop with this sequence to some or all ranges, or an earlier version"
                        + " an import; if this request is incomplete, send it with a higher sequence");
    }

    private static boolean isForbiddenType(int characterType) {
        return characterType == Character.CONTROL || characterType == Character.SURROGATE;
    }
}
