package io.orthant.server.backup;

import io.orthant.server.backup.DataSetClaims.Relation;
import io.orthant.server.runtime.InterruptibleFutures;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The {@link ErasureFile}s of one data set in the backup location. Each name starts with a time in Unix milliseconds. An empty
 * <em>marker</em> says that no file from its time on has been pruned, and the earliest marker holds. All methods block.
 */
final class ErasureArchive {
    /** No backup can have this name. */
    private static final String ROOT_NAME = "_erasures";

    /** A file that is this much older than a backup has no later erasure, even if the clocks of the nodes differ. */
    static final long CLOCK_MARGIN_MILLIS = Duration.ofDays(1).toMillis();

    private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-.*");
    private static final String FILE_SUFFIX = ".erasures";
    private static final String MARKER_SUFFIX = "-start";

    /** Most files are tiny, so their number and the latency decide. */
    private static final int READER_COUNT = 16;

    private final Storage storage;
    private final String path;

    /** Apart from the erasures, since it is listed often. */
    private final String claimsPath;

    ErasureArchive(Storage storage, long dataSetId) {
        this.storage = storage;
        path = ROOT_NAME + "/" + HexFormat.of().toHexDigits(dataSetId);
        claimsPath = ROOT_NAME + "/owners/" + HexFormat.of().toHexDigits(dataSetId);
    }

    boolean exists() throws IOException {
        return !listNames().isEmpty();
    }

    DataSetClaims readClaims() throws IOException {
        return DataSetClaims.parseNames(listNames(claimsPath));
    }

    void writeClaim(DataSetClaims.Entry entry) throws IOException {
        createExecutor().executeAction(() -> storage.writeFile(claimsPath + "/" + entry.formatName(), new byte[0]));
    }

    /** It has no timeout. */
    void writeFile(ErasureFile file) throws IOException {
        storage.writeFile(path + "/" + file.writtenAtMillis() + "-" + UUID.randomUUID() + FILE_SUFFIX, file.encode());
    }

    /** Marks the archive as complete from {@code startMillis} on, unless it is so from an earlier time. */
    void startRecord(long startMillis) throws IOException {
        if (!isCompleteSince(startMillis)) {
            writeMarker(startMillis);
        }
    }

    private boolean isCompleteSince(long startMillis) throws IOException {
        return !selectNames(listNames(), MARKER_SUFFIX, millis -> millis <= startMillis)
                .isEmpty();
    }

    /** Throws if a file that a restore of {@code manifest} needs is damaged, or unless {@code allowsGaps}, if erasures are missing. */
    void verifyFiles(Manifest manifest, boolean allowsGaps) throws IOException {
        Manifest.Origin origin = manifest.origin();
        Map<Relation, List<ErasureFile>> filesByRelation = readFilesByRelation(origin);
        if (allowsGaps) {
            return;
        }
        String remedy = "pass --allow-missing-erasures and repeat the erasures since " + manifest.createdAt();
        if (origin.clusterId() != Manifest.Origin.UNKNOWN_CLUSTER && !isCompleteSince(origin.startedAtMillis())) {
            throw new IOException(this + " does not reach back to the backup, so erased users could return. If the"
                    + " backup is a copy, copy that directory from its original location too. Otherwise " + remedy);
        }
        for (ErasureFile file : filesByRelation.getOrDefault(Relation.CONTESTED, List.of())) {
            if (file.writtenAtMillis() >= origin.startedAtMillis()) {
                throw new IOException("cluster " + Long.toHexString(file.clusterId()) + " was restored from this data"
                        + " set without --new-data-set or --take-over and has erased users, but the cluster before it"
                        + " has run again. If it was a test copy, pass --allow-missing-erasures, which omits its"
                        + " erasures. If it was production, delete its .objection file in " + storage + "/"
                        + claimsPath);
            }
        }
        List<ErasureFile> files = filesByRelation.getOrDefault(Relation.APPLICABLE, List.of());
        for (Manifest.FileEntry file : manifest.files()) {
            if (LaterErasures.hasGap(files, origin, file.toInterval(), file.erasureSequence())) {
                throw new IOException("some erasures of the IDs " + file.toInterval() + " never reached the backup"
                        + " location, so erased users could return. Restore a later backup, or " + remedy);
            }
        }
    }

