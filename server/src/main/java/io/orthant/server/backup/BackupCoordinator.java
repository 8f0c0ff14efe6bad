package io.orthant.server.backup;

import io.micrometer.core.instrument.Counter;
import io.orthant.bitmap.IdInterval;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.TagCount;
import io.orthant.client.api.TagsResponse;
import io.orthant.server.backup.BackupMessages.LocateTask;
import io.orthant.server.backup.BackupMessages.RestoreTask;
import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.Task;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.backup.BackupMessages.VerifyTask;
import io.orthant.server.backup.BackupMessages.WriteTask;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.coordinator.definitions.DefinitionCoordinator;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.read.context.ReadOptions;
import io.orthant.server.coordinator.read.context.ReadVersion;
import io.orthant.server.coordinator.read.export.PinnedRange;
import io.orthant.server.coordinator.retention.RetentionRules;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.placement.cluster.CommandOptions;
import io.orthant.server.placement.cluster.NodeInfo;
import io.orthant.server.replica.erasures.ErasureLog;
import io.orthant.server.replica.range.LocalReplicas;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.security.GroupNamespaces;
import io.orthant.server.storage.Storage;
import io.orthant.server.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, verifies and restores backups. These methods block until they are done, and throw {@link OrthantException}. Any
 * thread but the event loop may call them.
 */
