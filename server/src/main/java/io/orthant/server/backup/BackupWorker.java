package io.orthant.server.backup;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.RangeVersion;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.client.ErrorCode;
import io.orthant.client.OrthantException;
import io.orthant.client.api.IdType;
import io.orthant.client.api.StreamSegment;
import io.orthant.server.backup.BackupMessages.LocateTask;
import io.orthant.server.backup.BackupMessages.RestoreTask;
import io.orthant.server.backup.BackupMessages.State;
import io.orthant.server.backup.BackupMessages.TaskRequest;
import io.orthant.server.backup.BackupMessages.TaskStatus;
import io.orthant.server.backup.BackupMessages.VerifyTask;
import io.orthant.server.backup.BackupMessages.WriteTask;
import io.orthant.server.backup.Manifest.FileEntry;
import io.orthant.server.coordinator.read.QueryCoordinator;
import io.orthant.server.coordinator.write.WriteCoordinator;
import io.orthant.server.coordinator.write.protocol.WriteResult;
import io.orthant.server.ingest.DenseRegions;
import io.orthant.server.placement.cluster.ClusterAdmin;
import io.orthant.server.placement.cluster.ClusterView;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.range.RestoreStep;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.InterruptibleFutures;
import io.orthant.server.runtime.Workers;
import io.orthant.server.storage.Storage;
import io.orthant.server.transport.Transport;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's share of a backup, verification or restore. */
final class BackupWorker {
    private static final Logger LOGGER = LoggerFactory.getLogger(BackupWorker.class);

    /** Its own threads, so that a stalled network file system cannot hold up checkpoints; few, to leave cores to counts. */
    private static final int THREAD_COUNT = 2;

    /** Far above the ranges that one node leads. */
    private static final int MAX_TASK_COUNT = 16_384;

    /** A restore runs at the speed of compaction, which may push back for long. */
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

    private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final Environment environment;
    private final Transport transport;
    private final ClusterView view;
    private final QueryCoordinator queries;
    private final WriteCoordinator writes;
    private final ClusterAdmin admin;
    private final @Nullable Storage storage;
    private final ThreadPoolExecutor threads;

    /** A {@link LocateTask} has a short timeout, so it must not wait behind the files of another command. */
    private final ThreadPoolExecutor lookupThread;

    private final Duration callTimeout;

    /** Replaced at each timeout. The tasks that were queued before it end without waiting for a timeout each. */
    private volatile @Nullable DirectoryTimeoutException lastTimeout;

    /** Owned by the event loop. */
    private final Map<Long, Execution> executions = new HashMap<>();

    /** The erasure files that the tasks of one restore share. They are dropped with the last task. */
    private volatile @Nullable ErasureFiles erasureFiles;

    private record ErasureFiles(long epoch, ErasureChain chain) {}

    private static final class Execution {
        private TaskStatus status;
        private long requestedNanos;
        private volatile boolean isAbandoned;

        /** That of a {@link WriteTask}'s pinned version, without data; set before the task is submitted. */
        private @Nullable ReadView view;

        private final @Nullable DirectoryTimeoutException previousTimeout;

        Execution(long taskId, @Nullable DirectoryTimeoutException previousTimeout) {
            this.previousTimeout = previousTimeout;
            status = new TaskStatus(taskId, State.RUNNING, null, "");
        }

        void checkNotAbandoned() {
            if (isAbandoned) {
                throw new CancellationException("the coordinator no longer asks for this task");
            }
        }
    }

    BackupWorker(
            Environment environment,
            Transport transport,
            ClusterView view,
            QueryCoordinator queries,
            WriteCoordinator writes,
            ClusterAdmin admin,
            @Nullable Storage storage) {
        this(environment, transport, view, queries, writes, admin, storage, FileCallExecutor.DEFAULT_TIMEOUT);
    }

    BackupWorker(
            Environment environment,
            Transport transport,
            ClusterView view,
            QueryCoordinator queries,
            WriteCoordinator writes,
            ClusterAdmin admin,
            @Nullable Storage storage,
            Duration callTimeout) {
        this.callTimeout = callTimeout;
        this.environment = environment;
        this.transport = transport;
        this.view = view;
        this.queries = queries;
        this.writes = writes;
        this.admin = admin;
        this.storage = storage;
        threads = createExecutor("backup-", THREAD_COUNT);
        lookupThread = createExecutor("backup-lookup-", 1);
    }

    /** The event loop has stopped, so every wait of a task must end at an interrupt. */
    void stopThreads() {
        threads.shutdownNow();
        lookupThread.shutdownNow();
        threads.close();
    }

