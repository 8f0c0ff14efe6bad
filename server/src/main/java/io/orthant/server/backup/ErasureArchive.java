package io.orthant.server.backup;

import io.orthant.server.runtime.InterruptibleFutures;
import io.orthant.server.storage.Storage;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link ErasureFile}s of one data set in the backup location. Each name starts with a time in Unix milliseconds. All methods block.
 *
 * <p>Three kinds of empty files describe them. The earliest <em>start</em> says that the erasures are recorded from its time on, and the
 * latest <em>pruned</em> that those before its time may be gone; a copy into an older copy keeps both true. No erasure file gets a time
 * before the latest <em>backup</em>, so whatever its writer's clock says, it is found among the files since that backup.
 */
final class ErasureArchive {
    private static final Logger LOGGER = LoggerFactory.getLogger(ErasureArchive.class);

    /** No backup can have this name. */
    private static final String ROOT_NAME = "_erasures";

    /** A file that is this much older than a backup has no later erasure, even if release 0.4.0 has named it by its own clock. */
    static final long CLOCK_MARGIN_MILLIS = Duration.ofDays(1).toMillis();

    private static final Pattern NAME = Pattern.compile("([0-9]{1,18})-.*");
    private static final String FILE_SUFFIX = ".erasures";
    private static final String START_SUFFIX = "-start";
    private static final String PRUNED_SUFFIX = "-pruned";
    private static final String BACKUP_SUFFIX = "-backup";
    private static final Pattern DATA_SET_NAME = Pattern.compile("[0-9a-f]{16}");

    /** Most files are tiny, so their number and the latency decide. */
    private static final int READER_COUNT = 16;

    private final Storage storage;
    private final String path;

    /** Apart from the erasures, with the marker of the latest backup, since it is listed often. */
    private final String claimsPath;

    ErasureArchive(Storage storage, long dataSetId) {
        this.storage = storage;
        path = ROOT_NAME + "/" + HexFormat.of().toHexDigits(dataSetId);
        claimsPath = ROOT_NAME + "/owners/" + HexFormat.of().toHexDigits(dataSetId);
    }

    /** Returns false for an empty mount point, or a location that never had this data set. */
    boolean exists() throws IOException {
        return !listNames(claimsPath).isEmpty() || !listNames().isEmpty();
    }

    DataSetClaims readClaims() throws IOException {
        return DataSetClaims.parseNames(listNames(claimsPath));
    }

    void writeClaim(DataSetClaims.Entry entry) throws IOException {
        createExecutor().executeAction(() -> storage.writeFile(claimsPath + "/" + entry.formatName(), new byte[0]));
    }

    /** It has no timeout. */
    void writeFile(ErasureFile file) throws IOException {
        List<String> names = toNames(storage.listDirectory(claimsPath));
        if (names.isEmpty() && storage.listDirectory(path).isEmpty()) {
            throw new IOException(this + " does not exist; mount the backup location, or take a backup into a new one");
        }
        long millis = streamTimes(names, BACKUP_SUFFIX).reduce(file.writtenAtMillis(), Math::max);
        storage.writeFile(
                path + "/" + millis + "-" + UUID.randomUUID() + FILE_SUFFIX,
                new ErasureFile(file.dataSetId(), file.clusterId(), millis, file.parts()).encode());
    }

    /** Records that a backup began at {@code startMillis}, and that the archive is complete from then on at the latest. */
    void startRecord(long startMillis) throws IOException {
        List<String> names = listNames();
        if (streamTimes(names, START_SUFFIX).noneMatch(millis -> millis <= startMillis)) {
            writeMarker(path, startMillis, START_SUFFIX);
        }
        // Only a clock that was ahead has pruned beyond this backup.
        List<String> futureNames = selectNames(names, PRUNED_SUFFIX, millis -> millis > startMillis);
        if (!futureNames.isEmpty()) {
            writeMarker(path, startMillis, PRUNED_SUFFIX);
            deleteFiles(path, futureNames);
        }
        writeMarker(claimsPath, startMillis, BACKUP_SUFFIX);
        List<String> markers = listNames(claimsPath);
        long latestMillis = streamTimes(markers, BACKUP_SUFFIX).reduce(startMillis, Math::max);
        deleteFiles(claimsPath, selectNames(markers, BACKUP_SUFFIX, millis -> millis < latestMillis));
    }

