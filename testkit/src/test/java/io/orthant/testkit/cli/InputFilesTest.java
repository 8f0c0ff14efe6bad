package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.Update;
import io.orthant.server.ExpectedToFail;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.longlong.Roaring64NavigableMap;

/** Files as other systems write them, through {@code bin/orthant}. */
class InputFilesTest {
    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    @AutoClose
    static OrthantClient client;

    static Shell shell;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = LocalCluster.start(
                directory.resolve("cluster"), LocalClusterOptions.ofFreePorts(1).withHeap("256m"));
        client = cluster.createClientBuilder().build();
        shell = new Shell(directory, Shell.CHECKOUT);
        shell.setVariable("ORTHANT_URL", cluster.getUrls().getFirst());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "user_id\ttag\tnote\n1\tmisread\t\"Best of\n2\tmisread\tx\n3\tmisread\ttv 55\"\n",
                "user_id,tag,_fivetran_deleted\n1,misread,true\n",
                "user_id,tag\n2,\\N\n1,misread\n"
            })
    void refusesAnAmbiguousTableAndChangesNothing(String text) throws IOException {
        Shell.Result result = shell.tryOrthant("import", writeFile("ambiguous.csv", text));

        assertThat(result.exitCode()).isEqualTo(2);
        assertThat(result.errors()).contains("line 2");
        assertThat(client.listTags("misread", null, 10).tags()).isEmpty();
    }

    @Test
    void importsASparkDirectory() throws IOException {
        writeFile("spark/_SUCCESS", "");
        writeFile("spark/.part-00001.csv.crc", "crc");
        writeFile("spark/part-00000.csv", "");
        writeFile("spark/part-00001.csv", "user_id,tag\n1,spark\n");
        writeFile("spark/day=2/part-00002.csv", "user_id,tag\n2,spark\n");

        shell.runOrthant("import", "spark");

        assertThat(listUsers("spark")).containsExactly(1, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"_temporary", "op=remove"})
    void refusesUnfinishedJobOutputAndAPartitionOfRemovals(String subdirectory) throws IOException {
        writeFile("job" + subdirectory + "/" + subdirectory + "/part-00000.csv", "user_id,tag\n1,job\n");

        assertThat(shell.tryOrthant("import", "job" + subdirectory).exitCode()).isEqualTo(2);
        assertThat(client.listTags("job", null, 10).tags()).isEmpty();
    }

    @Test
    void importsEscapedQuotesAndNamesTheIgnoredColumns() throws IOException {
        Shell.Result result =
                shell.tryOrthant("import", writeFile("json.csv", ",user_id,tag,Payload\n0,1,json,\"{\\\"k\\\":1}\"\n"));

        assertThat(result.errors()).contains("Ignored columns: \"column 1\", \"Payload\"");
        assertThat(listUsers("json")).containsExactly(1);
    }

    @Test
    void explicitFormatEndsGuessing() throws IOException {
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(directory.resolve("lists.zip")))) {
            archive.putNextEntry(new ZipEntry("list.txt"));
            archive.write("293,294,295,296".getBytes(UTF_8));
        }

        assertThat(shell.tryOrthant("import", "lists.zip").errors()).contains("thousands separators");
        shell.runOrthant("import", "lists.zip", "--format", "ids");

        assertThat(listUsers("list")).containsExactly(293, 294, 295, 296);
    }

    @Test
    void importsTheDefaultSerializationOfRoaring64NavigableMap() throws IOException {
        try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(directory.resolve("legacy.bin")))) {
            Roaring64NavigableMap.bitmapOf(1, 1L << 40).serialize(output);
        }

        shell.runOrthant("import", "legacy.bin");

        assertThat(listUsers("legacy")).containsExactly(1, 1L << 40);
    }

    @Test
    void deletesTheUsersOfATableOnlyIfAllRowsAreDeletionRequests() throws IOException {
        client.update(List.of(Update.add("requests", 901, 902)));

        Path mixed = writeFile("mixed.csv", "user_id,request_type\n901,delete\n902,access\n");
        assertThat(shell.tryOrthant("delete-users", "--file", mixed).exitCode()).isEqualTo(2);
        shell.runOrthant("delete-users", "--file", writeFile("requests.csv", "user_id,request_type\n901,delete\n"));

        assertThat(listUsers("requests")).containsExactly(902);
    }

    @Test
    void replaceWithoutRowsNeedsAllowEmpty() throws IOException {
        client.update(List.of(Update.add("optout", 1)));
        Path extract = writeFile("extract.csv", "user_id\n");

        assertThat(shell.tryOrthant("import", extract, "--tag", "optout", "--replace")
                        .errors())
                .contains("--allow-empty");
        assertThat(listUsers("optout")).containsExactly(1);

        shell.runOrthant("import", extract, "--tag", "optout", "--replace", "--allow-empty");
        assertThat(listUsers("optout")).isEmpty();
    }

    @Test
    @ExpectedToFail(reason = "a row count is a valid list of IDs", message = "not to contain.*\\[2L\\]")
    void markerFileAddsNoUser() throws IOException {
        writeFile("marked/users.txt", "7000\n7001\n");
        writeFile("marked/users.done", "2\n");
        client.update(List.of(Update.add("marked", 7000)));

        shell.tryOrthant("import", directory.resolve("marked"), "--tag", "marked");

        assertThat(listUsers("marked")).doesNotContain(2);
    }

    @Test
    @ExpectedToFail(reason = "a pipe does not carry its writer's exit status", message = "could not find.*8004")
    void replaceFromAFailedPipeChangesNothing() throws IOException {
        client.update(List.of(Update.add("piped", 8001, 8002, 8003, 8004)));

        shell.runScript("{ seq 8001 8003; exit 1; } | \"$ORTHANT\" import - --tag piped --replace || true");

        assertThat(listUsers("piped")).containsExactly(8001, 8002, 8003, 8004);
    }

    @Test
    void upsertOfFilesWithDatesOfTwoLengthsKeepsNoOlderRow() throws IOException {
        client.update(List.of(Update.add("level:older", 9001), Update.remove("level:older", 9001)));
        writeFile("changes/202701091800.csv", "user_id,level\n9001,older\n");
        writeFile("changes/20270110.csv", "user_id,level\n9001,newer\n");

        shell.tryOrthant("import", directory.resolve("changes"), "--tag-columns", "level", "--upsert");

        assertThat(listUsers("level:older")).as("users with the older row").isEmpty();
    }

    private static Path writeFile(String name, String text) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.writeString(file, text);
    }

    private static long[] listUsers(String tag) {
        return client.listUsers(tag, 10, QueryOptions.DEFAULT).userIds();
    }
}
