package io.orthant.server.replica.store;

import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.segment.SegmentSource;
import io.orthant.raft.LogWrite;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.range.LogRecords.ReplicaDeletion;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.LogRecords.ReplicaWrite;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A replica's footprint on disk: its latest image in the shared log, the writes since, and the files of that image. */
public final class ReplicaPersistence {
    /** A right half waits milliseconds for its first image, and Raft repeats whatever is dropped beyond this. */
    private static final int MAX_DEFERRED_COUNT = 16;

    private final NodeStore store;
    private final long rangeId;
    private final RaftNode raft;
    private final Runnable onWriteDurable;
    private final CompactionPolicy compactionPolicy;
    private final List<Runnable> deferredTasks = new ArrayList<>();
    /** Right halves that exist on disk only as this replica's image plus its split entries. */
    private final List<ReplicaPersistence> rightHalves = new ArrayList<>();

    private List<SegmentFile> files;
    private @Nullable RangeImage image;
    private long imageFileNumber = Long.MAX_VALUE;
    private boolean isDurable;

    public ReplicaPersistence(NodeStore store, long rangeId, RaftNode raft, RangeState state, Runnable onWriteDurable) {
        this.store = store;
        this.rangeId = rangeId;
        this.raft = raft;
        this.onWriteDurable = onWriteDurable;
        files = SegmentSource.listFiles(state.getStore());
        compactionPolicy = new CompactionPolicy(files, raft.getLog().getLastIndex());
        store.getSegmentFiles().retainFiles(files);
    }

    /** Until its first image is durable a replica serves reads but takes no part in Raft. */
    public boolean isDurable() {
        return isDurable;
    }

    public @Nullable RangeImage getImage() {
        return image;
    }

    public long getImageIndex() {
        return image == null ? raft.getLog().getBaseIndex() : image.index();
    }

    public long getImageFileNumber() {
        return imageFileNumber;
    }

    public List<SegmentFile> getFiles() {
        return files;
    }

    public CompactionPolicy getCompactionPolicy() {
        return compactionPolicy;
    }

    public void deferUntilDurable(Runnable task) {
        if (deferredTasks.size() < MAX_DEFERRED_COUNT) {
            deferredTasks.add(task);
        }
    }

    public void addRightHalf(ReplicaPersistence rightHalf) {
        rightHalves.add(rightHalf);
    }

    /** While this holds, a newer image or a deletion of this replica could lose the right half in a crash. */
    public boolean hasVolatileRightHalf() {
        rightHalves.removeIf(rightHalf -> rightHalf.imageFileNumber != Long.MAX_VALUE);
        return !rightHalves.isEmpty();
    }

    /** Does nothing before the first image, which includes all changes until then. */
    public void writeChanges() {
        LogWrite write = image == null ? null : raft.beginWrite();
        if (write != null) {
            store.appendRecord(new ReplicaWrite(rangeId, write), this::finishWrite);
        }
    }

    /** Logs {@code newImage} with the entries after it; {@code newFiles} are its files. */
    public void writeImage(RangeImage newImage, List<SegmentFile> newFiles) {
        List<SegmentFile> oldFiles = files;
        store.getSegmentFiles().retainFiles(newFiles);
        files = newFiles;
        // An old file's time may be that of a clock that has been corrected since.
        newFiles.stream().filter(file -> !oldFiles.contains(file)).forEach(compactionPolicy::recordFile);
        image = newImage;
        imageFileNumber = store.getLogFileNumber();
        LogWrite write = raft.beginFullWrite(newImage.index());
        store.appendImage(new ReplicaImage(raft.getReplicaId(), newImage, write), () -> {
            store.getSegmentFiles().releaseFiles(oldFiles, false);
            finishWrite();
            if (!isDurable) {
                isDurable = true;
                deferredTasks.forEach(Runnable::run);
                deferredTasks.clear();
            }
        });
    }

    /** @param isDamaged keeps the files under another name, in case no other replica is intact either */
    public void deleteReplica(boolean isDamaged) {
        imageFileNumber = store.getLogFileNumber();
        store.appendRecord(
                new ReplicaDeletion(rangeId), () -> store.getSegmentFiles().releaseFiles(files, isDamaged));
    }

    private void finishWrite() {
        raft.finishWrite();
        onWriteDurable.run();
    }
}
