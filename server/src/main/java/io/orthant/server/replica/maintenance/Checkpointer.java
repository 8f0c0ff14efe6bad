package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.names.TagDictionary;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.group.ReplicaRegistry;
import io.orthant.server.replica.limits.MemoryBudget;
import io.orthant.server.replica.range.ImageMetadata;
import io.orthant.server.replica.range.ProducerTable;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.range.ReadView;
import io.orthant.server.replica.store.CompactionPolicy.Urgency;
import io.orthant.server.replica.store.ReplicaPersistence;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Decides which replicas write their state to files, which releases their heap and their part of the shared log. */
public final class Checkpointer {

    /** Optional compactions take at most a fifth of one core, and of the disk's bandwidth. */
    private static final int COMPACTION_PAUSE_FACTOR = 4;
    /** A full or failing disk is retried this often. */
    private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Replayed entries are saved this long after a start at the latest, also if the range's clock stands still. */
    private static final long START_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** By the range's clock. It limits the checkpoints of a range that deletes a tag record with every operation. */
    private static final long MIN_IMAGE_AGE_MILLIS = TimeUnit.MINUTES.toMillis(2);

    private final long creationNanos;
    private final ReplicaRegistry host;
    private final Environment environment;
    private final MemoryBudget memory;
    private final LogHolds logHolds;
    private final LeaderlessRecordExpiry recordExpiry;
    private final int maxRunningCount;
    private final Set<Replica> running = new HashSet<>();

    /** Those of {@link #running} that write a base file. Ranges with equal write rates all need one at the same time. */
    private final Set<Replica> rewriting = new HashSet<>();

    private final Set<Replica> requested = new LinkedHashSet<>();
    private boolean isCompacting;
    private boolean isMaintainingNames;
    private long nextCompactionNanos;
    private long nextAttemptNanos;
    private long compactedRangeId;

    public Checkpointer(ReplicaRegistry host, Environment environment, MemoryBudget memory) {
        this.host = host;
        this.environment = environment;
        this.memory = memory;
        logHolds = new LogHolds(host, environment, memory);
        // At least two, so that a long compaction does not hold up the checkpoints that release memory.
        maxRunningCount = Math.clamp(environment.workers().getParallelism() / 2, 2, 4);
        creationNanos = environment.loop().getNanoTime();
        recordExpiry = new LeaderlessRecordExpiry(creationNanos, this::requestCheckpoint);
        nextCompactionNanos = creationNanos;
        nextAttemptNanos = nextCompactionNanos;
    }

    public LogHolds getLogHolds() {
        return logHolds;
    }

    /** Asks for an image of the replica's current state: a right half's first, or one to send as a snapshot. */
    public void requestCheckpoint(Replica replica) {
        if (!running.contains(replica) && requested.add(replica)) {
            environment.loop().execute(this::startCheckpoints);
        }
    }

    public void startCheckpoints() {
        trimLogs();
        memory.getTagBudget().updateUsage();
        maintainTagNames();
        recordExpiry.checkIfDue(host.getReplicas(), environment.loop().getNanoTime());
        long excessBytes = memory.getUsedBytes() - memory.getCheckpointThreshold();
        for (Replica replica : running) {
            excessBytes -= replica.getDirtyBytes();
        }
        if (environment.loop().getNanoTime() - nextAttemptNanos < 0) {
            return;
        }
        requested.removeIf(Replica::isClosed);
        for (Replica replica : List.copyOf(requested)) {
            // Writes to a right half wait for its first image.
            if (isEligible(replica)
                    && (hasFreeSlot() || !replica.getPersistence().isDurable())) {
                startCheckpoint(replica, false);
            }
        }
        // On a node that lags, the excess never ends, and the log would grow until the disk is full.
        for (Replica replica : host.getReplicas()) {
            if (hasFreeSlot()
                    && host.getStore().isOverdue(replica.getPersistence().getImageFileNumber())
                    && isEligible(replica)
                    && hasUnsavedEntries(replica)) {
                startCheckpoint(replica, false);
            }
        }
        while (excessBytes > 0 && hasFreeSlot()) {
            Replica largest = host.getReplicas().stream()
                    .filter(replica -> isEligible(replica) && hasUnsavedEntries(replica))
                    .max(Comparator.comparingLong(Replica::getDirtyBytes))
                    .orElse(null);
            if (largest == null) {
                break;
            }
            excessBytes -= largest.getDirtyBytes();
            startCheckpoint(largest, false);
        }
        releaseOldLogFile();
        startCompaction();
    }