public final class BackupCoordinator {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupCoordinator.class);

    /** Enough for several node failures during one operation. */
    private static final int MAX_ROUND_COUNT = 5;

    /** For each read and restore step; long enough to outlast an election on a loaded cluster. */
    private static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

    private static final int TAG_PAGE_SIZE = 4096;

    /** Up to this many users fit the rows of one range, even if each takes four. */
    private static final long MAX_RANGE_USER_COUNT = 500_000_000;

    /** For string IDs, which compress to about half. The files of earlier releases are larger than their data. */
    private static final int STORED_BYTES_PER_FILE_BYTE = 2;

    /** Placement cuts so little data into too few ranges to load its files in parallel (journal/backup-size.md). */
    private static final int MAX_SEPARATED_FILE_COUNT = 8;

    private static final long MIN_SEPARATED_USER_COUNT = 100_000;

    /** @param interval what remains to be done if the task is interrupted */
    private record Assignment(String nodeId, IdInterval interval, Task task) {}

    private final Environment environment;
    private final ClusterView view;
    private final ClusterAdmin admin;
    private final QueryCoordinator queries;
    private final WriteCoordinator writes;
    private final @Nullable Storage storage;
    private final TaskClient tasks;
    private final BackupWorker worker;
    private final RestoreProtocol restores;
    private final SettingsBackup settings;
    private final ErasureShipper shipper;
    private final BackupScheduler scheduler;
    private final DataSetKey dataSetKey;
    private final ClaimProtocol claims;
    private final LostErasures lostErasures;
    private final RuleRestore ruleRestore;
    private final Counter failureCounter;

    /** @param storage the only location that is accessed; null disables backups */
    public BackupCoordinator(
            Environment environment,
            Transport transport,
            ClusterView view,
            ClusterAdmin admin,
            QueryCoordinator queries,
            WriteCoordinator writes,
            DefinitionCoordinator definitions,
            LocalReplicas replicas,
            @Nullable Storage storage) {
        this.environment = environment;
        this.view = view;
        this.admin = admin;
        this.queries = queries;
        this.writes = writes;
        this.storage = storage;
        tasks = new TaskClient(environment, transport);
        worker = new BackupWorker(environment, transport, view, queries, writes, admin, storage);
        restores = new RestoreProtocol(environment, queries, writes, STEP_TIMEOUT);
        settings = new SettingsBackup(definitions, new RetentionRules(view, admin), writes, STEP_TIMEOUT);
        shipper = new ErasureShipper(
                environment, replicas, view, storage == null ? null : new ErasureWriter(storage)::writeFile);
        scheduler = new BackupScheduler(environment, replicas, view, storage, this::createBackup, this::verifyBackup);
        dataSetKey = new DataSetKey(view, admin);
        claims = new ClaimProtocol(environment.loop(), replicas, view, dataSetKey, storage);
        lostErasures = new LostErasures(environment, replicas, view, storage);
        ruleRestore = new RuleRestore(environment.loop(), replicas, view, admin, storage, STEP_TIMEOUT);
        failureCounter = Counter.builder("orthant.backup.failures")
                .description("Backups that this node has begun and not completed")
                .register(environment.metrics());
    }

    /** The first backup names the data set after its cluster. */
    static long chooseDataSetId(long storedId, ClusterView view) {
        return storedId == ErasureLog.NO_DATA_SET ? view.getClusterId() : storedId;
    }

    /** Registers the message handlers and timers. Only the event loop may call it. */
    public void start() {
        tasks.start();
        worker.start();
        shipper.start();
        scheduler.start();
        claims.start();
        ruleRestore.start();
        lostErasures.start();
    }

    /** See {@link ErasureShipper#flushErasures}. Only the event loop may call it. */
    public CompletableFuture<?> flushErasures() {
        return shipper.flushErasures();
    }

    /** Interrupts this node's tasks, and returns once none reads a replica. The event loop must have stopped. */
    public void stopThreads() {
        worker.stopThreads();
    }

    /** Writes one version of each range that includes every write acknowledged before this call. */
    public BackupSummary createBackup(String name) {
        BackupDirectory directory = new BackupDirectory(storage, name);
        return translateFailures(name, ErrorCode.INTERNAL, () -> {
            Instant startTime = Instant.ofEpochMilli(environment.loop().getWallClockMillis());
            directory.createDirectory();
            try {
                Manifest.Origin origin = startErasureRecord(startTime.toEpochMilli());
                AtomicReference<@Nullable ReadVersion> version = new AtomicReference<>();
                List<FileEntry> files = runRounds(name, new HashSet<>(), interval -> assignWrites(interval, version));
                Manifest manifest = new Manifest(
                        Manifest.FORMAT_VERSION,
                        UUID.randomUUID().toString(),
                        startTime.truncatedTo(ChronoUnit.SECONDS).toString(),
                        origin,
                        view.getIdType(),
                        files,
                        settings.readCatalog(),
                        settings.readRules(),
                        // Reading the rules has brought the metadata up to date.
                        GroupNamespaces.readFrom(view.getMetadata()));
                manifest.checkTiling();
                for (FileEntry file : files) {
                    // Also proves that each node wrote to the directory that this node sees.
                    if (directory.getFileSize(file.name()) != file.byteCount()) {
                        throw new IOException("file " + file.name() + " does not have " + file.byteCount() + " bytes");
                    }
                }
                checkDirectoryIsShared(name, files.getFirst());
                if (!openArchive(origin.dataSetId()).exists()) {
                    recordBackup(origin);
                }
                directory.writeManifest(manifest);
                scheduler.recordSuccess(origin.startedAtMillis());
                return manifest.createSummary(name);
            } catch (IOException | RuntimeException e) {
                failureCounter.increment();
                deleteFailedBackup(name, directory);
                throw e;
            }
        });
    }

    /** Lists the backups of all clusters that use the location. */
    public BackupList listBackups() {
        try {
            BackupInventory inventory = BackupInventory.readInventory(BackupDirectory.requireStorage(storage));
            // The token is not needed, but its issue brings the metadata up to date. The list must not need the
            // controller.
            var _ = admin.issueFencingToken(SettingsBackup.CONTROLLER_TIMEOUT)
                    .exceptionally(_ -> 0L)
                    .join();
            return inventory.createList(BackupSchedule.findSchedule(view));
        } catch (IOException e) {
            throw new OrthantException(
                    e instanceof DirectoryTimeoutException ? ErrorCode.TIMEOUT : ErrorCode.INTERNAL,
                    "cannot list the backups: " + e.getMessage(),
                    e);
        }
    }

    /** Returns the token of {@link #setSchedule}. It does not block. */
    public CompletableFuture<Long> issueScheduleToken(Duration timeout) {
        return admin.issueFencingToken(timeout);
    }

    /** Sets the cluster's schedule, or deletes it if {@code request} is null. It does not block. */
    public CompletableFuture<Void> setSchedule(BackupSchedule.@Nullable Request request, CommandOptions options) {
        if (request == null) {
            return admin.updateMetadata(BackupSchedule.METADATA_KEY, () -> null, options);
        }
        var _ = BackupDirectory.requireStorage(storage);
        return admin.updateMetadata(
                BackupSchedule.METADATA_KEY,
                () -> request.createSchedule(
                                BackupSchedule.findSchedule(view),
                                environment.loop().getWallClockMillis())
                        .toText(),
                options);
    }

    /** Checks what a restore checks: the manifest, the erasures since, and the checksum and content of every file. */
    public BackupSummary verifyBackup(String name) {
        BackupDirectory directory = new BackupDirectory(storage, name);
        return translateFailures(name, ErrorCode.INVALID_REQUEST, () -> {
            Manifest manifest = directory.readManifest();
            long lastMillis = verifyErasures(manifest, false).findLastMillis();
            return verifyFiles(name, manifest, new HashSet<>()).withErasuresUntil(lastMillis);
        });
    }

    /**
     * Verifies a backup, loads it into this cluster, which must be empty, without the users erased since, and compares the cluster's counts with the
     * manifest. It supersedes a restore that is running or was interrupted.
     */
    public BackupSummary restoreBackup(String name, RestoreOptions restoreOptions, CommandOptions options) {
        BackupDirectory directory = new BackupDirectory(storage, name);
        return translateFailures(name, ErrorCode.INVALID_REQUEST, () -> {
            Manifest manifest = directory.readManifest();
            if (manifest.idType() != view.getIdType()) {
                throw new IOException("it holds " + manifest.idType().getWireName() + " IDs, and this cluster has "
                        + view.getIdType().getWireName() + " IDs; restore it into a cluster founded with --id-type "
                        + manifest.idType().getWireName());
            }
            finishInterruptedRules();
            StoredBackup backup = new StoredBackup(name, manifest, restoreOptions);
            restores.restoreBackup(backup, options).join();
            ruleRestore.setRules(manifest.retentionRules());
            // A request that has only finished a committed restore has loaded nothing.
            ContentCounts counts = backup.loadedCounts;
            BackupSummary summary =
                    counts == null ? manifest.createSummary(name) : manifest.createSummary(name, counts);
            Long lastMillis = backup.lastErasureMillis;
            return lastMillis == null ? summary : summary.withErasuresUntil(lastMillis);
        });
    }

    /** See {@link RestoreProtocol#abandonRestore}. It needs no backup directory, and does not block. */
    public CompletableFuture<AbandonResult> abandonRestore(CommandOptions options) {
        return restores.abandonRestore(options)
                .thenApplyAsync(
                        result -> {
                            finishInterruptedRules();
                            return result;
                        },
                        Thread::startVirtualThread);
    }

    private void finishInterruptedRules() {
        ruleRestore.finishInterruptedRules(
                () -> queries.readRestoreFences(STEP_TIMEOUT.toMillis()).join());
    }

    /** See {@link RestoreProtocol#issueFencingToken}. It does not block. */
    public CompletableFuture<Long> issueFencingToken() {
        return restores.issueFencingToken();
    }

    /** Makes every range record its erasures from before its version is pinned. */
    private Manifest.Origin startErasureRecord(long startMillis) throws IOException {
        long storedId = DataSetKey.resolveDataSetId(
                view,
                writes.changeErasures(ErasureLog.Step.READ_DATA_SET, 0, STEP_TIMEOUT)
                        .join());
        Manifest.Origin origin = new Manifest.Origin(chooseDataSetId(storedId, view), view.getClusterId(), startMillis);
        // An empty mount point must not receive erasures, so a new location gets them only once the other nodes see it.
        if (storedId == ErasureLog.NO_DATA_SET || openArchive(storedId).exists()) {
            recordBackup(origin);
        }
        writes.changeErasures(ErasureLog.Step.SET_DATA_SET, origin.dataSetId(), STEP_TIMEOUT)
                .join();
        return origin;
    }

    private void recordBackup(Manifest.Origin origin) throws IOException {
        openArchive(origin.dataSetId()).startRecord(origin.startedAtMillis());
        var _ = claims.updateClaims(origin.dataSetId());
        dataSetKey.storeDataSetId(origin.dataSetId());
    }

    /** The first call sets {@code version}. A range that is pinned again after a failure must still have those tags. */
    private List<Assignment> assignWrites(IdInterval interval, AtomicReference<@Nullable ReadVersion> version) {
        List<PinnedRange> pins = queries.pinRanges(getReadOptions(interval).withVersion(version.get()))
                .join();
        version.compareAndSet(null, pins.getFirst().version());
        return pins.stream()
                .map(pin -> new Assignment(pin.nodeId(), pin.interval(), new WriteTask(pin)))
                .toList();
    }

    /** One node may have written every file, onto its own disk. A node that does not answer is skipped, unless none does. */
    private void checkDirectoryIsShared(String name, FileEntry file) throws IOException {
        Map<String, CompletableFuture<TaskStatus>> resultsByNodeId = new LinkedHashMap<>();
        for (NodeInfo node : view.getNodes()) {
            if (node.state().isRunning() && !node.nodeId().equals(environment.nodeId())) {
                resultsByNodeId.put(
                        node.nodeId(),
                        tasks.runTask(node.nodeId(), name, new LocateTask(file))
                                .completeOnTimeout(
                                        new TaskStatus(0, State.INTERRUPTED, null, "its file system is stalled"),
                                        TaskClient.PEER_TIMEOUT_NANOS,
                                        TimeUnit.NANOSECONDS));
            }
        }
        boolean isConfirmed = resultsByNodeId.isEmpty();
        for (Map.Entry<String, CompletableFuture<TaskStatus>> result : resultsByNodeId.entrySet()) {
            TaskStatus status = result.getValue().join();
            if (status.state() == State.FAILED) {
                throw new IOException("node " + result.getKey() + ": " + status.error());
            }
            isConfirmed |= status.state() == State.DONE;
        }
        if (!isConfirmed) {
            throw new OrthantException(
                    ErrorCode.TIMEOUT,
                    "backup " + name + ": no other node has confirmed that it sees the files; repeat the backup");
        }
    }

    /** The positions of string IDs are uniform, so the manifest is enough to cut their ranges. For integers the workers do that. */
    private void prepareRanges(String name, Manifest manifest) {
        long byteCount = manifest.createSummary(name).byteCount();
        boolean hasStrings = manifest.idType() == IdType.STRING;
        if (hasStrings) {
            admin.prepareImport(IdInterval.ALL, STORED_BYTES_PER_FILE_BYTE * byteCount, 0)
                    .join();
        }
        boolean needsMoreRanges = hasStrings && manifest.files().size() <= MAX_SEPARATED_FILE_COUNT;
        splitForUsers(manifest, needsMoreRanges ? MIN_SEPARATED_USER_COUNT : MAX_RANGE_USER_COUNT);
    }

    /** A range at its limit of rows refuses the remaining files until it splits, which it does not do with manual placement. */
    private void splitForUsers(Manifest manifest, long maxUserCount) {
        for (long splitId : manifest.listSplitIds(maxUserCount)) {
            try {
                admin.split(splitId, STEP_TIMEOUT).join();
            } catch (CompletionException e) {
                LOGGER.warn(
                        "The restore could not split at ID {}: {}. With --manual-placement it may wait for that split",
                        splitId,
                        OrthantException.from(e).getDetail());
                return;
            }
        }
    }

    private ErasureChain verifyErasures(Manifest manifest, boolean allowsGaps) throws IOException {
        return openArchive(manifest.origin().dataSetId()).readChain(manifest, allowsGaps);
    }

    private ErasureArchive openArchive(long dataSetId) {
        return new ErasureArchive(BackupDirectory.requireStorage(storage), dataSetId);
    }

    private BackupSummary verifyFiles(String name, Manifest manifest, Set<String> failedNodeIds) throws IOException {
        processFiles(name, manifest, failedNodeIds, VerifyTask::new);
        return manifest.createSummary(name);
    }

    /** Spreads one task per file over the running nodes, avoiding those whose tasks were interrupted. */
    private List<FileEntry> processFiles(
            String name, Manifest manifest, Set<String> failedNodeIds, Function<FileEntry, Task> createTask)
            throws IOException {
        AtomicInteger nextNodeIndex = new AtomicInteger();
        return runRounds(name, failedNodeIds, interval -> {
            List<String> nodeIds = view.getNodes().stream()
                    .filter(node -> node.state().isRunning() && !failedNodeIds.contains(node.nodeId()))
                    .map(NodeInfo::nodeId)
                    .toList();
            List<Assignment> assignments = new ArrayList<>();
            for (FileEntry file : manifest.files()) {
                if (interval.contains(file.fromId())) {
                    String nodeId = nodeIds.isEmpty()
                            ? environment.nodeId()
                            : nodeIds.get(nextNodeIndex.getAndIncrement() % nodeIds.size());
                    assignments.add(new Assignment(nodeId, file.toInterval(), createTask.apply(file)));
                }
            }
            return assignments;
        });
    }

    /** Runs tasks until their files cover the ID space; each round assigns what the previous one left undone. */
    private List<FileEntry> runRounds(
            String name, Set<String> failedNodeIds, Function<IdInterval, List<Assignment>> assignTasks)
            throws IOException {
        List<FileEntry> files = new ArrayList<>();
        List<IdInterval> remaining = List.of(IdInterval.ALL);
        for (int round = 1; !remaining.isEmpty(); round++) {
            Map<Assignment, CompletableFuture<TaskStatus>> results = new LinkedHashMap<>();
            try {
                for (IdInterval interval : remaining) {
                    for (Assignment assignment : assignTasks.apply(interval)) {
                        results.put(assignment, tasks.runTask(assignment.nodeId(), name, assignment.task()));
                    }
                }
                remaining = new ArrayList<>();
                for (Map.Entry<Assignment, CompletableFuture<TaskStatus>> result : results.entrySet()) {
                    Assignment assignment = result.getKey();
                    TaskStatus status = result.getValue().join();
                    String error = "node " + assignment.nodeId() + ": " + status.error();
                    if (status.state() == State.DONE) {
                        files.add(Objects.requireNonNull(status.file()));
                    } else if (status.state() == State.FAILED) {
                        throw new IOException(error);
                    } else if (round == MAX_ROUND_COUNT) {
                        throw new OrthantException(
                                ErrorCode.TIMEOUT,
                                "backup " + name + ": " + round + " attempts on IDs " + assignment.interval()
                                        + " were interrupted, the last on " + error);
                    } else {
                        failedNodeIds.add(assignment.nodeId());
                        remaining.add(assignment.interval());
                    }
                }
            } finally {
                results.values().forEach(result -> result.cancel(false));
            }
        }
        files.sort(Comparator.comparingLong(FileEntry::fromId));
        return files;
    }

    private ContentCounts countContent() {
        ReadOptions options = new ReadOptions(IdInterval.ALL, true, STEP_TIMEOUT.toMillis(), true);
        ContentCounts counts =
                new ContentCounts(queries.count("ALL", options).join().count(), 0, 0);
        String fromTag = null;
        do {
            TagsResponse page =
                    queries.listTags("", fromTag, TAG_PAGE_SIZE, options).join();
            for (TagCount tag : page.tags()) {
                counts = counts.addCounts(ContentCounts.ofTag(tag.tag(), tag.count()));
            }
            fromTag = page.nextTag();
        } while (fromTag != null);
        return counts;
    }

    private static ReadOptions getReadOptions(IdInterval interval) {
        return new ReadOptions(interval, true, (int) STEP_TIMEOUT.toMillis());
    }

    private static void deleteFailedBackup(String name, BackupDirectory directory) {
        try {
            directory.deleteDirectory();
        } catch (IOException e) {
            LOGGER.warn("Could not delete the incomplete backup {}", name, e);
        }
    }

    private final class StoredBackup implements RestoreProtocol.Source {
        private final String name;
        private final Manifest manifest;
        private final RestoreOptions options;
        private volatile @Nullable ContentCounts loadedCounts;
        private volatile int erasureFileCount;
        private volatile @Nullable Long lastErasureMillis;

        /** Shared by verification and loading, so that a hung mount costs a restore only one timeout. */
        private final Set<String> failedNodeIds = new HashSet<>();

        StoredBackup(String name, Manifest manifest, RestoreOptions options) {
            this.options = options;
            this.name = name;
            this.manifest = manifest;
        }

        @Override
        public long getBackupHash() {
            return Manifest.hashBackupId(manifest.backupId());
        }

        @Override
        public CompletableFuture<?> verifyBackup() {
            return runOnOwnThread(() -> {
                if (!options.skipsErasures()) {
                    ErasureChain chain = verifyErasures(manifest, options.allowsMissingErasures());
                    erasureFileCount = chain.countLaterFiles();
                    lastErasureMillis = chain.findLastMillis();
                }
                if (!options.startsNewDataSet() && !options.takesOver()) {
                    claims.claimDataSet(manifest.origin().dataSetId());
                }
                return verifyFiles(name, manifest, failedNodeIds);
            });
        }

        @Override
        public CompletableFuture<?> loadBackup(long epoch) {
            return runOnOwnThread(() -> {
                prepareRanges(name, manifest);
                Manifest.Origin origin = options.skipsErasures() ? null : manifest.origin();
                ContentCounts loaded = Manifest.sumCounts(processFiles(
                        name, manifest, failedNodeIds, file -> new RestoreTask(file, epoch, origin, erasureFileCount)));
                long dataSetId = options.startsNewDataSet()
                        ? ErasureLog.NO_DATA_SET
                        : manifest.origin().dataSetId();
                writes.applyRestoreStep(
                                epoch, new RestoreStep.LoadErasures(IdInterval.ALL, List.of(), dataSetId), STEP_TIMEOUT)
                        .join();
                if (manifest.catalog() != null) {
                    settings.loadCatalog(manifest.catalog(), epoch);
                }
                ContentCounts restored = countContent();
                if (!restored.equals(loaded)) {
                    throw new OrthantException(
                            ErrorCode.CONFLICT,
                            "after the restore the cluster holds " + restored + ", but backup " + name + " holds "
                                    + loaded + "; repeat the restore or abandon it");
                }
                new NamespaceRestore(view, admin, STEP_TIMEOUT).restoreNamespaces(manifest.groupNamespaces());
                dataSetKey.replaceDataSetId(dataSetId, STEP_TIMEOUT);
                ruleRestore.announceRules(manifest.retentionRules(), name, epoch);
                // Last, so that a restore that fails supersedes no cluster.
                if (options.takesOver()) {
                    claims.takeOverDataSet(dataSetId);
                }
                loadedCounts = loaded;
                return manifest.createSummary(name);
            });
        }

        private CompletableFuture<BackupSummary> runOnOwnThread(BackupOperation operation) {
            return CompletableFuture.supplyAsync(
                    () -> translateFailures(name, ErrorCode.INVALID_REQUEST, operation), Thread::startVirtualThread);
        }
    }

    private interface BackupOperation {
        BackupSummary executeOperation() throws IOException;
    }

    /** @param fileErrorCode the code for a file that cannot be written, or is missing or damaged */
    private BackupSummary translateFailures(String name, ErrorCode fileErrorCode, BackupOperation operation) {
        try {
            return operation.executeOperation();
        } catch (CompletionException e) {
            throw OrthantException.from(e);
        } catch (DirectoryTimeoutException e) {
            throw new OrthantException(
                    ErrorCode.TIMEOUT, "backup " + name + ": node " + environment.nodeId() + ": " + e.getMessage(), e);
        } catch (IOException e) {
            throw new OrthantException(
                    fileErrorCode,
                    "backup " + name + ": " + (e.getClass() == IOException.class ? e.getMessage() : e.toString()),
                    e);
        }
    }
}
