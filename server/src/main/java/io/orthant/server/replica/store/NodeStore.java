package io.orthant.server.replica.store;

import io.orthant.raft.Identity;
import io.orthant.server.replica.range.LogRecords;
import io.orthant.server.replica.range.LogRecords.NodeImage;
import io.orthant.server.replica.range.LogRecords.PeerPositions;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.wal.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** What a node persists for all its replicas together: the shared log, its identity, the segment files and the tombstones. */
public final class NodeStore implements WriteAheadLog.Owner {
    /** Older log files than this many force a checkpoint, so an idle range cannot pin the log. */
    private static final int MAX_LOG_FILE_COUNT = 4;

    private final String nodeId;
    private final WriteAheadLog log;
    private final SegmentFiles segmentFiles;
    private final AnchorStore anchors;
    private final DiskIdentity diskIdentity;
    private final Environment environment;
    private final WitnessTracker witnesses;
    private final Supplier<LongStream> imageFileNumbers;
    private final NavigableMap<Long, Integer> tombstones;

    /** By range ID, the replicas that have a damaged file and no peer. They reopen at a start that finds the file repaired. */
    private final Map<Long, ReplicaImage> preservedReplicas = new TreeMap<>();

    private final BooleanSupplier keepsFormatOf040;
    private final SharedDefinitionsWriter sharedDefinitions;
    private long imageFileNumber;

    /** The incarnation whose anchor gets the batch that is being written. */
    private long batchIncarnationId;

    /** The value of {@link #keepsFormatOf040} for the batch that is being written. */
    private volatile boolean isBatchInFormatOf040 = true;

    /**
     * @param imageFileNumbers the log file of each replica's image; the caller logs all images in the same loop task as the first node image
     * @param keepsFormatOf040 whether the node may still return to release 0.4.0
     */
    public NodeStore(
            Environment environment,
            SegmentFiles segmentFiles,
            StoredNode stored,
            Supplier<LongStream> imageFileNumbers,
            BooleanSupplier keepsFormatOf040) {
        this.keepsFormatOf040 = keepsFormatOf040;
        sharedDefinitions = new SharedDefinitionsWriter(environment.disk());
        this.environment = environment;
        this.imageFileNumbers = imageFileNumbers;
        nodeId = environment.nodeId();
        NodeImage image = stored.nodeImage();
        tombstones = new TreeMap<>(image == null ? Map.of() : image.tombstones());
        this.segmentFiles = segmentFiles;
        anchors = environment.anchors();
        diskIdentity = new DiskIdentity(stored, environment.random());
        witnesses = new WitnessTracker(image == null ? Map.of() : image.peerPositions());
        for (StoredReplica replica : stored.replicas()) {
            if (diskIdentity.isStoreNew()) {
                replica.hardState = replica.hardState.withStoreId(getIdentity().storeId());
            } else if (replica.hardState.storeId() == Format3.LOST_STORE_ID) {
                replica.hardState = replica.hardState.withStoreId(diskIdentity.drawId());
            }
        }
        stored.replicas().stream()
                .filter(replica -> replica.state == null && replica.isOnlyVoter())
                .forEach(replica -> preserveReplica(replica.toRecord()));
        long maxFileBytes = Math.min(environment.heapBytes() / 8, 64 << 20);
        log = new WriteAheadLog(environment, LogRecords.CODEC, stored.log(), maxFileBytes, this);
        environment.loop().repeat(WriteAheadLog.MAX_FILE_AGE_NANOS, () -> writeNodeImage(() -> {}));
    }

    public SegmentFiles getSegmentFiles() {
        return segmentFiles;
    }

    /** The incarnation ID is that of all replicas. The store ID is that of new replicas. */
    public Identity getIdentity() {
        return diskIdentity.getIdentity();
    }

    public DiskIdentity getDiskIdentity() {
        return diskIdentity;
    }

    public WitnessTracker getWitnesses() {
        return witnesses;
    }

    public long getLogFileNumber() {
        return log.getFileNumber();
    }

    public long getStallNanos() {
        return log.getStallNanos();
    }

    /**
     * The images of all replicas must fit in half of the log files, or rewriting the oldest would rotate the log without end.
     *
     * @param imageBytes with one copy of the definitions
     * @param copyBytes what a copy of the definitions in each image adds
     */
    public void setImageBytes(long imageBytes, long copyBytes) {
        log.setMinFileBytes(
                (imageBytes + (keepsFormatOf040.getAsBoolean() ? copyBytes : 0)) / (MAX_LOG_FILE_COUNT / 2));
    }

    public boolean isPinningLog(long fileNumber) {
        return fileNumber <= log.getFileNumber() - MAX_LOG_FILE_COUNT;
    }

    /** Returns whether an image in that file keeps twice as many log files as {@link #isPinningLog} allows. */
    public boolean isOverdue(long fileNumber) {
        return fileNumber <= log.getFileNumber() - 2 * MAX_LOG_FILE_COUNT;
    }

