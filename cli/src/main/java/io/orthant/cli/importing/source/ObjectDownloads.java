package io.orthant.cli.importing.source;

import io.orthant.client.OrthantException;
import io.orthant.server.storage.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the {@code s3://} arguments of an import into a temporary directory, since an import reads its files more than once and Parquet
 * out of order. The copies keep their keys as paths, so the rules for directories and the output of jobs hold for them too.
 */
public final class ObjectDownloads implements Closeable {
    private static final int THREAD_COUNT = 8;
    private static final int BUFFER_BYTES = 1 << 20;

    private record Download(Storage storage, String key, long byteCount) {}

    private final Map<String, Storage> storagesByBucket = new HashMap<>();
    private final Map<Path, Download> downloadsByPath = new LinkedHashMap<>();
    private @Nullable Path directory;

    /** Returns a local path for each argument. A URL names an object, or else all objects below {@code URL/}. */
    public List<Path> resolveArguments(List<String> arguments, Consumer<String> notices)
            throws IOException, InterruptedException {
        List<Path> paths = new ArrayList<>();
        for (String argument : arguments) {
            paths.add(argument.startsWith(Storage.S3_SCHEME) ? planDownloads(argument) : Path.of(argument));
        }
        if (directory != null) {
            long byteCount = downloadsByPath.values().stream()
                    .mapToLong(Download::byteCount)
                    .sum();
            String size = String.format(Locale.ROOT, "%,.1f MB", byteCount / 1e6);
            if (byteCount > Files.getFileStore(directory).getUsableSpace()) {
                throw new IOException("the objects have " + size + ", for which " + directory.getParent()
                        + " has no room; set -Djava.io.tmpdir=DIR in ORTHANT_JAVA_OPTS");
            }
            notices.accept(String.format(
                    Locale.ROOT, "Downloading %s in %,d objects to %s", size, downloadsByPath.size(), directory));
            runDownloads();
        }
        return paths;
    }

    /** Returns {@code message} with the URLs of the objects instead of the paths of their copies. */
    public String restoreUrls(String message) {
        return directory == null ? message : message.replace(directory + "/", Storage.S3_SCHEME);
    }

    /** Returns {@code failure}, or a copy whose message has passed {@link #restoreUrls}. */
    public RuntimeException restoreUrls(RuntimeException failure) {
        String message = String.valueOf(failure.getMessage());
        if (restoreUrls(message).equals(message)) {
            return failure;
        }
        return switch (failure) {
            case IllegalArgumentException _ -> new IllegalArgumentException(restoreUrls(message), failure);
            case OrthantException known
            when known.getFailedRanges().isEmpty() ->
                new OrthantException(known.getCode(), restoreUrls(known.getDetail()), failure);
            default -> failure;
        };
    }

    @Override
    public void close() throws IOException {
        storagesByBucket.values().forEach(Storage::close);
        if (directory != null) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
    }

    private Path planDownloads(String url) throws IOException {
        String[] parts = url.substring(Storage.S3_SCHEME.length()).split("/", 2);
        Storage storage =
                storagesByBucket.computeIfAbsent(parts[0], bucket -> Storage.open(Storage.S3_SCHEME + bucket));
        if (directory == null) {
            directory = Files.createTempDirectory("orthant-import").toRealPath();
        }
        String key = parts.length == 1 ? "" : parts[1].replaceFirst("/$", "");
        Path path = directory.resolve(parts[0]);
        String parentKey = "";
        for (String name : key.isEmpty() ? new String[0] : key.split("/", -1)) {
            planTableLogs(storage, parentKey, path, name);
            path = resolveName(path, name, url);
            parentKey += name + "/";
        }
        if (!key.isEmpty() && !url.endsWith("/") && listReadable(storage, key).isEmpty()) {
            downloadsByPath.put(path, new Download(storage, key, storage.getFileSize(key)));
        } else if (!planDirectory(storage, key, path)) {
            throw new NoSuchFileException(url);
        }
        return path;
    }

    /**
     * Mirrors what {@link JobOutput} and {@link CommitLogs} look for beside {@code name}, an element of an argument. Of a table's log,
     * the names are enough.
     */
    private void planTableLogs(Storage storage, String parentKey, Path parent, String name) throws IOException {
        List<String> logNames = new ArrayList<>(List.of("_delta_log", ".hoodie"));
        if (name.equals("data")) {
            logNames.add("metadata");
        }
        for (String logName : logNames) {
            for (Storage.Entry entry : listReadable(storage, parentKey + logName)) {
                Files.createDirectories(resolveName(parent.resolve(logName), entry.name(), storage + "/" + parentKey));
            }
        }
        if (!listReadable(storage, parentKey + CommitLogs.SINK_LOG_NAME).isEmpty()) {
            planDirectory(storage, parentKey + CommitLogs.SINK_LOG_NAME, parent.resolve(CommitLogs.SINK_LOG_NAME));
        }
        for (Storage.Entry entry :
                name.contains("-tid-") ? listReadable(storage, parentKey) : List.<Storage.Entry>of()) {
            if (!entry.isDirectory() && CommitLogs.isLogPath(entry.name())) {
                downloadsByPath.put(
                        parent.resolve(entry.name()),
                        new Download(storage, parentKey + entry.name(), entry.byteCount()));
            }
        }
    }

    /** Credentials may cover only the argument itself. */
    private static List<Storage.Entry> listReadable(Storage storage, String key) throws IOException {
        try {
            return storage.listDirectory(key);
        } catch (AccessDeniedException _) {
            return List.of();
        }
    }

    /** Returns whether there is any object below {@code key}. */
    private boolean planDirectory(Storage storage, String key, Path path) throws IOException {
        boolean hasObject = false;
        for (Storage.Entry entry : storage.listDirectory(key)) {
            String entryKey = key.isEmpty() ? entry.name() : key + "/" + entry.name();
            Path entryPath = resolveName(path, entry.name(), storage + "/" + entryKey);
            if (entry.isDirectory()) {
                hasObject |= planDirectory(storage, entryKey, entryPath);
            } else {
                downloadsByPath.put(entryPath, new Download(storage, entryKey, entry.byteCount()));
                hasObject = true;
            }
        }
        return hasObject;
    }

    /** A key is any text, and must not lead out of the temporary directory. */
    private static Path resolveName(Path parent, String name, String url) {
        if (name.isEmpty() || name.equals(".") || name.equals("..")) {
            throw new IllegalArgumentException(url + " has an element that is no file name: '" + name + "'");
        }
        return parent.resolve(name);
    }

    private void runDownloads() throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<Future<Path>> results = new ArrayList<>();
            downloadsByPath.forEach(
                    (path, download) -> results.add(threads.submit((Callable<Path>) () -> copyObject(download, path))));
            try {
                for (Future<Path> result : results) {
                    result.get();
                }
            } catch (ExecutionException e) {
                threads.shutdownNow();
                throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
            }
        }
    }

    private static Path copyObject(Download download, Path path) throws IOException {
        Files.createDirectories(path.getParent());
        try (InputStream input = download.storage.openFile(download.key);
                OutputStream output = Files.newOutputStream(path, StandardOpenOption.CREATE_NEW)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                output.write(buffer, 0, count);
            }
        }
        return path;
    }
}
