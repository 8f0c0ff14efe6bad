package io.orthant.server.coordinator.tags;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import java.util.List;
import org.junit.jupiter.api.Test;

class TagFailureTest {
    @Test
    void abortedOperationIsRejectedInAllRanges() {
        OrthantException stepError = new OrthantException(
                ErrorCode.LIMIT_EXCEEDED,
                "too many producer IDs; reuse a producer_id" + WriteResult.PARTLY_DURABLE_CLAUSE,
                List.of(new FailedRange(65536, null, FailedRange.Outcome.REJECTED)));

        OrthantException error = OrthantException.from(
                TagFailure.REJECTED.translateFailure(stepError).exceptionNow());

        assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, null, FailedRange.Outcome.REJECTED));
        assertThat(error.getDetail())
                .isEqualTo("too many producer IDs; reuse a producer_id; this attempt changed no tag");
    }

    @Test
    void operationWhoseReadMetAnIncompleteTagIsRejectedInAllRanges() {
        OrthantException readError = new OrthantException(
                ErrorCode.TAG_INCOMPLETE,
                "a save, replace or drop of a tag had reached only some ranges; repeat the query");

        OrthantException error = OrthantException.from(
                TagFailure.REJECTED.translateFailure(readError).exceptionNow());

        assertThat(error.getCode()).isEqualTo(ErrorCode.TAG_INCOMPLETE);
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, null, FailedRange.Outcome.REJECTED));
        assertThat(error.getDetail()).endsWith("only some ranges; this attempt changed no tag");
    }
}
