package io.orthant.cli.importing.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceListTest {
    private static final ImportSettings SETTINGS =
            new ImportSettings(null, "tag", "", TableColumns.DEFAULT, false, false, 8);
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

    private static List<String> listFileNames(ImportSettings settings, Path path) throws IOException {
        try (SourceList list = new SourceList(settings, _ -> {})) {
            list.addPaths(List.of(path));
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
