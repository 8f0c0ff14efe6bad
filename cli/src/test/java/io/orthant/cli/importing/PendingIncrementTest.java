package io.orthant.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.Source;
import io.orthant.cli.importing.source.SourceList;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import io.orthant.server.codec.Checksums;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingIncrementTest {
    private static final TableColumns COLUMNS = TableColumns.DEFAULT.withRules(RowRules.ofEvents("views", null, true));

    @TempDir
    Path directory;

    @Test
    void continuesInARecoveredClusterAndAddsAgainAfterThat() throws IOException {
        Path file = writeRows("a.csv", 1);
        String incrementId = openIncrement("original", file).getIncrementId();

        PendingIncrement repetition = openIncrement("recovered", file);
        repetition.finishImport();

        assertThat(repetition.getIncrementId()).isEqualTo(incrementId);
        assertThat(openIncrement("original", file).getIncrementId()).isEqualTo(incrementId);
        assertThat(openIncrement("recovered", file).getIncrementId()).isNotEqualTo(incrementId);
    }

    @Test
    void refusesAnInputThatMayShareRowsWithAnUnfinishedImport() throws IOException {
        Path file = writeRows("a.csv", 1);
        PendingIncrement unfinished = openIncrement("c", file);
        Path further = writeRows("b.csv", 2);

        assertThatThrownBy(() -> openIncrement("c", file, further)).hasMessageContaining("has not finished");
        assertThatThrownBy(() -> openIncrement("c", writeRows("renamed.csv", 1), further))
                .hasMessageContaining("has not finished");
        assertThatThrownBy(() -> openIncrement("c", writeRows("a.csv", 3))).hasMessageContaining("has not finished");
        assertThat(openIncrement("c", further).getIncrementId()).isNotEqualTo(unfinished.getIncrementId());

        unfinished.finishImport();
        assertThat(openIncrement("c", file).getIncrementId()).isNotEqualTo(unfinished.getIncrementId());
    }

    @Test
    void aRepetitionThatAppliesNothingKeepsTheId() throws IOException {
        Path file = writeRows("a.csv", 1);
        String incrementId = openIncrement("c", file).getIncrementId();

        openIncrement("c", file).cancelImport();

        assertThat(openIncrement("c", file).getIncrementId()).isEqualTo(incrementId);
    }

    @Test
    void continuesAnImportOfRelease040() throws IOException {
        Path file = writeRows("a.csv", 1);
        byte[] hash = Checksums.createSha256().digest(("c" + COLUMNS + Files.readString(file)).getBytes(UTF_8));
        Path store = Files.createDirectory(directory.resolve("store"));
        Files.writeString(store.resolve("increment-" + HexFormat.of().formatHex(hash, 0, 16)), "earlier");

        assertThat(openIncrement("c", file).getIncrementId()).isEqualTo("earlier");
    }

    private Path writeRows(String name, long userId) throws IOException {
        return Files.writeString(directory.resolve(name), "user_id,page\n" + userId + ",start\n");
    }

    private PendingIncrement openIncrement(String clusterId, Path... files) throws IOException {
        try (SourceList list = new SourceList(new ImportSettings(null, null, "", COLUMNS, false, false, 8), _ -> {})) {
            list.addPaths(List.of(files));
            return PendingIncrement.open(
                    new PendingIncrement.Store(directory.resolve("store"), Source::location),
                    clusterId,
                    COLUMNS,
                    list.getSources(),
                    _ -> {});
        }
    }
}