    /** Reads the erasures that a restore of {@code manifest} needs. Unless {@code allowsGaps}, it throws if some may be missing. */
    ErasureChain readChain(Manifest manifest, boolean allowsGaps) throws IOException {
        Manifest.Origin origin = manifest.origin();
        DataSetClaims claims = readClaims();
        List<String> names = listNames();
        long firstMillis = origin.startedAtMillis() - CLOCK_MARGIN_MILLIS;
        Queue<String> damagedNames = new ConcurrentLinkedQueue<>();
        List<String> recentNames = selectNames(names, FILE_SUFFIX, millis -> millis >= firstMillis);
        ErasureChain recent = new ErasureChain(readFiles(recentNames, damagedNames::add), origin, claims);
        ErasureChain chain = recent;
        if (findDefect(recent, manifest) != null
                || manifest.files().stream()
                        .anyMatch(file -> recent.needsOlderFiles(file.toInterval(), file.erasureSequence()))) {
            // A listing can miss a file that is being written, and release 0.4.0 names files by its own clock.
            List<String> otherNames = new ArrayList<>(selectNames(listNames(), FILE_SUFFIX, _ -> true));
            otherNames.removeAll(Set.copyOf(recentNames));
            List<ErasureFile> files = new ArrayList<>(recent.listFiles());
            files.addAll(readFiles(otherNames, _ -> {}));
            chain = new ErasureChain(files, origin, claims);
        }
        if (!allowsGaps) {
            requireWholeChain(chain, manifest, names, damagedNames.peek());
        }
        return chain;
    }

    /** Reads the intact files that the cluster of {@code origin} has written since its time. */
    ErasureChain readClusterChain(Manifest.Origin origin) throws IOException {
        List<String> names = selectNames(listNames(), FILE_SUFFIX, millis -> millis >= origin.startedAtMillis());
        return new ErasureChain(
                readFiles(names, name -> LOGGER.warn("File {}/{} is damaged, so its erasures are lost", this, name))
                        .stream()
                        .filter(file -> file.clusterId() == origin.clusterId())
                        .toList(),
                origin);
    }

    /** Deletes the files that no backup from {@code oldestStartMillis} on needs, and returns their number. */
    int pruneFiles(long oldestStartMillis) throws IOException {
        List<String> names = listNames();
        List<String> expired =
                new ArrayList<>(selectNames(names, "", millis -> millis < oldestStartMillis - CLOCK_MARGIN_MILLIS));
        expired.removeIf(name -> name.endsWith(START_SUFFIX) || name.endsWith(PRUNED_SUFFIX));
        if (expired.isEmpty()) {
            return 0;
        }
        // A backup that was moved away and returns must not find a marker of its time without the files. Release 0.4.0
        // knows only the start.
        writeMarker(path, oldestStartMillis, PRUNED_SUFFIX);
        List<String> oldStarts = selectNames(names, START_SUFFIX, millis -> millis < oldestStartMillis);
        if (!oldStarts.isEmpty()) {
            writeMarker(path, oldestStartMillis, START_SUFFIX);
        }
        deleteFiles(path, oldStarts);
        deleteFiles(path, selectNames(names, PRUNED_SUFFIX, millis -> millis < oldestStartMillis));
        deleteFiles(path, expired);
        return expired.size();
    }

    @Override
    public String toString() {
        return storage + "/" + path;
    }