    void appendRecord(Record logRecord, Runnable onDurable) {
        log.append(logRecord, () -> {
            diskIdentity.setDurableSequence(log.getDurableSequence());
            onDurable.run();
        });
    }

    /** Logs {@code image} and the checksums of its files in one batch. */
    public void appendImage(ReplicaImage image, Runnable onDurable) {
        appendRecord(image, onDurable);
        log.append(segmentFiles.getChecksums(image.image()), null);
    }

    public void writeNodeImage(Runnable onDurable) {
        if (imageFileNumber < log.getFileNumber()) {
            preservedReplicas.values().forEach(image -> appendImage(image, () -> {}));
        }
        imageFileNumber = log.getFileNumber();
        Identity identity = getIdentity();
        appendRecord(
                new NodeImage(
                        nodeId,
                        identity,
                        diskIdentity.getRuns(),
                        new TreeMap<>(tombstones),
                        witnesses.copyPeerPositions()),
                () -> {
                    diskIdentity.setDurableStoreId(identity.storeId());
                    onDurable.run();
                });
    }

    /** Runs {@code callback} once the log names {@code incarnationId}, and the anchor of the previous incarnation is deleted. */
    public void replaceIncarnation(long incarnationId, Runnable callback) {
        long previousId = getIdentity().incarnationId();
        diskIdentity.setIncarnationId(incarnationId);
        writeNodeImage(() -> environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                anchors.deletePosition(previousId);
            } catch (IOException e) {
                throw new UncheckedIOException("cannot delete the anchor: " + e.getMessage(), e);
            }
            environment.loop().execute(callback);
        }));
    }

    /** Such a batch does not advance the node's own position, so idle nodes do not keep each other writing. */
    public void writePeerPositions() {
        if (witnesses.hasChangedPeerPositions()) {
            log.append(new PeerPositions(witnesses.takeChangedPeerPositions()), null);
        }
    }

    @Override
    public void prepareBatch() {
        isBatchInFormatOf040 = keepsFormatOf040.getAsBoolean();
        batchIncarnationId = getIdentity().incarnationId();
        writePeerPositions();
        if (imageFileNumber < log.getFileNumber()) {
            writeNodeImage(() -> {});
        }
    }

    @Override
    public List<Record> transformBatch(long fileNumber, List<Record> batch) throws IOException {
        return sharedDefinitions.shareDefinitions(fileNumber, batch, isBatchInFormatOf040);
    }

    @Override
    public void anchorBatch(long sequence) throws IOException {
        anchors.writePosition(batchIncarnationId, new AnchorStore.Position(diskIdentity.getRunId(), sequence));
    }

    @Override
    public long getOldestNeededFile() {
        return imageFileNumbers.get().reduce(imageFileNumber, Math::min);
    }

    /** Keeps the records and the files of a replica that is not open, and lets nothing create another replica of its range. */
    public void preserveReplica(ReplicaImage replica) {
        long rangeId = replica.image().descriptor().getRangeId();
        preservedReplicas.put(rangeId, replica);
        addTombstone(rangeId, replica.replicaId(), true);
        replica.image().files().forEach(file -> segmentFiles.retainFile(file.name()));
    }

    /** A generation beyond the preserved replica's log proves that the log lost entries, and that the range has other replicas. */
    public void releaseOutdatedReplica(RangeDescriptor offered) {
        preservedReplicas.computeIfPresent(
                offered.getRangeId(),
                (_, preserved) -> offered.getGeneration()
                                > new StoredReplica(preserved)
                                        .log
                                        .getLatestConfiguration()
                                        .generation()
                        ? null
                        : preserved);
    }

    public boolean isPreserved(long rangeId) {
        return preservedReplicas.containsKey(rangeId);
    }

    public boolean isRemoved(long rangeId, int replicaId) {
        return replicaId <= tombstones.getOrDefault(rangeId, 0);
    }

    /** Returns whether this node ever deleted a replica of the range, be it removed or damaged. */
    public boolean hasTombstone(long rangeId) {
        return tombstones.containsKey(rangeId);
    }

    /** Returns whether a range in {@code (afterRangeId, lastRangeId]} has a tombstone. */
    public boolean hasTombstoneBetween(long afterRangeId, long lastRangeId) {
        return !tombstones.subMap(afterRangeId, false, lastRangeId, true).isEmpty();
    }

    /** A damaged replica keeps its ID, so its tombstone covers only the lower ones. */
    public void addTombstone(long rangeId, int replicaId, boolean isDamaged) {
        tombstones.merge(rangeId, isDamaged ? replicaId - 1 : replicaId, Math::max);
    }

    /** Returns whether the replica may have been deleted as damaged. A removal of the previous replica ID leaves the same tombstone. */
    public boolean mayHaveBeenDamaged(long rangeId, int replicaId) {
        return Integer.valueOf(replicaId - 1).equals(tombstones.get(rangeId));
    }
}
