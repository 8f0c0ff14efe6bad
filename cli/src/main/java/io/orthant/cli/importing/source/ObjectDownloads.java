package io.orthant.cli.importing.source;

import io.orthant.client.OrthantException;
import io.orthant.server.storage.Storage;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the {@code s3://} arguments of an import into a temporary directory, since an import reads its files more than once and Parquet
 * out of order. The copies keep their keys as paths, so the rules for directories and the output of jobs hold for them too.
 */
public final class ObjectDownloads implements Closeable {
    private static final int THREAD_COUNT = 8;
    private static final int BUFFER_BYTES = 1 << 20;
    private static final int MAX_REPORTED_URL_COUNT = 3;

    private record Download(Storage storage, String key, long byteCount) {}

    /** For each log of a table, the objects that reveal it without a listing. */
    private static final Map<String, List<String>> LOG_OBJECTS = Map.of(
            "_delta_log", List.of("00000000000000000000.json", "_last_checkpoint"),
            ".hoodie", List.of("hoodie.properties"));

    private final Function<String, Storage> storageOpener;
    private final Map<String, Storage> storagesByBucket = new HashMap<>();
    private final Map<Path, Download> downloadsByPath = new LinkedHashMap<>();

    /** The arguments repeat the directories above them. */
    private final Map<String, List<Storage.Entry>> listingsByUrl = new HashMap<>();

    private final Set<Path> jobDirectories = new HashSet<>();
    private final Set<String> deniedUrls = new LinkedHashSet<>();
    private volatile @Nullable Path directory;
    private boolean isDeleted;

    /** @param storageOpener takes the URL of a bucket */
    public ObjectDownloads(Function<String, Storage> storageOpener) {
        this.storageOpener = storageOpener;
    }

    /** Returns a local path for each argument. A URL names an object, or else all objects below {@code URL/}. */
    public List<Path> resolveArguments(List<String> arguments, Consumer<String> notices, Consumer<String> warnings)
            throws IOException, InterruptedException {
        List<Path> paths = new ArrayList<>();
        for (String argument : arguments) {
            paths.add(argument.startsWith(Storage.S3_SCHEME) ? planDownloads(argument) : Path.of(argument));
        }
        if (!deniedUrls.isEmpty()) {
            warnings.accept("the credentials may not list "
                    + String.join(
                            ", ",
                            deniedUrls.stream().limit(MAX_REPORTED_URL_COUNT).toList())
                    + ", so the superseded files of a Delta, Hudi or Iceberg table and the parts of an unfinished job may"
                    + " go unnoticed; allow s3:ListBucket for the directories above the input");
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
        deleteCopies();
    }

    private void deleteCopiesAtShutdown() {
        try {
            deleteCopies();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The downloads keep running during a shutdown, but create no file after this. */
    private synchronized void deleteCopies() throws IOException {
        if (directory != null && !isDeleted) {
            try (Stream<Path> files = Files.walk(directory)) {
                for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
                    Files.delete(file);
                }
            }
        }
        isDeleted = true;
    }

    private synchronized void createDirectory(Path path) throws IOException {
        if (isDeleted) {
            throw new IOException("the import was interrupted");
        }
        Files.createDirectories(path);
    }

    private synchronized OutputStream createCopy(Path path) throws IOException {
        createDirectory(Objects.requireNonNull(path.getParent()));
        return Files.newOutputStream(path, StandardOpenOption.CREATE_NEW);
    }

    private Path planDownloads(String url) throws IOException {
        String[] parts = url.substring(Storage.S3_SCHEME.length()).split("/", 2);
        Storage storage =
                storagesByBucket.computeIfAbsent(parts[0], bucket -> storageOpener.apply(Storage.S3_SCHEME + bucket));
        if (directory == null) {
            Runtime.getRuntime().addShutdownHook(new Thread(this::deleteCopiesAtShutdown, "delete-downloads"));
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
        if (!key.isEmpty() && !url.endsWith("/")) {
            if (listReadable(storage, key).isEmpty()) {
                downloadsByPath.put(path, new Download(storage, key, storage.getFileSize(key)));
                // The object exists, so its name is hardly a directory too.
                deniedUrls.remove(url + "/");
                return path;
            }
            checkIsMarker(url, findObjectSize(storage, key).orElse(0));
        }
        if (!planDirectory(storage, key, path)) {
            throw new NoSuchFileException(url);
        }
        return path;
    }

    /** Keys are flat, so an object may have the name of a directory. Some tools mark a directory with an empty one. */
    private static void checkIsMarker(String url, long byteCount) {
        if (byteCount > 0) {
            throw new IllegalArgumentException(
                    url + " is an object, and also has objects below it, so one of the two may be"
                            + " outdated; delete or rename that one or, for the objects below it, pass " + url + "/");
        }
    }

    /**
     * Mirrors what {@link JobOutput} and {@link CommitLogs} look for beside {@code name}, an element of an argument. Of a table's log,
     * the names are enough.
     */
    private void planTableLogs(Storage storage, String parentKey, Path parent, String name) throws IOException {
        List<String> logNames = new ArrayList<>(new TreeSet<>(LOG_OBJECTS.keySet()));
        if (name.equals("data")) {
            logNames.add("metadata");
        }
        for (String logName : logNames) {
            String logKey = parentKey + logName;
            for (Storage.Entry entry : listReadable(storage, logKey)) {
                createDirectory(resolveName(parent.resolve(logName), entry.name(), storage + "/" + parentKey));
            }
            if (deniedUrls.contains(storage + "/" + logKey + "/")) {
                for (String objectName : LOG_OBJECTS.getOrDefault(logName, List.of())) {
                    if (findObjectSize(storage, logKey + "/" + objectName).isPresent()) {
                        createDirectory(parent.resolve(logName));
                    }
                }
            }
        }
        if ((JobOutput.isPartName(name) || JobOutput.isPartitionName(name)) && jobDirectories.add(parent)) {
            planTemporaryDirectory(storage, parentKey, parent);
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

    /** The listing of a directory omits its own marker, so that is requested as an object. */
    private void planTemporaryDirectory(Storage storage, String parentKey, Path parent) throws IOException {
        String name = JobOutput.TEMPORARY_NAMES.getFirst();
        boolean exists = !listReadable(storage, parentKey + name).isEmpty()
                || findObjectSize(storage, parentKey + name + "/").isPresent();
        for (String markerName : JobOutput.TEMPORARY_NAMES) {
            exists = exists || findObjectSize(storage, parentKey + markerName).isPresent();
        }
        if (exists) {
            createDirectory(parent.resolve(name));
        }
    }

    /** Credentials may cover only the argument itself. */
    private List<Storage.Entry> listReadable(Storage storage, String key) throws IOException {
        String url = storage + "/" + key + (key.isEmpty() || key.endsWith("/") ? "" : "/");
        List<Storage.Entry> entries = listingsByUrl.get(url);
        if (entries == null) {
            try {
                entries = storage.listDirectory(key);
            } catch (AccessDeniedException _) {
                deniedUrls.add(url);
                entries = List.of();
            }
            listingsByUrl.put(url, entries);
        }
        return entries;
    }

    /** A missing object gets 403 instead of 404 if its directory may not be listed. */
    private static OptionalLong findObjectSize(Storage storage, String key) throws IOException {
        try {
            return OptionalLong.of(storage.getFileSize(key));
        } catch (NoSuchFileException | AccessDeniedException _) {
            return OptionalLong.empty();
        }
    }

    /** Returns whether there is any object below {@code key}. */
    private boolean planDirectory(Storage storage, String key, Path path) throws IOException {
        boolean hasObject = false;
        List<Storage.Entry> entries = storage.listDirectory(key);
        Set<String> directoryNames = entries.stream()
                .filter(Storage.Entry::isDirectory)
                .map(Storage.Entry::name)
                .collect(Collectors.toSet());
        for (Storage.Entry entry : entries) {
            String entryKey = key.isEmpty() ? entry.name() : key + "/" + entry.name();
            String url = storage + "/" + entryKey;
            Path entryPath = resolveName(path, entry.name(), url);
            JobOutput.checkNotTemporary(entry.name(), url);
            if (entry.isDirectory()) {
                hasObject |= planDirectory(storage, entryKey, entryPath);
            } else if (directoryNames.contains(entry.name())) {
                checkIsMarker(url, entry.byteCount());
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

    private Path copyObject(Download download, Path path) throws IOException {
        try (InputStream input = download.storage.openFile(download.key);
                OutputStream output = createCopy(path)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                output.write(buffer, 0, count);
            }
        }
        return path;
    }
}
