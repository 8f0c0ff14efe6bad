package io.orthant.server.replica.maintenance;

import io.orthant.bitmap.segment.CheckpointWriter;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.PurgeState;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.bitmap.storage.Checkpoint;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.bitmap.storage.UnreadableTagException;
import io.orthant.server.replica.group.Applier;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.limits.DiskSpace;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.CompactionPolicy;
import io.orthant.server.replica.store.ReplicaPersistence;
import io.orthant.server.replica.store.SegmentFiles;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes one version of a replica to a new file and logs its image. The loop and one worker at a time take turns with its fields. */
final class CheckpointJob {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointJob.class);

    private static final int REPLAY_PASS_COUNT = 3;

    enum Result {
        SAVED,
        FAILED,
        /** The replica was closed, or a snapshot or a restore replaced its store. */
        OBSOLETE
    }

    private final Environment environment;
    private final SegmentFiles segmentFiles;
    private final Replica replica;
    private final Consumer<Result> callback;
    private final RangeStore store;
    private final RangeImage image;
    private final List<SegmentFile> oldFiles;
    private final int retainedCount;
    private final PurgeState purgeState;
    private final Checkpoint checkpoint;
    private final String fileName;
    private final long startNanos;

    /** Writes to a right half wait for its first image, so that one rewrites nothing. */
    private final boolean isUrgent;

    private @Nullable SegmentFile newFile;
    private @Nullable RangeStore renumberedStore;
    private boolean hasEndedCheckpoint;
    private Result result = Result.OBSOLETE;

    /** The caller has {@code state} exclusively. */
    CheckpointJob(
            Environment environment,
            SegmentFiles segmentFiles,
            Replica replica,
            RangeState state,
            boolean forcesCompaction,
            boolean defersCompaction,
            DiskSpace diskSpace,
            Consumer<Result> callback) {
        this.environment = environment;
        this.segmentFiles = segmentFiles;
        this.replica = replica;
        this.callback = callback;
        store = state.getStore();
        image = state.createImage();
        oldFiles = SegmentSource.listFiles(store);
        ReplicaPersistence persistence = replica.getPersistence();
        isUrgent = !persistence.isDurable();
        if (forcesCompaction) {
            retainedCount = 0;
        } else if (isUrgent) {
            retainedCount = oldFiles.size();
        } else {
            int count = CompactionPolicy.countRetainedFiles(
                    oldFiles.stream()
                            .mapToLong(SegmentFile::getExpandedByteCount)
                            .toArray(),
                    replica.getRaft().getLog().getBytesBetween(persistence.getImageIndex(), image.index()),
                    defersCompaction);
            // A base file that cannot be written would keep the log from being released.
            long oldBytes =
                    oldFiles.stream().mapToLong(SegmentFile::getByteCount).sum();
            retainedCount = count > 0 || diskSpace.hasSpaceToReplace(oldBytes, oldBytes)
                    ? count
                    : Math.min(oldFiles.size(), CompactionPolicy.MAX_DELTA_FILE_COUNT);
        }
        boolean isPurging = retainedCount == 0
                && !isUrgent
                && (forcesCompaction || !persistence.getCompactionPolicy().isFilling());
        purgeState = isPurging
                ? new PurgeState(environment.loop().getWallClockMillis(), false)
                : persistence.getCompactionPolicy().getPurgeState(store);
        checkpoint = store.beginCheckpoint(isPurging && CompactionPolicy.gainsFromRenumbering(store));
        fileName = segmentFiles.createName(replica.getRangeId());
        startNanos = environment.loop().getNanoTime();
    }

    boolean writesBaseFile() {
        return retainedCount == 0;
    }

    void start() {
        environment.workers().execute(isUrgent && retainedCount > 0 ? Priority.WRITE : Priority.BACKGROUND, () -> {
            try {
                List<SegmentFile> files = writeFile();
                environment.loop().execute(() -> installFiles(files));
            } catch (IOException | UnreadableTagException e) {
                recordFailure(e);
                environment.loop().execute(() -> replica.getApplier().runExclusively(this::finish));
            }
        });
    }

    /** Returns the retained files and the new one. */
    private List<SegmentFile> writeFile() throws IOException {
        try {
            segmentFiles.writeFile(
                    fileName,
                    output -> new CheckpointWriter(checkpoint, purgeState, output).writeFile(oldFiles, retainedCount));
        } finally {
            // Freeing what the updates have copied meanwhile takes too long for the loop, so a worker gets the last
            // reference.
            checkpoint.getVersion().retain();
        }
        SegmentFile file = segmentFiles.openFile(fileName);
        newFile = file;
        List<SegmentFile> files = new ArrayList<>(oldFiles.subList(0, retainedCount));
        files.add(file);
        if (checkpoint.isRenumbering()) {
            renumberedStore = segmentFiles.loadStore(image, files);
            // Updates and counts wait for the final replay, so it should have only the changes of the last pass.
            for (int pass = 0; pass < REPLAY_PASS_COUNT; pass++) {
                renumberedStore.replayChanges(checkpoint);
            }
        }
        return files;
    }

    private void installFiles(List<SegmentFile> files) {
        Applier applier = replica.getApplier();
        if (renumberedStore == null) {
            applier.runExclusively(state -> {
                if (isCurrent(state)) {
                    store.finishCheckpoint(checkpoint, segmentFiles.createSource(files));
                    hasEndedCheckpoint = true;
                    result = Result.SAVED;
                }
                finish(state);
            });
            return;
        }
        RangeStore renumbered = renumberedStore;
        applier.runExclusively(state -> {
            if (isCurrent(state)) {
                applier.runOnWorker(_ -> switchRows(renumbered), () -> applier.runExclusively(this::finish));
            } else {
                finish(state);
            }
        });
    }

    private void switchRows(RangeStore renumbered) {
        try {
            store.finishRenumbering(checkpoint, renumbered);
            result = Result.SAVED;
        } catch (UnreadableTagException e) {
            recordFailure(e);
        }
        hasEndedCheckpoint = true;
    }

    private void recordFailure(Exception error) {
        LOGGER.warn("Cannot write {}: {}", fileName, error.toString());
        result = Result.FAILED;
        if (error instanceof CorruptSegmentException corruption) {
            segmentFiles.reportDamage(corruption);
        }
    }

    private boolean isCurrent(RangeState state) {
        return !replica.isClosed() && state.getStore().equals(store);
    }

    private void finish(RangeState state) {
        if (!hasEndedCheckpoint) {
            store.abortCheckpoint(checkpoint);
        }
        replica.getApplier().releaseOnWorker(checkpoint.getVersion());
        if (renumberedStore != null) {
            renumberedStore.close();
        }
        SegmentFile file = newFile;
        if (file == null) {
            segmentFiles.removeFile(fileName, false);
        } else {
            // The release deletes the file unless an image, or the right half of a later split, refers to it.
            segmentFiles.retainFiles(List.of(file));
            if (result == Result.SAVED) {
                result = isCurrent(state) ? writeImage(file) : Result.OBSOLETE;
            }
            segmentFiles.releaseFiles(List.of(file), false);
            file.release();
        }
        callback.accept(result);
    }

    private Result writeImage(SegmentFile file) {
        List<SegmentFile> files = SegmentSource.listFiles(store);
        replica.getPersistence().writeImage(image.withFiles(files), files);
        String kind = retainedCount == 0 ? "compaction" : "delta";
        environment
                .metrics()
                .timer("orthant.checkpoint", "kind", kind)
                .record(environment.loop().getNanoTime() - startNanos, TimeUnit.NANOSECONDS);
        environment
                .metrics()
                .counter("orthant.checkpoint.written.bytes", "kind", kind)
                .increment((double) file.getByteCount());
        return Result.SAVED;
    }
}
