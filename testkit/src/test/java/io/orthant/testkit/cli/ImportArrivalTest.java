package io.orthant.testkit.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import com.github.luben.zstd.Zstd;
import io.orthant.bitmap.expression.TagNames;
import io.orthant.cli.cluster.LocalCluster;
import io.orthant.cli.cluster.LocalClusterOptions;
import io.orthant.cli.importing.BulkImport;
import io.orthant.cli.importing.source.ImportSettings;
import io.orthant.cli.importing.source.Source;
import io.orthant.client.BundleWriter;
import io.orthant.client.OrthantClient;
import io.orthant.client.api.IdType;
import io.orthant.client.api.ImportFormat;
import io.orthant.client.api.ImportParameters;
import io.orthant.client.api.QueryOptions;
import io.orthant.client.api.TableColumns;
import io.orthant.client.api.Update;
import io.orthant.testkit.cluster.Waits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** The result of an import depends on its rows, and not on how they reach the cluster. */
class ImportArrivalTest {
    enum Arrival {
        FILE,
        PIPE,
        GZIP_PIPE,
        ZSTD_FILE,
        DIRECTORY,
        SHELL_PATTERN,
        FILES_AND_PIPE,
        ARCHIVE,
        HTTP,
        HTTP_GZIP
    }

    private static final int SEED_COUNT = 8;
    private static final List<String> PLANS = List.of("free", "paid", "men's, \"XL\"");
    private static final Map<IdType, LocalCluster> CLUSTERS = new EnumMap<>(IdType.class);
    private static final Map<IdType, OrthantClient> CLIENTS = new EnumMap<>(IdType.class);

    @TempDir
    Path directory;

    @BeforeAll
    static void startClusters(@TempDir Path clusterDirectory) throws IOException {
        for (IdType idType : IdType.values()) {
            LocalCluster cluster = LocalCluster.start(
                    clusterDirectory.resolve(idType.name()),
                    LocalClusterOptions.ofFreePorts(1).withHeap("512m").withIdType(idType));
            CLUSTERS.put(idType, cluster);
            CLIENTS.put(idType, cluster.createClientBuilder().build());
        }
    }

    @AfterAll
    static void stopClusters() {
        CLIENTS.values().forEach(OrthantClient::close);
        CLUSTERS.values().forEach(LocalCluster::close);
    }

