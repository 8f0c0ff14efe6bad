package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.TableColumns;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitLogsTest {
    private static final String ROWS = "user_id\n1\n";

    @TempDir
    Path directory;

    @Test
    void refusesPartsThatTheSinkLogDoesNotList() throws IOException {
        writeFile("_spark_metadata/9.compact", encodeBatch("day=1/part-00000-aa.c000.csv.gz"));
        writeFile("_spark_metadata/10", encodeBatch("day=2/part-00000-bb.c000.csv"));
        writeFile("_spark_metadata/.11.uuid.tmp", encodeBatch("day=2/part-00000-cc.c000.csv"));
        writeFile("day=1/part-00000-aa.c000.csv", ROWS);
        writeFile("day=2/part-00000-bb.c000.csv", ROWS);
        writeFile("other/part-00000-dd.csv", ROWS);
        assertThat(listSources(directory)).hasSize(3);

        Path uncommitted = writeFile("day=2/part-00000-cc.c000.csv", ROWS);

        for (Path argument : List.of(directory, uncommitted.getParent(), uncommitted)) {
            assertThatThrownBy(() -> listSources(argument))
                    .hasMessageContainingAll("1 uncommitted", "cc.c000.csv: not listed in _spark_metadata");
        }
    }

    @Test
    void refusesPartsThatNoDatabricksTransactionHasCommitted() throws IOException {
        writeFile("_started_2", "");
        writeFile("_started_3", "");
        writeFile("_committed_2", """
                {"added":["part-00000-tid-2-aa-7-1-c000.csv"],"removed":["part-00000-tid-1-aa-1-1-c000.csv"]}""");
        writeFile("part-00000-tid-2-aa-7-1-c000.csv", ROWS);
        writeFile("part-00000-tid-9-aa-1-1-c000.csv", ROWS);
        assertThat(listSources(directory)).hasSize(2);

        writeFile("part-00000-tid-1-aa-1-1-c000.csv", ROWS);
        writeFile("part-00000-tid-2-aa-6-1-c000.csv", ROWS);
        writeFile("part-00000-tid-3-aa-1-1-c000.csv", ROWS);

        assertThatThrownBy(() -> listSources(directory))
                .hasMessageContainingAll(
                        "3 uncommitted", "as removed", "not listed in _committed_2", "_started_3 has no _committed_3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "./", "table/"})
    void readsTheLogOfAnArchive(String prefix) throws IOException {
        Path archive = directory.resolve("table.zip");
        try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(archive))) {
            output.putNextEntry(new ZipEntry(prefix + "_spark_metadata/0"));
            output.write(encodeBatch("part-00000-aa.csv").getBytes(UTF_8));
            for (String name : List.of("part-00000-aa.csv", "part-00000-bb.csv")) {
                output.putNextEntry(new ZipEntry(prefix + name));
                output.write(ROWS.getBytes(UTF_8));
            }
        }

        assertThatThrownBy(() -> listSources(archive))
                .hasMessageContainingAll("1 uncommitted", "table.zip:" + prefix + "part-00000-bb.csv");
    }

    @Test
    void refusesATruncatedMarker() throws IOException {
        writeFile("_committed_2", "{\"added\":[\"part-0");
        writeFile("part-00000-tid-2-aa-7-1-c000.csv", ROWS);

        assertThatThrownBy(() -> listSources(directory)).hasMessageContaining("_committed_2 is not valid JSON");
    }

    private static String encodeBatch(String path) {
        return "v1\n{\"path\":\"s3a://bucket/table/" + path + "\",\"size\":10,\"isDir\":false,\"action\":\"add\"}";
    }

    private static List<Source> listSources(Path path) throws IOException {
        ImportSettings settings = new ImportSettings(null, "tag", "", TableColumns.DEFAULT, false, false, 8);
        try (SourceList list = new SourceList(settings, _ -> {})) {
            list.addPaths(List.of(path));
            return list.getSources();
        }
    }

    private Path writeFile(String name, String content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, content);
    }
}
