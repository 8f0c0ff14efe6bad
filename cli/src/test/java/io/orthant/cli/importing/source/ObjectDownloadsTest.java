package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.orthant.client.api.TableColumns;
import io.orthant.server.storage.Storage;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectDownloadsTest {
    private static final String BUCKET_URL = "s3://bucket";
    private static final String ROWS = "user_id\n1\n";

    private final Map<String, String> objects = new TreeMap<>();
    private final List<String> warnings = new ArrayList<>();
    private String listablePrefix = "";

    @ParameterizedTest
    @ValueSource(strings = {"_temporary/0/", "_temporary/", "_temporary", "_temporary_$folder$"})
    void refusesThePartsOfAJobWithOnlyAMarkerOfItsTemporaryDirectory(String marker) throws Exception {
        objects.put("export/day=1/part-00000", ROWS);
        assertThat(listFileNames("export/day=1")).containsExactly("part-00000");

        objects.put("export/" + marker, "");

        for (String key : List.of("export", "export/day=1/", "export/day=1/part-00000")) {
            assertThatThrownBy(() -> listFileNames(key), key).hasMessageContaining("still running");
        }
    }

    @Test
    void refusesAnObjectThatHasObjectsBelowItUnlessItIsEmpty() throws Exception {
        objects.put("export/buyers.csv/part-00000", ROWS);
        objects.put("export/buyers.csv", ROWS);

        assertThatThrownBy(() -> listFileNames("export/buyers.csv")).hasMessageContaining("also has objects below");
        assertThatThrownBy(() -> listFileNames("export")).hasMessageContaining("also has objects below");
        assertThat(listFileNames("export/buyers.csv/")).containsExactly("part-00000");

        objects.put("export/buyers.csv", "");

        assertThat(listFileNames("export/buyers.csv")).containsExactly("part-00000");
        assertThat(listFileNames("export")).containsExactly("part-00000");
    }

    @Test
    void findsTheLogOfATableThatMayNotBeListedOrWarns() throws Exception {
        listablePrefix = "table/day=";
        objects.put("table/day=1/part-00000", ROWS);

        assertThat(listFileNames("table/day=1/")).containsExactly("part-00000");
        assertThat(warnings).singleElement().asString().contains("may not list");

        objects.put("table/_delta_log/_last_checkpoint", "{}");

        assertThatThrownBy(() -> listFileNames("table/day=1/")).hasMessageContaining("superseded rows");
    }

    @Test
    void aSignalDeletesTheCopies(@TempDir Path directory) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + directory,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ObjectDownloadsTest.class.getName())
                .start();
        try {
            assertThat(process.inputReader().readLine()).isEqualTo(ROWS.strip().replace('\n', ' '));

            process.toHandle().destroy();

            assertThat(process.waitFor(1, TimeUnit.MINUTES)).isTrue();
            assertThat(directory).isEmptyDirectory();
        } finally {
            process.destroyForcibly();
        }
    }

    /** Downloads an object, prints its copy, and waits for a signal. */
    public static void main(String[] arguments) throws Exception {
        ObjectDownloadsTest test = new ObjectDownloadsTest();
        test.objects.put("users.csv", ROWS);
        try (ObjectDownloads downloads = new ObjectDownloads(_ -> test.createStorage())) {
            Path copy = downloads
                    .resolveArguments(List.of(BUCKET_URL + "/users.csv"), _ -> {}, _ -> {})
                    .getFirst();
            System.out.println(String.join(" ", Files.readAllLines(copy)));
            Thread.sleep(TimeUnit.MINUTES.toMillis(2));
        }
    }

    private List<String> listFileNames(String key) throws Exception {
        ImportSettings settings = new ImportSettings(null, "tag", "", TableColumns.DEFAULT, false, false, 8);
        try (ObjectDownloads downloads = new ObjectDownloads(_ -> createStorage());
                SourceList list = new SourceList(settings, warnings::add)) {
            list.addPaths(downloads.resolveArguments(List.of(BUCKET_URL + "/" + key), _ -> {}, warnings::add));
            return list.getSources().stream().map(Source::fileName).toList();
        }
    }

    /** Has only the methods that read. */
    private Storage createStorage() {
        return (Storage) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Storage.class},
                (_, method, arguments) -> switch (method.getName()) {
                    case "listDirectory" -> listDirectory((String) arguments[0]);
                    case "getFileSize" -> (long) readObject((String) arguments[0]).length;
                    case "openFile" -> new ByteArrayInputStream(readObject((String) arguments[0]));
                    case "toString" -> BUCKET_URL;
                    case "close" -> null;
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    private byte[] readObject(String key) throws IOException {
        if (!objects.containsKey(key)) {
            throw key.startsWith(listablePrefix) ? new NoSuchFileException(key) : new AccessDeniedException(key);
        }
        return objects.get(key).getBytes(UTF_8);
    }

    private List<Storage.Entry> listDirectory(String key) throws IOException {
        String prefix = key.isEmpty() || key.endsWith("/") ? key : key + "/";
        if (!prefix.startsWith(listablePrefix)) {
            throw new AccessDeniedException(prefix);
        }
        return objects.keySet().stream()
                .filter(name -> name.startsWith(prefix) && !name.equals(prefix))
                .map(name -> {
                    int slashIndex = name.indexOf('/', prefix.length());
                    return slashIndex < 0
                            ? new Storage.Entry(
                                    name.substring(prefix.length()),
                                    false,
                                    objects.get(name).length())
                            : new Storage.Entry(name.substring(prefix.length(), slashIndex), true, 0);
                })
                .distinct()
                .toList();
    }
}