    private void maintainTagNames() {
        TagDictionary dictionary = environment.nativeHeap().getTagDictionary();
        if (!isMaintainingNames && dictionary.needsMaintenance()) {
            isMaintainingNames = true;
            // It takes locks that updates and counts wait for, so it must not yield to them.
            environment.workers().execute(Priority.WRITE, () -> {
                dictionary.maintainNames();
                environment.loop().execute(() -> isMaintainingNames = false);
            });
        }
    }

    private void trimLogs() {
        logHolds.updateHolds(environment.loop().getNanoTime());
        long dirtyBytes = 0;
        long retainedBytes = 0;
        long stalledBytes = 0;
        long imageBytes = 0;
        LongSummaryStatistics definitionBytes = new LongSummaryStatistics();
        definitionBytes.accept(0);
        long streamBytes = 0;
        List<ProducerTable> producerTables = new ArrayList<>();
        for (Replica replica : host.getReplicas()) {
            RaftNode raft = replica.getRaft();
            logHolds.trimLog(replica, Math.min(replica.getPersistence().getImageIndex(), raft.getRetainIndex()));
            dirtyBytes += replica.getDirtyBytes();
            stalledBytes += replica.getStalledBytes();
            retainedBytes += getRetainedBytes(replica);
            producerTables.add(replica.getApplier().getProducers());
            streamBytes += replica.getApplier().getView().streams().getByteCount();
            RangeImage image = replica.getPersistence().getImage();
            if (image != null) {
                imageBytes += image.estimateEncodedBytes();
                definitionBytes.accept(image.getDefinitions().estimateEncodedBytes());
            }
        }
        memory.setUsedBytes(dirtyBytes);
        memory.setStalledBytes(stalledBytes);
        memory.getProducerBudget().updateUsage(environment, producerTables, streamBytes);
        long copyBytes = definitionBytes.getSum() - definitionBytes.getMax();
        host.getStore().setImageBytes(imageBytes - copyBytes, copyBytes);
        memory.getDiskSpace().setImageBytes(imageBytes - copyBytes);
        while (retainedBytes > memory.getRetainedMemory().getLimitBytes()) {
            Replica largest = Collections.max(host.getReplicas(), Comparator.comparingLong(this::getRetainedBytes));
            retainedBytes -= getRetainedBytes(largest);
            logHolds.trimLog(largest, largest.getPersistence().getImageIndex());
        }
        memory.getRetainedMemory().setUsedBytes(retainedBytes);
        memory.getSpillMemory().setUsedBytes(logHolds.getUnwrittenBytes());
    }

    private long getRetainedBytes(Replica replica) {
        return replica.getRaft()
                .getLog()
                .getBytesBetween(0, replica.getPersistence().getImageIndex());
    }

    /** One checkpoint at a time spreads the cost of a log rotation. */
    private void releaseOldLogFile() {
        for (Replica replica : host.getReplicas()) {
            ReplicaPersistence persistence = replica.getPersistence();
            RangeImage image = persistence.getImage();
            if (image == null
                    || !(host.getStore().isPinningLog(persistence.getImageFileNumber())
                            || needsErasingCheckpoint(replica, image))) {
                continue;
            }
            if (!hasUnsavedEntries(replica)) {
                persistence.writeImage(image, persistence.getFiles());
            } else if (isEligible(replica) && running.size() < maxRunningCount - (isCompacting ? 0 : 1)) {
                startCheckpoint(replica, false);
            }
        }
    }

