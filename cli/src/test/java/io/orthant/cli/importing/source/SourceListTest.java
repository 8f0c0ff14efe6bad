package io.orthant.cli.importing.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.RowRules;
import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceListTest {
    private static final ImportSettings SETTINGS =
            new ImportSettings(null, "tag", "", TableColumns.DEFAULT, false, false, 8);
    private static final ImportSettings SUMS = new ImportSettings(
            null,
            null,
            "",
            TableColumns.DEFAULT.withRules(RowRules.ofEvents("views:{section}", null, true)),
            false,
            false,
            8);
    private static final String EVENTS = "user_id,section\n1,ski\n";
    private static final String ADDS = "user_id\n1\n";

    @TempDir
    Path directory;

    @Test
    void skipsTheFilesThatDescribeAnExport() throws IOException {
        writeFile("export/0000_part_00", ADDS);
        writeFile("export/7f3a-manifest.csv", "s3://bucket/export/0000_part_00.gz\n");
        writeFile("export/7f3a.metadata", "\n\4hive");
        writeFile("export/files.txt", "gs://bucket/export/0000_part_00\n");
        writeFile("export/unload_manifest", "{\n  \"entries\": []\n}");
        writeFile("export/manifest.txt", ADDS);
        writeFile("export/urls.txt", "https://example.org/users/ann\n");
        writeFile("export/with_source.csv", "user_id,file\n1,s3://bucket/export/0000_part_00\n");

        assertThat(listFileNames(SETTINGS, directory.resolve("export")))
                .containsExactly("0000_part_00", "manifest.txt", "urls.txt", "with_source.csv");
    }

    /** Moves a directory of the table away behind a link, and reaches a random level of the file's path through a chain of links. */
    @ParameterizedTest
    @CsvSource({
        "op=delete, _SUCCESS, suggests removals",
        "_temporary, _SUCCESS, has failed or is still running",
        "data, metadata/v1.metadata.json, superseded rows",
        "data, _delta_log/0.json, superseded rows",
        "data, _SUCCESS,"
    })
    void refusalsHoldThroughAnyChainOfLinks(String partition, String logPath, String cause) throws IOException {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(31L * seed + 1000);
            Path root = directory.resolve("seed" + seed);
            writeFile("seed" + seed + "/table/" + logPath, "");
            Path file = writeFile("seed" + seed + "/table/" + partition + "/day=1/rows.csv", ADDS);
            List<Path> levels = List.of(file, file.getParent(), file.getParent().getParent());
            Path moved = levels.get(random.nextInt(levels.size()));
            if (random.nextInt(3) > 0) {
                Files.createSymbolicLink(moved, Files.move(moved, root.resolve("disk")));
            }
            Path argument = levels.get(random.nextInt(levels.size()));
            for (int linkCount = random.nextInt(4); linkCount > 0; linkCount--) {
                Path parent = Files.createDirectory(root.resolve("links" + linkCount));
                argument = Files.createSymbolicLink(
                        parent.resolve("latest"), random.nextBoolean() ? argument : parent.relativize(argument));
            }
            Path path = argument;

            if (cause == null) {
                assertThat(listFileNames(SETTINGS, path)).as("seed %d", seed).hasSize(1);
            } else {
                assertThatThrownBy(() -> listFileNames(SETTINGS, path), "seed %d", seed)
                        .hasMessageContaining(cause);
            }
        }
    }

    @Test
    void refusesALinkToAnArchiveInAPartitionOfRemovals() throws IOException {
        Files.createDirectory(directory.resolve("op=delete"));
        Path archive = writeArchive("op=delete/rows.zip", List.of(writeFile("rows.csv", ADDS)));
        Path link = Files.createSymbolicLink(directory.resolve("latest.zip"), archive);

        assertThatThrownBy(() -> listFileNames(SETTINGS, link)).hasMessageContaining("suggests removals");
    }

    @Test
    void acceptsAPathThatLeavesAPartitionThroughALink() throws IOException {
        writeFile("other/rows.csv", ADDS);
        Files.createDirectory(directory.resolve("op=delete"));
        Path link = Files.createSymbolicLink(directory.resolve("op=delete/link"), directory.resolve("other"));

        assertThat(listFileNames(SETTINGS, link.resolve("../other/rows.csv"))).containsExactly("rows.csv");
    }

    @Test
    void refusesAnUndecodableFileNameOnlyIfItNamesATag() throws IOException {
        writeFile("cities/a.csv", ADDS);
        Path cities = directory.resolve("cities");
        // Only a URI gives a path arbitrary bytes.
        for (String name : List.of("%CE%EC%F1%EA.csv", "%D2%F3%EB%E0.csv")) {
            Files.writeString(Path.of(URI.create(cities.toUri() + name)), ADDS);
        }
        ImportSettings prefixed = new ImportSettings(null, null, "city:", TableColumns.DEFAULT, false, false, 8);

        assertThatThrownBy(() -> listFileNames(prefixed, cities)).hasMessageContainingAll("file name", "rename");
        assertThat(listFileNames(SETTINGS, cities)).hasSize(3);
    }

    @Test
    void ordersDirectoriesAndArchivesByTheNumbersInTheirNames() throws IOException {
        List<Path> files = new ArrayList<>();
        for (int day : List.of(10, 2, 9, 1)) {
            files.add(writeFile("changes/day=" + day + "/" + day + ".csv", ADDS));
        }

        for (Path path : List.of(directory.resolve("changes"), writeArchive("changes.zip", files))) {
            assertThat(listFileNames(SETTINGS, path)).containsExactly("1.csv", "2.csv", "9.csv", "10.csv");
        }
    }

    @Test
    void ordersNamesOfOneLengthAsText() throws IOException {
        List<Path> files = new ArrayList<>();
        for (String counter : List.of("0010", "000a", "0009")) {
            files.add(writeFile("changes/" + counter + ".csv", ADDS));
        }

        for (Path path : List.of(directory.resolve("changes"), writeArchive("changes.zip", files))) {
            assertThat(listFileNames(SETTINGS, path)).containsExactly("0009.csv", "000a.csv", "0010.csv");
        }
    }

    @Test
    void aSumReadsAFileOnceWhateverLeadsToIt() throws IOException {
        Path file = writeFile("orders/09/orders.csv", EVENTS);
        Path orders = directory.resolve("orders");
        Files.createSymbolicLink(orders.resolve("latest"), file.getParent());
        Path archive = writeArchive("other.zip", List.of(writeFile("other.csv", EVENTS + "2,golf\n")));

        assertThat(listFileNames(SUMS, orders, file.getParent(), archive, file, archive))
                .containsExactly("orders.csv", "other.csv");
        assertThat(listFileNames(SETTINGS, orders)).hasSize(2);
    }

    @Test
    void aSumRefusesACopy() throws IOException {
        String rows = EVENTS + "2,golf\n".repeat(10_000);
        Path file = writeFile("orders.csv", rows);
        Path compressed = directory.resolve("orders.csv.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(compressed))) {
            Files.copy(file, output);
        }

        for (Path copy :
                List.of(compressed, writeFile("orders (1).csv", rows), writeArchive("orders.zip", List.of(file)))) {
            assertThatThrownBy(() -> listFileNames(SUMS, file, copy)).hasMessageContaining("the same content");
        }
        assertThat(listFileNames(SUMS, file, writeFile("longer.csv", rows + "3,ski\n")))
                .hasSize(2);
    }

    @Test
    void aSumAcceptsEqualPartsOfAJobAndEqualFilesWithoutRows() throws IOException {
        writeFile("views/part-00000.csv", EVENTS);
        writeFile("views/part-00001.csv", EVENTS);
        writeFile("views/sunday.csv", "user_id,section\n");
        writeFile("views/monday.csv", "user_id,section\n");

        assertThat(listFileNames(SUMS, directory.resolve("views"))).hasSize(4);
    }

    @ParameterizedTest
    @CsvSource({"_temporary, true", "_temporary_$folder$, false"})
    void refusesThePartsOfAJobWhoseTemporaryDirectoryIsEmpty(String name, boolean isDirectory) throws IOException {
        Path part = writeFile("export/day=1/part-00000.csv", ADDS);
        Path other = writeFile("export/other/part-00000.csv", ADDS);
        Path marker = isDirectory
                ? Files.createDirectory(directory.resolve("export/" + name))
                : writeFile("export/" + name, "");

        for (Path path : List.of(marker.getParent(), part.getParent(), part)) {
            assertThatThrownBy(() -> listFileNames(SETTINGS, path)).hasMessageContaining("still running");
        }
        assertThatThrownBy(() -> listFileNames(SETTINGS, other, marker)).hasMessageContaining("still running");
        assertThat(listFileNames(SETTINGS, other)).hasSize(1);
    }

    private static List<String> listFileNames(ImportSettings settings, Path... paths) throws IOException {
        try (SourceList list = new SourceList(settings, _ -> {})) {
            list.addPaths(List.of(paths));
            return list.getSources().stream().map(Source::fileName).toList();
        }
    }

    private Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content);
    }

    private Path writeArchive(String name, List<Path> files) throws IOException {
        Path path = directory.resolve(name);
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(path))) {
            for (Path file : files) {
                archive.putNextEntry(new ZipEntry(file.getFileName().toString()));
                Files.copy(file, archive);
            }
        }
        return path;
    }
}