    /** Returns the files that a restore of the backup with {@code origin} must consider, in no particular order. */
    List<ErasureFile> readApplicableFiles(Manifest.Origin origin) throws IOException {
        return readFilesByRelation(origin).getOrDefault(Relation.APPLICABLE, List.of());
    }

    private Map<Relation, List<ErasureFile>> readFilesByRelation(Manifest.Origin origin) throws IOException {
        DataSetClaims claims = readClaims();
        return readFiles(origin.startedAtMillis()).stream()
                .collect(Collectors.groupingBy(file -> claims.getRelation(file.clusterId(), origin)));
    }

    /** Returns the files that may have erasures after a backup that began at {@code startMillis}, in no particular order. */
    List<ErasureFile> readFiles(long startMillis) throws IOException {
        List<String> names =
                selectNames(listNames(), FILE_SUFFIX, millis -> millis >= startMillis - CLOCK_MARGIN_MILLIS);
        AtomicInteger nextIndex = new AtomicInteger();
        List<CompletableFuture<List<ErasureFile>>> readers = new ArrayList<>();
        while (readers.size() < Math.min(READER_COUNT, names.size())) {
            readers.add(CompletableFuture.supplyAsync(() -> readShare(names, nextIndex), Thread::startVirtualThread));
        }
        try {
            return readers.stream()
                    .flatMap(reader -> InterruptibleFutures.awaitResult(reader).stream())
                    .toList();
        } catch (CompletionException e) {
            if (e.getCause() instanceof UncheckedIOException failure) {
                throw failure.getCause();
            }
            throw e;
        } finally {
            nextIndex.set(names.size());
        }
    }

    /** Deletes the files that no backup from {@code oldestStartMillis} on needs, and returns their number. */
    int pruneFiles(long oldestStartMillis) throws IOException {
        List<String> names = listNames();
        List<String> oldMarkers = selectNames(names, MARKER_SUFFIX, millis -> millis < oldestStartMillis);
        List<String> expired =
                new ArrayList<>(selectNames(names, "", millis -> millis < oldestStartMillis - CLOCK_MARGIN_MILLIS));
        expired.removeAll(oldMarkers);
        if (expired.isEmpty()) {
            return 0;
        }
        // A backup that was moved away and returns must not find a marker of its time without the files.
        if (!oldMarkers.isEmpty()) {
            writeMarker(oldestStartMillis);
        }
        FileCallExecutor calls = createExecutor();
        for (List<String> group : List.of(oldMarkers, expired)) {
            for (String name : group) {
                calls.executeAction(() -> storage.deleteFile(path + "/" + name));
            }
        }
        return expired.size();
    }

    @Override
    public String toString() {
        return storage + "/" + path;
    }

    private List<ErasureFile> readShare(List<String> names, AtomicInteger nextIndex) {
        FileCallExecutor calls = createExecutor();
        List<ErasureFile> files = new ArrayList<>();
        try {
            for (int index = nextIndex.getAndIncrement(); index < names.size(); index = nextIndex.getAndIncrement()) {
                String filePath = path + "/" + names.get(index);
                files.add(ErasureFile.decode(filePath, calls.executeCall(() -> {
                    try (InputStream input = storage.openFile(filePath)) {
                        return input.readAllBytes();
                    }
                })));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }

    private void writeMarker(long millis) throws IOException {
        createExecutor().executeAction(() -> storage.writeFile(path + "/" + millis + MARKER_SUFFIX, new byte[0]));
    }

    private List<String> listNames() throws IOException {
        return listNames(path);
    }

    private List<String> listNames(String directory) throws IOException {
        return createExecutor().executeCall(() -> storage.listDirectory(directory)).stream()
                .map(Storage.Entry::name)
                .toList();
    }

    private static List<String> selectNames(List<String> names, String suffix, LongPredicate timeFilter) {
        return names.stream()
                .filter(name -> {
                    Matcher matcher = NAME.matcher(name);
                    return name.endsWith(suffix)
                            && matcher.matches()
                            && timeFilter.test(Long.parseLong(matcher.group(1)));
                })
                .toList();
    }

    private FileCallExecutor createExecutor() {
        return new FileCallExecutor(toString(), FileCallExecutor.DEFAULT_TIMEOUT);
    }
}
