package io.orthant.cli.importing.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.orthant.client.api.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Finds the part files that are not committed. Spark's streaming sink and Databricks write parts directly into the table's
 * directory, where those of failed tasks remain, and list the committed ones in a log.
 */
final class CommitLogs {
    static final String SINK_LOG_NAME = "_spark_metadata";
    private static final String STARTED_PREFIX = "_started_";
    private static final String COMMITTED_PREFIX = "_committed_";
    private static final Pattern BATCH_NAME = Pattern.compile("[0-9]+(\\.compact)?");
    private static final Pattern TRANSACTION_PART_NAME = Pattern.compile("part-.*?-tid-([0-9]+)-");
    private static final int MAX_REPORTED_FILE_COUNT = 20;

    private interface FileOpener {
        InputStream openFile() throws IOException;
    }

    private interface DirectoryLister {
        /** Returns the entries by name, or null if {@code directory} does not exist. */
        @Nullable
        Map<String, FileOpener> listDirectory(Path directory) throws IOException;
    }

    /** The logs of one directory. The stem of a part's name is unique, and decompressing the file keeps it. */
    private record Log(Set<String> fileNames, Set<String> addedStems, Set<String> removedStems) {}

    private final Map<Path, Optional<Log>> logsByDirectory = new HashMap<>();
    private final DirectoryLister lister;
    private final Map<String, String> causesByLocation;

    CommitLogs() {
        this(CommitLogs::listLocalDirectory, new LinkedHashMap<>());
    }

    private CommitLogs(DirectoryLister lister, Map<String, String> causesByLocation) {
        this.lister = lister;
        this.causesByLocation = causesByLocation;
    }

    /** Records {@code file}, an absolute path, for {@link #checkAllCommitted}. */
    void inspectFile(Path file, String location) throws IOException {
        String cause = findCause(file);
        if (cause != null) {
            causesByLocation.putIfAbsent(location, cause);
        }
    }

    /** Like {@link #inspectFile} for the {@code entries} of {@code archive}, which is at {@code path}. */
    void inspectArchive(Path path, ZipFile archive, List<? extends ZipEntry> entries) throws IOException {
        Map<Path, Map<String, FileOpener>> directories = new HashMap<>();
        archive.stream().filter(entry -> isLogPath(entry.getName())).forEach(entry -> {
            Path file = toEntryPath(entry);
            Map<String, FileOpener> files =
                    directories.computeIfAbsent(entry.isDirectory() ? file : file.getParent(), _ -> new HashMap<>());
            if (!entry.isDirectory()) {
                files.put(String.valueOf(file.getFileName()), () -> archive.getInputStream(entry));
            }
        });
        if (!directories.isEmpty()) {
            CommitLogs archiveLogs = new CommitLogs(directories::get, causesByLocation);
            for (ZipEntry entry : entries) {
                archiveLogs.inspectFile(toEntryPath(entry), path + ":" + entry.getName());
            }
        }
    }

    /** @throws IllegalArgumentException if an inspected file is not committed */
    void checkAllCommitted() {
        if (!causesByLocation.isEmpty()) {
            throw new IllegalArgumentException("the input has " + causesByLocation.size()
                    + " uncommitted part file(s), as a failed task or a running job leaves them; move them away or pass only"
                    + " the other files; nothing was imported"
                    + causesByLocation.entrySet().stream()
                            .limit(MAX_REPORTED_FILE_COUNT)
                            .map(entry -> "\n  " + entry.getKey() + ": " + entry.getValue())
                            .collect(Collectors.joining()));
        }
    }

    /** The JDK's zip file system would refuse the names that start with {@code ./}. */
    private static Path toEntryPath(ZipEntry entry) {
        return Path.of("/", entry.getName()).normalize();
    }

