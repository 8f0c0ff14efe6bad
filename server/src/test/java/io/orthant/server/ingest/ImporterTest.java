package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
import io.orthant.server.coordinator.write.TagScope;
import io.orthant.server.coordinator.write.WriteOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImporterTest {
    @ParameterizedTest
    @CsvSource({"false, UNKNOWN", "true, REJECTED"})
    void refusalOfOneBatchReportsAllIdsAsFailed(boolean replaces, FailedRange.Outcome expectedOutcome) {
        ImportOptions options = new ImportOptions(
                ImportFormat.IDS,
                IdScheme.INTEGER,
                "a",
                TableColumns.DEFAULT,
                replaces,
                false,
                WriteOptions.withTimeout(Duration.ofSeconds(1)),
                new TagScope(null),
                0,
                () -> false,
                () -> {});
        OrthantException refusal = new OrthantException(
                ErrorCode.LIMIT_EXCEEDED,
                "too many producer IDs",
                List.of(new FailedRange(65_536, null, FailedRange.Outcome.REJECTED)));

        OrthantException error = Importer.translateError(refusal, new BatchSender(null, null, null, options));

        assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, null, expectedOutcome));
    }
}