    private static ThreadPoolExecutor createExecutor(String namePrefix, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                10,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().name(namePrefix, 0).daemon().factory());
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }

    void start() {
        transport.register(TaskRequest.class, this::handleRequest);
    }

    private void handleRequest(String nodeId, TaskRequest request) {
        Execution execution = executions.get(request.taskId());
        if (execution == null) {
            if (executions.size()
                            + threads.getQueue().size()
                            + lookupThread.getQueue().size()
                    >= MAX_TASK_COUNT) {
                return;
            }
            execution = startExecution(nodeId, request);
        }
        execution.requestedNanos = environment.loop().getNanoTime();
        transport.send(nodeId, Transport.Lane.INTERACTIVE, execution.status);
    }

    private Execution startExecution(String nodeId, TaskRequest request) {
        Execution execution = new Execution(request.taskId(), lastTimeout);
        executions.put(request.taskId(), execution);
        scheduleExpiry(execution);
        RangeVersion pinned = request.task() instanceof WriteTask write ? queries.takePinnedVersion(write.pin()) : null;
        execution.view = request.task() instanceof WriteTask write ? queries.takePinnedView(write.pin()) : null;
        if (request.task() instanceof LocateTask) {
            lookupThread.execute(() -> reportStatus(nodeId, execution, runTask(request, null, execution)));
        } else if (pinned == null) {
            submitTask(nodeId, request, null, execution);
        } else {
            // Not as bulk work: until the bitsets are released, updates copy them.
            environment.workers().execute(Workers.Priority.WRITE, () -> {
                RangeVersion version = pinned.retainWithoutBitsets();
                pinned.release();
                submitTask(nodeId, request, version, execution);
            });
        }
        return execution;
    }

    /** Takes over {@code version}. */
    private void submitTask(String nodeId, TaskRequest request, @Nullable RangeVersion version, Execution execution) {
        threads.execute(() -> environment
                .workers()
                .getScheduler()
                .createAccount(Workers.Priority.BULK, 0)
                .runInSlices(() -> {
                    TaskStatus status = runTask(request, version, execution);
                    if (version != null) {
                        version.release();
                    }
                    reportStatus(nodeId, execution, status);
                }));
    }

    private void reportStatus(String nodeId, Execution execution, TaskStatus status) {
        environment.loop().execute(() -> {
            execution.status = status;
            transport.send(nodeId, Transport.Lane.INTERACTIVE, status);
        });
    }

    private void scheduleExpiry(Execution execution) {
        environment.loop().schedule(TaskClient.PEER_TIMEOUT_NANOS, () -> {
            if (environment.loop().getNanoTime() - execution.requestedNanos < TaskClient.PEER_TIMEOUT_NANOS) {
                scheduleExpiry(execution);
            } else {
                execution.isAbandoned = true;
                executions.remove(execution.status.taskId());
                if (executions.isEmpty()) {
                    erasureFiles = null;
                }
            }
        });
    }

    private TaskStatus runTask(TaskRequest request, @Nullable RangeVersion version, Execution execution) {
        long taskId = request.taskId();
        try {
            execution.checkNotAbandoned();
            DirectoryTimeoutException timeout = lastTimeout;
            if (timeout != null && !timeout.equals(execution.previousTimeout)) {
                return createTimeoutStatus(request, timeout);
            }
            BackupDirectory directory = new BackupDirectory(storage, request.backupName(), callTimeout);
            FileEntry file = switch (request.task()) {
                case WriteTask task -> writeFile(directory, task.pin().interval(), version, execution);
                case VerifyTask task -> {
                    RangeFile.readFile(directory, task.file(), null, execution::checkNotAbandoned);
                    yield task.file();
                }
                case RestoreTask task -> restoreFile(directory, task, execution);
                case LocateTask task -> {
                    directory.getFileSize(task.file().name());
                    yield task.file();
                }
            };
            return new TaskStatus(taskId, State.DONE, file, "");
        } catch (CancellationException | UnreadableTagException e) {
            return new TaskStatus(taskId, State.INTERRUPTED, null, String.valueOf(e.getMessage()));
        } catch (DirectoryTimeoutException e) {
            // The call of an abandoned task may hang on a mount that has been replaced since.
            if (!execution.isAbandoned) {
                lastTimeout = e;
            }
            return createTimeoutStatus(request, e);
        } catch (NoSuchFileException e) {
            return new TaskStatus(taskId, State.FAILED, null, "file " + e.getFile() + " is missing");
        } catch (IOException e) {
            return new TaskStatus(
                    taskId, State.FAILED, null, e.getClass() == IOException.class ? "" + e.getMessage() : e.toString());
        } catch (RuntimeException e) {
            OrthantException failure = OrthantException.from(e);
            if (failure.getCode() == ErrorCode.INTERNAL) {
                LOGGER.error("Backup task {} failed", request, e);
            }
            return new TaskStatus(
                    taskId,
                    failure.getCode().isRetryable() ? State.INTERRUPTED : State.FAILED,
                    null,
                    failure.getDetail());
        }
    }

    /** Any node can read a file, but a repeated {@link WriteTask} would go to the same leader. */
    private static TaskStatus createTimeoutStatus(TaskRequest request, DirectoryTimeoutException timeout) {
        State state = request.task() instanceof WriteTask ? State.FAILED : State.INTERRUPTED;
        return new TaskStatus(request.taskId(), state, null, String.valueOf(timeout.getMessage()));
    }

    private static FileEntry writeFile(
            BackupDirectory directory, IdInterval interval, @Nullable RangeVersion version, Execution execution)
            throws IOException {
        ReadView view = execution.view;
        if (version == null || view == null || !version.getInterval().contains(interval)) {
            throw new CancellationException("the pinned version of " + interval + " has expired");
        }
        // Random, so that an abandoned attempt that still runs never touches the file of its successor.
        String fileName = "range-" + interval.firstId() + "-"
                + Integer.toHexString(ThreadLocalRandom.current().nextInt()) + ".data";
        return RangeFile.writeFile(
                directory,
                fileName,
                version,
                RangeFile.Header.of(view, interval),
                interval,
                execution::checkNotAbandoned);
    }

    private FileEntry restoreFile(BackupDirectory directory, RestoreTask task, Execution execution) throws IOException {
        FileEntry file = task.file();
        // The coordinator announces string IDs, whose positions are uniform.
        if (view.getIdType() != IdType.STRING) {
            DenseRegions regions = new DenseRegions(true);
            RangeFile.readFile(directory, file, regions::addBatch, execution::checkNotAbandoned);
            regions.announceRegions(admin);
        }
        List<StreamSegment> positions = RangeFile.readPositions(directory, file);
        LaterErasures erasures = task.origin() == null
                ? LaterErasures.NONE
                : new LaterErasures(
                        provideChain(directory, task), file.toInterval(), file.erasureSequence(), positions);
        RangeLoader loader = new RangeLoader(erasures, step -> applyStep(step, task.epoch(), execution));
        RangeFile.Header header = RangeFile.readFile(
                directory,
                file,
                batch -> {
                    // A manifest may have no checksum, and a range must never mix the two types.
                    if (!batch.hasOnlyIds(view.getIdType() == IdType.STRING)) {
                        throw new IOException("the IDs in file " + file.name() + " are not of the manifest's id_type");
                    }
                    loader.loadBatch(batch);
                },
                execution::checkNotAbandoned);
        if (!header.positions().equals(positions)) {
            throw new IOException("file " + file.name() + " is damaged: two reads gave different positions");
        }
        return file.withCounts(loader.finishFile(header, file.toInterval()));
    }

    private synchronized ErasureChain provideChain(BackupDirectory directory, RestoreTask task) throws IOException {
        ErasureFiles cached = erasureFiles;
        if (cached == null || cached.epoch != task.epoch()) {
            Manifest manifest = directory.readManifest();
            ErasureArchive archive = new ErasureArchive(
                    BackupDirectory.requireStorage(storage), manifest.origin().dataSetId());
            cached = new ErasureFiles(task.epoch(), archive.readChain(manifest, true));
            int fileCount = cached.chain.countLaterFiles();
            if (fileCount < Objects.requireNonNullElse(task.erasureFileCount(), 0)) {
                throw new IOException("it sees only " + fileCount + " of the " + task.erasureFileCount()
                        + " erasure files since the backup in " + archive);
            }
            erasureFiles = cached;
        }
        return cached.chain;
    }

    private void applyStep(RestoreStep step, long epoch, Execution execution) throws IOException {
        do {
            execution.checkNotAbandoned();
        } while (!awaitWrite(writes.applyRestoreStep(epoch, step, WRITE_TIMEOUT)));
    }

    /** Returns false if {@code write} was refused for a transient overload and should be repeated. */
    static boolean awaitWrite(CompletableFuture<?> write) throws IOException {
        try {
            InterruptibleFutures.awaitResult(write);
            return true;
        } catch (CompletionException e) {
            OrthantException failure = OrthantException.from(e);
            if (failure.getDetail().startsWith(WriteResult.LOW_DISK_CLAUSE)) {
                throw new IOException(WriteResult.LOW_DISK_CLAUSE, failure);
            }
            if (failure.getCode() == ErrorCode.OVERLOADED) {
                LockSupport.parkNanos(POLL_PERIOD_NANOS);
                return false;
            }
            throw failure;
        }
    }
}