    /** The seed's low bits choose among a replace or not, a tag or a tag column, and the ID types. */
    @ParameterizedTest
    @EnumSource
    void resultIsThatOfTheRowsInOrder(Arrival arrival) throws Exception {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(seed + (long) SEED_COUNT * arrival.name().hashCode());
            boolean replaces = (seed & 1) == 0;
            boolean hasTagColumn = (seed & 2) == 0;
            OrthantClient client = CLIENTS.get((seed & 4) == 0 ? IdType.INTEGER : IdType.STRING);
            String name = arrival + "_" + seed;
            String oldTag = hasTagColumn ? name + ":free" : name;
            client.update(List.of(Update.add(oldTag, List.of("0", "99"))));
            Set<String> expected = new TreeSet<>(replaces ? Set.of() : Set.of(oldTag + "=0", oldTag + "=99"));
            String separator = List.of(",", ";", "\t", "|").get(random.nextInt(4));
            String lineEnd = random.nextBoolean() ? "\n" : "\r\n";
            String header = String.join(separator, "op", name, "user_id") + lineEnd;
            List<String> parts = new ArrayList<>();
            // The files of a directory or an archive have no order, so each has its own users.
            boolean isUnordered = arrival == Arrival.DIRECTORY || arrival == Arrival.ARCHIVE;
            for (int partCount = random.nextInt(2, 6); parts.size() < partCount; ) {
                StringBuilder rows = new StringBuilder();
                for (int rowCount = random.nextInt(12); rowCount > 0; rowCount--) {
                    String plan = PLANS.get(random.nextInt(PLANS.size()));
                    String userId = Integer.toString(random.nextInt(4) + (isUnordered ? 4 * parts.size() : 0));
                    String pair = (hasTagColumn ? name + ":" + plan : name) + "=" + userId;
                    boolean isAdd = random.nextInt(3) > 0;
                    var _ = isAdd ? expected.add(pair) : expected.remove(pair);
                    rows.append(String.join(
                                    separator,
                                    isAdd ? "add" : "remove",
                                    '"' + plan.replace("\"", "\"\"") + '"',
                                    userId))
                            .append(lineEnd);
                }
                parts.add(rows.toString());
            }
            ImportSettings settings = new ImportSettings(
                    null,
                    hasTagColumn ? null : name,
                    "",
                    TableColumns.parse(null, hasTagColumn ? name : null),
                    replaces,
                    true,
                    8);

            importParts(client, settings, arrival, name, header, parts, random);

            assertThat(listPairs(client, hasTagColumn ? name + ":" : name, !hasTagColumn))
                    .as("seed %d, parts %s", seed, parts)
                    .isEqualTo(expected);
        }
    }

    private void importParts(
            OrthantClient client,
            ImportSettings settings,
            Arrival arrival,
            String name,
            String header,
            List<String> parts,
            Random random)
            throws Exception {
        byte[] whole = (header + String.join("", parts)).getBytes(UTF_8);
        List<Path> files = new ArrayList<>();
        for (String rows : parts) {
            byte[] content = (rows.isEmpty() ? "" : header + rows).getBytes(UTF_8);
            boolean isCompressed = random.nextBoolean();
            files.add(writeFile(
                    name + "/part-0000" + files.size() + (isCompressed ? ".csv.gz" : ".csv"),
                    isCompressed ? compressBytes(content) : content));
        }
        files.add(writeFile(name + "/part-00009.csv", header.getBytes(UTF_8)));
        Path marker = writeFile(name + "/_SUCCESS", "{\"committer\": \"magic\"}".getBytes(UTF_8));
        ImportParameters parameters =
                new ImportParameters(ImportFormat.CSV, settings.tag(), settings.replaces(), true, settings.columns());
        switch (arrival) {
            case FILE -> importPaths(client, settings, writeFile(name + ".csv", whole));
            case PIPE -> importWithPipe(client, settings, whole, Path.of("-"));
            case GZIP_PIPE -> importWithPipe(client, settings, compressBytes(whole), Path.of("-"));
            case ZSTD_FILE -> importPaths(client, settings, writeFile(name + ".csv.zst", Zstd.compress(whole)));
            case DIRECTORY -> importPaths(client, settings, directory.resolve(name));
            case SHELL_PATTERN ->
                importPaths(
                        client,
                        settings,
                        Stream.concat(Stream.of(marker), files.stream()).toArray(Path[]::new));
            case FILES_AND_PIPE -> {
                files.set(1, Path.of("-"));
                importWithPipe(client, settings, (header + parts.get(1)).getBytes(UTF_8), files.toArray(Path[]::new));
            }
            case ARCHIVE -> {
                Collections.shuffle(files, random);
                importPaths(client, settings, writeArchive(name + ".zip", files));
            }
            case HTTP -> client.importData(parameters, whole);
            case HTTP_GZIP -> client.importData(parameters, compressBytes(whole));
        }
    }

    @ParameterizedTest
    @EnumSource
    void replaceAppliesRemovalsAcrossBatches(IdType idType) {
        OrthantClient client = CLIENTS.get(idType);
        StringBuilder rows = new StringBuilder("user_id,op\n");
        // Enough sparse IDs that the later batches wait in a file.
        long[] userIds = new Random(1)
                .longs(idType == IdType.STRING ? 150_000 : 500_000, 0, Long.MAX_VALUE)
                .toArray();
        Arrays.stream(userIds).forEach(userId -> rows.append(userId).append(",add\n"));
        Arrays.stream(userIds).skip(10).forEach(userId -> rows.append(userId).append(",remove\n"));
        rows.append(userIds[userIds.length / 2]).append(",add\n");

        client.importData(ImportFormat.CSV, "batches", true, rows.toString().getBytes(UTF_8));

        assertThat(client.count("batches")).isEqualTo(11);
        assertThatThrownBy(() -> client.importData(
                        ImportFormat.CSV, "batches", true, "user_id,op\n1,add\n1,remove\n".getBytes(UTF_8)))
                .hasMessageContaining("allow_empty=true");
        assertThat(client.count("batches")).isEqualTo(11);
    }

    @Test
    void replaceWithABitmapAmongItsPartsChangesNothing() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("country:DE", 1)));
        writeFile("users/a.csv", "user_id,country\n2,FR\n".getBytes(UTF_8));
        writeFile("users/b.bin", new byte[] {0x3a, 0x30, 0, 0, 0, 0, 0, 0});
        ImportSettings settings =
                new ImportSettings(null, null, "", TableColumns.parse(null, "country"), true, false, 1);

        assertThatThrownBy(() -> importPaths(client, settings, directory.resolve("users")))
                .hasMessageContainingAll("b.bin", "nothing was imported");

        assertThat(listPairs(client, "country:", false)).containsExactly("country:DE=1");
    }

    @ParameterizedTest
    @CsvSource({
        "op=remove/a.csv, op=remove, suggests removals",
        "op=remove/a.csv, op=remove/a.csv, suggests removals",
        "_temporary/0/a.csv, _temporary, has failed or is still running",
        "table/.hoodie/hoodie.properties, table, superseded rows",
        "table/_delta_log/0.json, table, superseded rows"
    })
    void refusesAFileWhateverPartOfItsPathTheArgumentNames(String file, String argument, String cause)
            throws IOException {
        writeFile(file, "user_id\n1\n".getBytes(UTF_8));

        assertThatThrownBy(() ->
                        importPaths(CLIENTS.get(IdType.INTEGER), createSettings("path"), directory.resolve(argument)))
                .hasMessageContaining(cause);
    }

    @Test
    void readsAPartitionOfRemovalsWhoseFilesHaveAnOpColumn() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("partition", 1, 2)));
        writeFile("changes/op=remove/a.csv", "user_id,op\n1,remove\n".getBytes(UTF_8));

        importPaths(client, createSettings("partition"), directory.resolve("changes/op=remove"));

        assertThat(listPairs(client, "partition", true)).containsExactly("partition=2");
    }

    @Test
    void directoryKeepsTheFormatOfIdLists() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.STRING);
        writeFile("lists/a.txt", "bob\n\"ann\"\n".getBytes(UTF_8));
        writeFile("lists/b.txt", "eve\nlee, ann\n".getBytes(UTF_8));

        importPaths(
                client,
                new ImportSettings(ImportFormat.IDS, "list", "", TableColumns.DEFAULT, false, false, 8),
                directory.resolve("lists"));

        assertThat(listPairs(client, "list", true))
                .containsExactly("list=\"ann\"", "list=bob", "list=eve", "list=lee, ann");
    }

    @ParameterizedTest
    @ValueSource(strings = {"us.txt", "blank.txt", "us_202701091400.txt", "20270109_1400.txt"})
    void emptyFileAmongTheInputsOfAReplaceIsRefused(String name) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("regions:all", 1, 2)));
        Path[] paths = {
            writeFile("eu.txt", "1\n".getBytes(UTF_8)),
            writeFile(name, (name.equals("blank.txt") ? "\uFEFF\n" : "").getBytes(UTF_8))
        };
        ImportSettings settings = new ImportSettings(null, "regions:all", "", TableColumns.DEFAULT, true, false, 8);

        assertThatThrownBy(() -> importPaths(client, settings, paths))
                .hasMessageContaining(name)
                .hasMessageContaining("--allow-empty");

        assertThat(client.count("regions:all")).isEqualTo(2);
    }

    @Test
    void fileOfAHudiTableIsRefused() throws IOException {
        writeFile("hudi/.hoodie/hoodie.properties", new byte[0]);
        Path file = writeFile("hudi/day=1/rows.csv", "user_id,tag\n1,hudi\n".getBytes(UTF_8));
        ImportSettings settings = new ImportSettings(null, null, "", TableColumns.DEFAULT, false, false, 8);

        assertThatThrownBy(() -> importPaths(CLIENTS.get(IdType.INTEGER), settings, file))
                .hasMessageContaining("Hudi");
    }

    @ParameterizedTest
    @CsvSource({"v1.metadata.json, data", "v1.metadata.json.gz, data/day=1/rows.csv"})
    void dataDirectoryOfAnIcebergTableIsRefused(String metadataName, String argument) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        writeFile("data/day=1/rows.csv", "user_id\n1\n".getBytes(UTF_8));
        writeFile("metadata/schema.json", new byte[0]);
        importPaths(client, createSettings("iceberg"), directory.resolve(argument));
        writeFile("metadata/" + metadataName, new byte[0]);

        assertThatThrownBy(() -> importPaths(client, createSettings("iceberg"), directory.resolve(argument)))
                .hasMessageContaining("Iceberg");
    }

    @ParameterizedTest
    @CsvSource({
        "metadata/v1.metadata.json, data",
        "metadata/v1.metadata.json, data/day=1/rows.csv",
        "_delta_log/0.json, data/day=1"
    })
    void symbolicLinkIntoATableIsRefused(String logPath, String targetPath) throws Exception {
        writeFile("table/data/day=1/rows.csv", "user_id\n1\n".getBytes(UTF_8));
        writeFile("table/" + logPath, new byte[0]);
        Path link = Files.createSymbolicLink(directory.resolve("latest"), Path.of("table", targetPath));

        assertThatThrownBy(() -> importPaths(CLIENTS.get(IdType.INTEGER), createSettings("linked"), link))
                .hasMessageContaining("Iceberg");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void conflictingFilesLoadOnlyAsArgumentsInAStatedOrder(boolean replaces) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        String tag = "conflict_" + replaces;
        ImportSettings settings = new ImportSettings(null, tag, "", TableColumns.DEFAULT, replaces, false, 8);
        List<Path> files = writeNumberedPartitions();
        Path archive = writeArchive("days.zip", files);

        for (List<Path> paths :
                List.of(files, files.reversed(), List.of(directory.resolve("days")), List.of(archive))) {
            assertThatThrownBy(() -> new BulkImport(client, settings, _ -> {}).importPaths(paths, paths.size() == 1))
                    .hasMessageContainingAll("day=2/rows.csv adds the user 1", "day=10/rows.csv removes", "--in-order");
        }
        assertThat(listPairs(client, tag, true)).isEmpty();

        new BulkImport(client, settings, _ -> {}).importPaths(files.reversed(), true);
        assertThat(listPairs(client, tag, true)).containsExactly(tag + "=2");
        new BulkImport(client, settings, _ -> {}).importPaths(files, true);
        assertThat(listPairs(client, tag, true)).containsExactly(tag + "=1", tag + "=2");
    }

    @Test
    void outlierInAFileThatExpandsPast64MibImportsNothing() throws IOException {
        OrthantClient client = CLIENTS.get(IdType.STRING);
        StringBuilder rows = new StringBuilder("user_id,note\n1,\n2,\n3,\nTotal,\n");
        IntStream.range(0, 8000).forEach(index -> rows.append(index + "," + "x".repeat(10_000) + "\n"));
        Path file = writeFile("outlier.csv.gz", compressBytes(rows.toString().getBytes(UTF_8)));

        assertThatThrownBy(() -> importPaths(client, createSettings("outlier"), file))
                .hasMessageContainingAll("\"Total\" may be no ID", "nothing was imported");

        assertThat(client.listTags("outlier", null, 10).tags()).isEmpty();
    }

    @Test
    void partsWithMixedIdsLoadAlthoughOneAloneHasAnOutlier() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.STRING);
        Path numbers = writeFile("mixed/a.txt", "1\n2\n3\n4\n5\n6\n7\n8\n9\nann\n".getBytes(UTF_8));
        writeFile("mixed/b.txt", "bob\neve\n".getBytes(UTF_8));

        assertThatThrownBy(() -> importPaths(client, createSettings("mixed"), numbers))
                .hasMessageContainingAll("line 10", "--allow-mixed-ids", "nothing was imported");
        importPaths(client, createSettings("mixed"), numbers.getParent());

        assertThat(client.count("mixed")).isEqualTo(12);
    }

    private List<Path> writeNumberedPartitions() throws IOException {
        return List.of(
                writeFile("days/day=10/rows.csv", "user_id,op\n1,remove\n".getBytes(UTF_8)),
                writeFile("days/day=2/rows.csv", "user_id,op\n1,add\n2,add\n".getBytes(UTF_8)));
    }

    @Test
    void readsAWholeDecimalIdAsAnInteger() throws Exception {
        assertThat(importParquet("decimal-ids.parquet", "decimal", TableColumns.DEFAULT))
                .containsExactlyInAnyOrder("decimal=17", "decimal=-42", "decimal=100", "decimal=9.500");
        assertThat(importParquet("decimal-ids.parquet", "text_id", TableColumns.parse("text_id", null)))
                .containsExactly("text_id=17.000");

        Path file = writeFile("ids.csv", "user_id\n17.000\n".getBytes(UTF_8));
        assertThatThrownBy(() -> importPaths(CLIENTS.get(IdType.STRING), createSettings("decimal"), file))
                .hasMessageContaining("could be an integer");
    }

    @Test
    void readsANegativeWholeDecimalValueAsAnInteger() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        Path file = writeFile("a.csv", "user_id,offset\n1,-5.0\n2,-0.0\n3,\"-5.0\"\n4,-\n5,-0.5\n".getBytes(UTF_8));

        importPaths(
                client, new ImportSettings(null, null, "", TableColumns.parse(null, "offset"), false, false, 8), file);

        assertThat(listPairs(client, "offset:", false))
                .containsExactlyInAnyOrder("offset:-5=1", "offset:0=2", "offset:-5=3", "offset:-=4", "offset:-0.5=5");
    }

    /** Reads its standard input during its shutdown, as a process does that has not yet halted after Ctrl-C. */
    static final class ExitingReader {
        private ExitingReader() {}

        static void main(String[] arguments) {
            OrthantClient client = OrthantClient.connect(arguments[0]);
            Runtime.getRuntime().addShutdownHook(new Thread(() -> {
                try {
                    switch (arguments[1]) {
                        case "client" ->
                            client.importData(
                                    new ImportParameters(
                                            ImportFormat.IDS, "exiting", true, false, TableColumns.DEFAULT),
                                    System.in);
                        case "deletion" ->
                            Source.openFile(Path.of("/dev/stdin")).readAllBytes();
                        default ->
                            importPaths(
                                    client,
                                    new ImportSettings(null, "exiting", "", TableColumns.DEFAULT, true, false, 8),
                                    Path.of(arguments[1]));
                    }
                } catch (IOException | InterruptedException | RuntimeException e) {
                    System.out.println(e.getMessage());
                }
            }));
            System.exit(0);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-", "/dev/stdin", "client", "deletion"})
    void pipeThatEndsDuringTheShutdownChangesNothing(String reader) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("exiting", 1, 2, 3, 4)));
        Process process = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ExitingReader.class.getName(),
                        CLUSTERS.get(IdType.INTEGER).getNode("n1").httpUrl(),
                        reader)
                .redirectErrorStream(true)
                .start();
        try (OutputStream pipe = process.getOutputStream()) {
            pipe.write("1\n2\n3\n".getBytes(UTF_8));
        }

        assertThat(process.getInputStream().readAllBytes()).asString(UTF_8).contains("may be truncated");
        assertThat(client.count("exiting")).isEqualTo(4);
    }

    @Test
    void quitSignalAbortsAReplaceFromAPipe() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("quitting", 1, 2, 3, 4)));
        String url = CLUSTERS.get(IdType.INTEGER).getNode("n1").httpUrl();
        Process process = new ProcessBuilder(
                        "../bin/orthant", "import", "-", "--tag", "quitting", "--replace", "--url", url)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();

        try (OutputStream pipe = process.getOutputStream()) {
            // This exceeds the buffer of the pipe, so the command is reading when it returns.
            pipe.write("1\n".repeat(1 << 20).getBytes(UTF_8));
            pipe.flush();
            assertThat(new ProcessBuilder("sh", "-c", "kill -QUIT " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }

        assertThat(process.waitFor()).isNotZero();
        assertThat(client.count("quitting")).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "unsuppress-users, QUIT, false",
        "delete-users, QUIT, false",
        "unsuppress-users, TERM, true",
        "delete-users, INT, true",
        "import, QUIT, true"
    })
    void signalAbortsEachCommandThatReadsAPipe(String command, String signal, boolean isProcessOne) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        String tag = "signalled:" + command + signal;
        long userId = Integer.toUnsignedLong(tag.hashCode());
        boolean unsuppresses = command.equals("unsuppress-users");
        if (unsuppresses) {
            client.suppressUsers(List.of(Long.toString(userId)));
        }
        client.update(List.of(Update.add(tag, userId, userId + 1)));
        List<String> arguments = createLauncherCommand(isProcessOne, command);
        arguments.addAll(
                command.equals("import") ? List.of("-", "--tag", tag, "--replace") : List.of("--file", "/dev/stdin"));
        Process process = new ProcessBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();

        try (OutputStream pipe = process.getOutputStream()) {
            // This exceeds the buffer of the pipe, so the command is reading when it returns.
            pipe.write((userId + "\n").repeat(1 << 18).getBytes(UTF_8));
            pipe.flush();
            signalLauncher(process, signal, isProcessOne);
        }

        assertThat(process.waitFor()).isNotZero();
        if (unsuppresses) {
            client.update(List.of(Update.add(tag, userId)));
        }
        assertThat(client.count(TagNames.quote(tag))).isEqualTo(unsuppresses ? 1 : 2);
    }

    @ParameterizedTest
    @CsvSource({"QUIT, false", "QUIT, true", "TERM, true", "HUP, true"})
    void signalBeforeTheStartOfTheJvmEndsTheLauncher(String signal, boolean isProcessOne) throws Exception {
        // The launcher calls this substitute, which waits for the end of the input.
        Path locale = writeFile(
                "bin/locale", ("#!/bin/sh\ntouch '" + directory.resolve("started") + "'\ncat\n").getBytes(UTF_8));
        assertThat(locale.toFile().setExecutable(true)).isTrue();
        List<String> arguments = createLauncherCommand(isProcessOne, "import");
        arguments.addAll(List.of("-", "--tag", "early", "--replace", "--allow-empty"));
        ProcessBuilder builder = new ProcessBuilder(arguments).redirectError(ProcessBuilder.Redirect.DISCARD);
        builder.environment().put("PATH", locale.getParent() + ":" + System.getenv("PATH"));
        Process process = builder.start();
        Waits.waitUntil(
                "the launcher calls locale", Duration.ofMinutes(10), () -> Files.exists(directory.resolve("started")));

        signalLauncher(process, signal, isProcessOne);
        process.getOutputStream().close();

        assertThat(process.waitFor()).isGreaterThan(128);
    }

    @Test
    void processOneImportsAPipeAndReportsItsExitStatus() throws Exception {
        for (String input : List.of("1\n2\n", "invalid\n")) {
            List<String> arguments = createLauncherCommand(true, "import");
            arguments.addAll(List.of("-", "--tag", "process_one"));
            Process process = new ProcessBuilder(arguments)
                    .redirectInput(writeFile("input.txt", input.getBytes(UTF_8)).toFile())
                    .start();

            assertThat(process.waitFor()).isEqualTo(input.startsWith("1") ? 0 : 2);
        }
        assertThat(CLIENTS.get(IdType.INTEGER).count("process_one")).isEqualTo(2);
    }

    /** Skips the test where it needs a PID namespace and may not create one. */
    private static List<String> createLauncherCommand(boolean isProcessOne, String command) throws Exception {
        // A build that runs in the background passes on ignored signals.
        List<String> arguments = new ArrayList<>(List.of("env", "--default-signal"));
        if (isProcessOne) {
            assumeThat(new ProcessBuilder("sh", "-c", "unshare --pid --fork true")
                            .start()
                            .waitFor())
                    .as("exit status of unshare")
                    .isZero();
            arguments.addAll(List.of("unshare", "--pid", "--fork"));
        }
        String url = CLUSTERS.get(IdType.INTEGER).getNode("n1").httpUrl();
        arguments.addAll(List.of("../bin/orthant", command, "--url", url));
        return arguments;
    }

    private static void signalLauncher(Process process, String signal, boolean isProcessOne) throws Exception {
        long pid = isProcessOne ? process.children().findAny().orElseThrow().pid() : process.pid();
        assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid)
                        .start()
                        .waitFor())
                .isZero();
    }

    @Test
    void emptyListWithTheNameOfAPartEmptiesItsTag() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        client.update(List.of(Update.add("job:part-time", 1)));
        writeFile("jobs/part-time.txt", new byte[0]);
        writeFile("jobs/full-time.txt", "1\n".getBytes(UTF_8));

        importPaths(
                client,
                new ImportSettings(null, null, "job:", TableColumns.DEFAULT, true, true, 8),
                directory.resolve("jobs"));

        assertThat(listPairs(client, "job:", false)).containsExactly("job:full-time=1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void damagedGzipThatExpandsPast64MibImportsNothing(boolean isPipe) throws IOException {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);
        byte[] damaged =
                compressBytes(("user_id,note\n" + ("1," + "x".repeat(1000) + "\n").repeat(100_000)).getBytes(UTF_8));
        damaged[damaged.length - 8] ^= 1;
        Path path = isPipe ? Path.of("-") : writeFile("damaged.csv.gz", damaged);

        assertThatThrownBy(() -> importWithPipe(client, createSettings("damaged"), damaged, path))
                .hasMessageContainingAll("Corrupt GZIP trailer", "nothing was imported");

        assertThat(client.listTags("damaged", null, 10).tags()).isEmpty();
    }

    @Test
    void invalidStringBundleThatExpandsPast64MibImportsNothing() throws IOException {
        OrthantClient client = CLIENTS.get(IdType.STRING);
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        BundleWriter bundle = new BundleWriter(bytes);
        bundle.write(
                IntStream.range(0, 4096)
                        .mapToObj(index -> "x".repeat(250) + index)
                        .toList(),
                Map.of());
        for (int index = 0; index < 80; index++) {
            bundle.write("bundle:" + index, RoaringBitmap.bitmapOfRange(0, 4096));
        }
        bundle.write("bundle:invalid", RoaringBitmap.bitmapOf(4096));
        bundle.finish();

        assertThatThrownBy(() -> client.importData(ImportFormat.BUNDLE, null, false, bytes.toByteArray()))
                .hasMessageContainingAll("the index 4096", "nothing was imported");

        assertThat(client.listTags("bundle:", null, 10).tags()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "negative, scientific notation",
        "half, scientific notation",
        "fraction, not an integer",
        "infinite, not an integer"
    })
    void refusesAFloatingPointIdThatMayBeRounded(String column, String cause) {
        ImportSettings settings =
                new ImportSettings(null, "rounded", "", TableColumns.parse(column, null), false, false, 8);

        assertThatThrownBy(() -> importPaths(
                        CLIENTS.get(IdType.STRING), settings, Path.of("src/test/resources/tables/floats.parquet")))
                .hasMessageContaining(cause);
    }

    @Test
    void writesALargeFloatingPointValueInPlainDigits() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);

        importPaths(
                client,
                new ImportSettings(null, null, "", TableColumns.parse(null, "income"), false, false, 8),
                Path.of("src/test/resources/tables/floats.parquet"));

        assertThat(listPairs(client, "income:", false)).containsExactly("income:20000000=1");
    }

    @Test
    void readsAParquetIdThatResemblesAHeader() throws Exception {
        assertThat(importParquet("id-like-header.parquet", "like-header", TableColumns.DEFAULT))
                .containsExactlyInAnyOrder("like-header=alice", "like-header=userid");
    }

    @Test
    void readsAFirstParquetIdThatResemblesAType() throws Exception {
        assertThat(importParquet("id-like-type.parquet", "like-type", TableColumns.DEFAULT))
                .containsExactlyInAnyOrder("like-type=long", "like-type=bob");
    }

    @Test
    void readsParquetRowsThatResembleTheSyntaxOfATextTable() throws Exception {
        assertThat(importParquet("id-like-syntax.parquet", "word", TableColumns.parse(null, "word")))
                .containsExactlyInAnyOrder("word:text=---", "word:word=user_id", "word:x=(3 rows)", "word:a,b=bob");
    }

    @Test
    void readsBackslashesAndAByteOrderMarkOfParquetIdsAsInCsv() throws Exception {
        assertThat(importParquet("id-with-escapes.parquet", "escapes", TableColumns.DEFAULT))
                .containsExactlyInAnyOrder("escapes=alice", "escapes=CORP\\\\tom");
    }

    @Test
    void readsBackslashesAndAByteOrderMarkInParquetValuesThatNeedQuotes() throws Exception {
        assertThat(importParquet("id-with-comma.parquet", "comma", TableColumns.DEFAULT))
                .containsExactlyInAnyOrder("comma=lee, ann", "comma=CORP\\\\tom,eu");
        assertThat(importParquet("id-with-comma.parquet", "share", TableColumns.parse(null, "share")))
                .containsExactlyInAnyOrder("share:\\\\host,a=lee, ann", "share:b=CORP\\\\tom,eu");
    }

    @Test
    void readsAnInferredRequiredColumnOfFastparquet() throws Exception {
        assertThat(importParquet("required.parquet", "infer_", TableColumns.parse(null, "infer_text,infer_flag")))
                .containsExactlyInAnyOrder(
                        "infer_text:a=1",
                        "infer_text:b=3",
                        "infer_flag:true=1",
                        "infer_flag:false=2",
                        "infer_flag:true=3");
    }

    /** Returns the pairs of the tags that start with {@code prefix}, which is the whole tag unless columns name it. */
    private static Set<String> importParquet(String fileName, String prefix, TableColumns columns) throws Exception {
        OrthantClient client = CLIENTS.get(IdType.STRING);
        importPaths(
                client,
                new ImportSettings(null, columns.hasTagColumns() ? null : prefix, "", columns, false, false, 8),
                Path.of("src/test/resources/tables", fileName));
        return listPairs(client, prefix, false);
    }

    @Test
    void readsThePaddedPagesOfFastparquet() throws Exception {
        OrthantClient client = CLIENTS.get(IdType.INTEGER);

        importPaths(
                client,
                new ImportSettings(
                        null, null, "", TableColumns.parse(null, "fp_text,fp_category,fp_flag"), false, false, 8),
                Path.of("src/test/resources/tables/padded.parquet"),
                Path.of("src/test/resources/tables/padded-empty.parquet"));

        assertThat(listPairs(client, "fp_", false))
                .containsExactlyInAnyOrder(
                        "fp_text:a=2",
                        "fp_text:b=0",
                        "fp_category:x=2",
                        "fp_category:y=1",
                        "fp_category:x=0",
                        "fp_flag:true=2",
                        "fp_flag:false=1",
                        "fp_flag:false=0");
    }

    private static ImportSettings createSettings(String tag) {
        return new ImportSettings(null, tag, "", TableColumns.DEFAULT, false, false, 8);
    }

    private static void importPaths(OrthantClient client, ImportSettings settings, Path... paths)
            throws IOException, InterruptedException {
        new BulkImport(client, settings, _ -> {}).importPaths(List.of(paths), paths.length > 1);
    }

    private static void importWithPipe(OrthantClient client, ImportSettings settings, byte[] input, Path... paths)
            throws IOException, InterruptedException {
        InputStream original = System.in;
        System.setIn(new ByteArrayInputStream(input));
        try {
            importPaths(client, settings, paths);
        } finally {
            System.setIn(original);
        }
    }

    /** Returns {@code tag=user} for each member of the tags with {@code prefix}, or of that one tag if {@code isExact}. */
    private static Set<String> listPairs(OrthantClient client, String prefix, boolean isExact) {
        Set<String> pairs = new TreeSet<>();
        for (var entry : client.listTags(prefix, null, 100).tags()) {
            if (isExact && !entry.tag().equals(prefix)) {
                continue;
            }
            String expression = TagNames.quote(entry.tag());
            Stream<?> userIds = client.getIdType() == IdType.STRING
                    ? client.listStringUsers(expression, 100, QueryOptions.DEFAULT).userIds().stream()
                    : Arrays.stream(client.listUsers(expression, 100, QueryOptions.DEFAULT)
                                    .userIds())
                            .boxed();
            userIds.forEach(userId -> pairs.add(entry.tag() + "=" + userId));
        }
        return pairs;
    }

    private Path writeFile(String name, byte[] content) throws IOException {
        Path file = directory.resolve(name);
        Files.createDirectories(file.getParent());
        return Files.write(file, content);
    }

    private Path writeArchive(String name, List<Path> files) throws IOException {
        Path path = directory.resolve(name);
        try (ZipOutputStream archive = new ZipOutputStream(Files.newOutputStream(path))) {
            for (Path file : files) {
                archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
                Files.copy(file, archive);
            }
        }
        return path;
    }

    private static byte[] compressBytes(byte[] content) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(bytes)) {
            output.write(content);
        }
        return bytes.toByteArray();
    }
}
