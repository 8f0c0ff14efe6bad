package io.orthant.server.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.client.ErrorCode;
import io.orthant.client.FailedRange;
import io.orthant.client.OrthantException;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.TableColumns;
import io.orthant.server.coordinator.read.context.ReadScope;
import io.orthant.server.coordinator.write.protocol.TagScope;
import io.orthant.server.coordinator.write.protocol.WriteOptions;
import io.orthant.server.ingest.batch.IdScheme;
import io.orthant.server.ingest.batch.ImportOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImporterTest {
    @ParameterizedTest
    @CsvSource({"false, UNKNOWN", "true, REJECTED"})
    void refusalOfOneBatchReportsAllIdsAsFailed(boolean replaces, FailedRange.Outcome expectedOutcome) {
        OrthantException refusal = new OrthantException(
                ErrorCode.LIMIT_EXCEEDED,
                "too many producer IDs",
                List.of(new FailedRange(65_536, null, FailedRange.Outcome.REJECTED)));

        OrthantException error = Importer.translateError(refusal, createSender(replaces));

        assertThat(error.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
        assertThat(error.getFailedRanges()).containsExactly(new FailedRange(0, null, expectedOutcome));
    }

    @Test
    void errorOfACommitDoesNotSayThatNothingWasImported() {
        BatchSender sender = createSender(true);
        sender.recordCommitStart();
        OrthantException conflict = new OrthantException(ErrorCode.CONFLICT, "it took effect in some ranges only");

        assertThat(Importer.translateError(conflict, sender).getDetail()).isEqualTo(conflict.getDetail());
    }

    @Test
    void fullDiskBeforeTheFirstBatchIsARefusal() {
        OrthantException error = Importer.translateError(ImportStage.createSpaceError(), createSender(false));

        assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(error.getDetail()).contains("bytes of its disk are free").endsWith("nothing was imported");
    }

    private static BatchSender createSender(boolean replaces) {
        ImportOptions options = new ImportOptions(
                ImportFormat.IDS,
                IdScheme.INTEGER,
                "a",
                TableColumns.DEFAULT,
                replaces,
                null,
                null,
                false,
                false,
                WriteOptions.withTimeout(Duration.ofSeconds(1)),
                new TagScope(null, true),
                ReadScope.UNLIMITED,
                true,
                0,
                () -> false,
                () -> {});
        return new BatchSender(null, null, null, options);
    }
}
