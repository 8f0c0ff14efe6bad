package io.orthant.server.coordinator.write.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class StaleSequenceErrorTest {
    @Test
    void conflictNamesTheStaleRangesIfAnotherHasAcknowledged() {
        WriteResult.Failure stale =
                new WriteResult.Failure(new IdInterval(0, 65_535), WriteResult.Cause.STALE_SEQUENCE, false);

        OrthantException error = new WriteResult(0, List.of(), true, List.of(stale))
                .toException(new WriteOptions("shop", 1, Duration.ofSeconds(1)));

        assertThat(error.getCode()).isEqualTo(ErrorCode.CONFLICT);
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, 65_536L, FailedRange.Outcome.REJECTED));
    }
}