    private void requireWholeChain(
            ErasureChain chain, Manifest manifest, List<String> names, @Nullable String damagedName)
            throws IOException {
        Manifest.Origin origin = manifest.origin();
        String remedy = "pass --allow-missing-erasures and repeat the erasures since " + manifest.createdAt();
        if (origin.clusterId() == Manifest.Origin.UNKNOWN_CLUSTER) {
            String otherPath = findOtherDataSet(origin.startedAtMillis());
            if (otherPath != null) {
                throw new IOException(
                        "the backup is from release 0.3.0 or earlier, and does not say whether the erasures in "
                                + storage + "/" + otherPath + " are its cluster's. Restore a later backup, or "
                                + remedy);
            }
        } else if (streamTimes(names, START_SUFFIX).noneMatch(millis -> millis <= origin.startedAtMillis())
                || streamTimes(names, PRUNED_SUFFIX).anyMatch(millis -> millis > origin.startedAtMillis())) {
            throw new IOException(this + " does not reach back to the backup, so erased users could return. If the"
                    + " backup is a copy, copy that directory from its original location too. Otherwise " + remedy);
        }
        Long contestedId = chain.findContestedClusterId();
        if (contestedId != null) {
            throw new IOException("cluster " + Long.toHexString(contestedId) + " was restored from this data"
                    + " set without --new-data-set or --take-over and has erased users, but the cluster before it"
                    + " has run again. If it was a test copy, pass --allow-missing-erasures, which omits its"
                    + " erasures. If it was production, delete its .objection file in " + storage + "/" + claimsPath);
        }
        String defect =
                damagedName == null ? findDefect(chain, manifest) : "file " + this + "/" + damagedName + " is damaged";
        if (defect != null) {
            throw new IOException(defect + ", so erased users could return. Restore a later backup, or " + remedy);
        }
    }

    private static @Nullable String findDefect(ErasureChain chain, Manifest manifest) {
        return manifest.files().stream()
                .map(file -> chain.findDefect(file.toInterval(), file.erasureSequence()))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    /** Returns the path of another data set that has, or has had, erasures since {@code startMillis}. */
    private @Nullable String findOtherDataSet(long startMillis) throws IOException {
        for (String name : listNames(ROOT_NAME)) {
            String otherPath = ROOT_NAME + "/" + name;
            if (DATA_SET_NAME.matcher(name).matches() && !otherPath.equals(path)) {
                List<String> names = listNames(otherPath);
                if (LongStream.concat(streamTimes(names, FILE_SUFFIX), streamTimes(names, PRUNED_SUFFIX))
                        .anyMatch(millis -> millis >= startMillis)) {
                    return otherPath;
                }
            }
        }
        return null;
    }

    /** Returns the intact files in no particular order. Several threads call {@code onDamage} with the names of the others. */
    private List<ErasureFile> readFiles(List<String> names, Consumer<String> onDamage) throws IOException {
        AtomicInteger nextIndex = new AtomicInteger();
        List<CompletableFuture<List<ErasureFile>>> readers = new ArrayList<>();
        while (readers.size() < Math.min(READER_COUNT, names.size())) {
            readers.add(CompletableFuture.supplyAsync(
                    () -> readShare(names, nextIndex, onDamage), Thread::startVirtualThread));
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

    private List<ErasureFile> readShare(List<String> names, AtomicInteger nextIndex, Consumer<String> onDamage) {
        FileCallExecutor calls = createExecutor();
        List<ErasureFile> files = new ArrayList<>();
        try {
            for (int index = nextIndex.getAndIncrement(); index < names.size(); index = nextIndex.getAndIncrement()) {
                String filePath = path + "/" + names.get(index);
                byte[] bytes = calls.executeCall(() -> {
                    try (InputStream input = storage.openFile(filePath)) {
                        return input.readAllBytes();
                    }
                });
                if (ErasureFile.isIntact(bytes)) {
                    files.add(ErasureFile.decode(filePath, bytes));
                } else {
                    onDamage.accept(names.get(index));
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }

    private void writeMarker(String directory, long millis, String suffix) throws IOException {
        createExecutor().executeAction(() -> storage.writeFile(directory + "/" + millis + suffix, new byte[0]));
    }

    private void deleteFiles(String directory, List<String> names) throws IOException {
        FileCallExecutor calls = createExecutor();
        for (String name : names) {
            calls.executeAction(() -> storage.deleteFile(directory + "/" + name));
        }
    }

    private List<String> listNames() throws IOException {
        return listNames(path);
    }

    private List<String> listNames(String directory) throws IOException {
        return toNames(createExecutor().executeCall(() -> storage.listDirectory(directory)));
    }

    private static List<String> toNames(List<Storage.Entry> entries) {
        return entries.stream().map(Storage.Entry::name).toList();
    }

    private static LongStream streamTimes(List<String> names, String suffix) {
        return selectNames(names, suffix, _ -> true).stream()
                .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('-'))));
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