    /**
     * Each start copies the image and the later entries to a new log file. So the age of that file cannot bound the age of deleted
     * IDs in replayed entries, or of dropped names in the image.
     */
    private boolean needsErasingCheckpoint(Replica replica, RangeImage image) {
        if (!hasUnsavedEntries(replica)) {
            return false;
        }
        ReadView view = replica.getApplier().getView();
        boolean isImageOld = view.clockMillis() - image.clockMillis() >= MIN_IMAGE_AGE_MILLIS;
        if (replica.getPersistence().getCompactionPolicy().hasReplayedEntriesAfter(image.index())) {
            return isImageOld || environment.loop().getNanoTime() - creationNanos >= START_DELAY_NANOS;
        }
        return isImageOld
                && view.tagVersions().forgottenId()
                        > ImageMetadata.copyOf(image.metadata())
                                .getTags()
                                .versions()
                                .forgottenId();
    }

    /** Round robin by range ID, so that a hot range cannot keep deleted users in another range's files. */
    private void startCompaction() {
        boolean isPausing = environment.loop().getNanoTime() - nextCompactionNanos < 0;
        long nowMillis = environment.loop().getWallClockMillis();
        List<Replica> dueReplicas = new ArrayList<>();
        for (Replica replica : host.getReplicas()) {
            RangeStore store = replica.getApplier().findIdleStore();
            Urgency urgency = store == null
                    ? Urgency.NONE
                    : replica.getPersistence()
                            .getCompactionPolicy()
                            .updateUrgency(
                                    store,
                                    replica.getAppliedIndex(),
                                    nowMillis,
                                    memory.getDiskSpace().isLow());
            if (urgency == Urgency.OVERDUE || (urgency == Urgency.DUE && !isPausing)) {
                dueReplicas.add(replica);
            }
        }
        if (isCompacting || !hasFreeSlot()) {
            return;
        }
        dueReplicas.stream()
                .filter(replica ->
                        isEligible(replica) && replica.getPersistence().isDurable())
                .min(Comparator.comparing(replica -> replica.getRangeId() <= compactedRangeId))
                .ifPresent(replica -> {
                    compactedRangeId = replica.getRangeId();
                    startCheckpoint(replica, true);
                });
    }

    private boolean hasFreeSlot() {
        return running.size() < maxRunningCount;
    }

    private boolean isEligible(Replica replica) {
        return !running.contains(replica) && !replica.getPersistence().hasVolatileRightHalf();
    }

    private static boolean hasUnsavedEntries(Replica replica) {
        return replica.getAppliedIndex() > replica.getPersistence().getImageIndex();
    }

    private void startCheckpoint(Replica replica, boolean isCompaction) {
        running.add(replica);
        isCompacting |= isCompaction;
        replica.getApplier().runExclusively(state -> {
            // The worker that had the state may have applied a split, or met damage.
            if (replica.isClosed() || replica.getPersistence().hasVolatileRightHalf()) {
                running.remove(replica);
                isCompacting &= !isCompaction;
            } else {
                requested.remove(replica);
                long startNanos = environment.loop().getNanoTime();
                CheckpointJob job = new CheckpointJob(
                        environment,
                        host.getStore().getSegmentFiles(),
                        replica,
                        state,
                        isCompaction,
                        rewriting.size() >= maxRunningCount - 1,
                        memory.getDiskSpace(),
                        result -> finishCheckpoint(replica, result, isCompaction, startNanos));
                if (job.writesBaseFile()) {
                    rewriting.add(replica);
                }
                job.start();
            }
        });
    }

    private void finishCheckpoint(Replica replica, CheckpointJob.Result result, boolean isCompaction, long startNanos) {
        long nowNanos = environment.loop().getNanoTime();
        if (result == CheckpointJob.Result.SAVED) {
            host.announceImage(replica);
        } else if (replica.getPersistence().getImage() == null) {
            requested.add(replica);
        }
        if (result == CheckpointJob.Result.FAILED) {
            nextAttemptNanos = nowNanos + RETRY_NANOS;
        }
        running.remove(replica);
        rewriting.remove(replica);
        if (isCompaction) {
            isCompacting = false;
            nextCompactionNanos = nowNanos + COMPACTION_PAUSE_FACTOR * (nowNanos - startNanos);
        }
        environment.loop().execute(this::startCheckpoints);
    }
}