    private static @Nullable Map<String, FileOpener> listLocalDirectory(Path directory) throws IOException {
        if (!Files.isDirectory(directory)) {
            return null;
        }
        Map<String, FileOpener> openers = new HashMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
            files.forEach(file -> openers.put(String.valueOf(file.getFileName()), () -> Files.newInputStream(file)));
        }
        return openers;
    }

    static boolean isLogPath(String path) {
        return path.contains(SINK_LOG_NAME) || path.contains(STARTED_PREFIX) || path.contains(COMMITTED_PREFIX);
    }

    private @Nullable String findCause(Path file) throws IOException {
        String stem = getStem(String.valueOf(file.getFileName()));
        Path directory = file.getParent();
        if (directory == null || !stem.startsWith("part-")) {
            return null;
        }
        Log sinkLog = findSinkLog(directory);
        if (sinkLog != null) {
            return sinkLog.addedStems().contains(stem)
                            && !sinkLog.removedStems().contains(stem)
                    ? null
                    : "not listed in " + SINK_LOG_NAME;
        }
        Log log = loadLog(directory);
        if (log == null) {
            return null;
        }
        if (log.removedStems().contains(stem)) {
            return "listed as removed in a " + COMMITTED_PREFIX + " file";
        }
        Matcher transaction = TRANSACTION_PART_NAME.matcher(stem);
        if (!transaction.lookingAt() || log.addedStems().contains(stem)) {
            return null;
        }
        // Databricks deletes the markers of old transactions, whose remaining files are committed.
        String committedName = COMMITTED_PREFIX + transaction.group(1);
        String startedName = STARTED_PREFIX + transaction.group(1);
        if (log.fileNames().contains(committedName)) {
            return "not listed in " + committedName;
        }
        return log.fileNames().contains(startedName) ? startedName + " has no " + committedName : null;
    }

    /** The log is in the root of the table, above any partition directories. */
    private @Nullable Log findSinkLog(Path directory) throws IOException {
        Log log = loadLog(directory.resolve(SINK_LOG_NAME));
        if (log != null) {
            return log;
        }
        Path parent = directory.getParent();
        return parent != null && String.valueOf(directory.getFileName()).contains("=") ? findSinkLog(parent) : null;
    }

    private @Nullable Log loadLog(Path directory) throws IOException {
        Optional<Log> log = logsByDirectory.get(directory);
        if (log == null) {
            Map<String, FileOpener> files = lister.listDirectory(directory);
            log = files == null ? Optional.empty() : Optional.of(readLog(directory, files));
            logsByDirectory.put(directory, log);
        }
        return log.orElse(null);
    }

    private static Log readLog(Path directory, Map<String, FileOpener> files) throws IOException {
        Log log = new Log(Set.copyOf(files.keySet()), new HashSet<>(), new HashSet<>());
        for (Map.Entry<String, FileOpener> file : files.entrySet()) {
            readLogFile(directory, file.getKey(), file.getValue(), log);
        }
        return log;
    }

    private static void readLogFile(Path directory, String name, FileOpener opener, Log log) throws IOException {
        try {
            if (directory.endsWith(SINK_LOG_NAME) && BATCH_NAME.matcher(name).matches()) {
                readBatch(opener, log);
            } else if (name.startsWith(COMMITTED_PREFIX)) {
                // The mapper closes the stream.
                JsonNode marker = Json.MAPPER.readTree(opener.openFile());
                marker.path("added").forEach(path -> log.addedStems().add(getStem(path.asText())));
                marker.path("removed").forEach(path -> log.removedStems().add(getStem(path.asText())));
            }
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(
                    "the commit log " + directory.resolve(name)
                            + " is not valid JSON, so the committed files are unknown: " + e.getOriginalMessage(),
                    e);
        }
    }

    /** A batch has a line with its version, and then one JSON object per file. */
    private static void readBatch(FileOpener opener, Log log) throws IOException {
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(opener.openFile(), UTF_8))) {
            reader.readLine();
            for (String line = reader.readLine(); line != null; line = reader.readLine()) {
                JsonNode status = Json.MAPPER.readTree(line);
                (status.path("action").asText().equals("delete") ? log.removedStems() : log.addedStems())
                        .add(getStem(status.path("path").asText()));
            }
        }
    }

    private static String getStem(String path) {
        return path.substring(path.lastIndexOf('/') + 1).split("\\.", 2)[0];
    }
}
