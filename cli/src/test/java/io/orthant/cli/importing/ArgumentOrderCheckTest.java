package io.orthant.cli.importing;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.SourceList;
import io.orthant.client.api.IdType;
import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentOrderCheckTest {
    /** Holds 20 users, so the check needs several partitions. */
    private static final long MAX_HEAP_BYTES = 20 * RemovedPairs.PAIR_BYTES;

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"day=10.csv, day=9.csv", "10.csv, 1.csv"})
    void refusesAUserWhoseOlderFileAPatternPutsLast(String newerName, String olderName) throws IOException {
        Path newer = writeProfiles(newerName, 0, 100);
        Path older = writeProfiles(olderName, 99, 200);

        assertThatThrownBy(() -> checkOrder(newer, older)).hasMessageContainingAll("the user 99 ", "--in-order");
        assertThatCode(() -> checkOrder(older, newer)).doesNotThrowAnyException();
    }

    @Test
    void acceptsDisjointUsersAndAnOrderThatNoPatternGives() throws IOException {
        Path first = writeProfiles("9.csv", 0, 100);

        assertThatCode(() -> checkOrder(writeProfiles("10.csv", 100, 200), first))
                .doesNotThrowAnyException();
        assertThatCode(() -> checkOrder(first, writeProfiles("8.csv", 0, 100))).doesNotThrowAnyException();
    }

    private Path writeProfiles(String name, int startId, int endId) throws IOException {
        return Files.writeString(
                directory.resolve(name),
                IntStream.range(startId, endId)
                        .mapToObj(userId -> userId + ",DE\n")
                        .collect(Collectors.joining("", "user_id,country\n", "")));
    }

    private static void checkOrder(Path... paths) throws IOException {
        TableColumns columns =
                TableColumns.parse(null, "country").withRules(RowRules.ofProfiles(List.of(), true, null));
        ImportSettings settings = new ImportSettings(null, null, "", columns, false, false, 8);
        try (SourceList list = new SourceList(settings, _ -> {})) {
            list.addPaths(List.of(paths));
            new InputCheck(settings, IdType.INTEGER, MAX_HEAP_BYTES).checkArgumentOrder(list.getSources());
        }
    }
}
