package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.storage.CorruptSegmentException;
import io.orthant.bitmap.storage.SegmentFile;
import io.orthant.raft.HardState;
import io.orthant.raft.LogWrite;
import io.orthant.raft.RaftLog;
import io.orthant.server.replica.LogRecords.NodeImage;
import io.orthant.server.replica.LogRecords.PeerPositions;
import io.orthant.server.replica.LogRecords.ReplicaDeletion;
import io.orthant.server.replica.LogRecords.ReplicaImage;
import io.orthant.server.replica.LogRecords.ReplicaWrite;
import io.orthant.server.replica.LogRecords.SoleWitness;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.UnreadableFileException;
import io.orthant.server.wal.CorruptLogException;
import io.orthant.server.wal.LogCondition;
import io.orthant.server.wal.LogReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a node's replicas from its log and verifies their files at start-up. It blocks. */
final class StoreLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreLoader.class);

    static final String ONLY_REPLICA_NOTICE =
            "the range has no other replica, and stays unavailable. Repair the file and restart the node, or restore a backup";

    static final class StoredReplica {
        final int replicaId;
        final RangeImage image;
        final RaftLog log;
        HardState hardState;
        /** Null if a file is missing or damaged. */
        @Nullable
        RangeState state;

        StoredReplica(ReplicaImage stored) {
            replicaId = stored.replicaId();
            image = stored.image();
            log = new RaftLog(image.index(), image.term(), image.descriptor().configuration());
            hardState = stored.write().hardState();
            replayWrite(stored.write());
        }

        boolean isOnlyVoter() {
            return log.getLatestConfiguration().isOnlyVoter(replicaId);
        }

        ReplicaImage toRecord() {
            long firstIndex = image.index() + 1;
            return new ReplicaImage(
                    replicaId,
                    image,
                    new LogWrite(
                            hardState, firstIndex, log.getEntries(firstIndex, log.getLastIndex(), Long.MAX_VALUE)));
        }

        void replayWrite(LogWrite write) {
            hardState = write.hardState();
            log.replaceSuffix(write.firstIndex(), write.entries());
        }
    }

    /** @param nodeImage null on an empty disk */
    record StoredNode(
            LogReader.Content log,
            @Nullable NodeImage nodeImage,
            @Nullable SoleWitness soleWitness,
            Collection<StoredReplica> replicas,
            boolean isLogQuarantined) {
        /** A quarantined log counts as one, since it no longer tells how many replicas it held. */
        long countDamagedReplicas() {
            return isLogQuarantined
                    ? 1
                    : replicas.stream()
                            .filter(replica ->
                                    replica.state == null || log.condition().isDamaged())
                            .count();
        }
    }

    private final Disk disk;
    private final Map<Long, StoredReplica> replicas = new TreeMap<>();
    private final Map<String, Long> peerPositions = new TreeMap<>();
    private final Map<String, SegmentFile> openFiles = new HashMap<>();
    private @Nullable NodeImage nodeImage;
    private @Nullable SoleWitness soleWitness;

    private StoreLoader(Disk disk) {
        this.disk = disk;
    }

    static StoredNode loadStore(Disk disk, String nodeId) throws IOException {
        try {
            return new StoreLoader(disk).loadNode(nodeId, false);
        } catch (CorruptLogException e) {
            LOGGER.error(
                    "{}; moving all data files aside and rebuilding the replicas from their peers", e.getMessage());
            StoreLoader loader = new StoreLoader(disk);
            // Oldest first: a crash in between leaves a log that still fails the check.
            for (String name : LogReader.listFiles(disk)) {
                loader.quarantineLogFile(name);
            }
            return loader.loadNode(nodeId, true);
        }
    }

    private StoredNode loadNode(String nodeId, boolean isLogQuarantined) throws IOException {
        LogReader.Content log = replayLog();
        boolean hasLostEnd = log.condition() == LogCondition.LOST_END;
        NodeImage image = nodeImage;
        if (image != null && !image.nodeId().equals(nodeId)) {
            throw new IOException("the data directory belongs to node " + image.nodeId() + ", not to " + nodeId);
        }
        Set<String> keptNames = new HashSet<>();
        Set<String> damagedNames = new HashSet<>();
        for (StoredReplica replica : replicas.values()) {
            replica.state = openState(replica, hasLostEnd);
            replica.image
                    .files()
                    .forEach(file -> (replica.state == null && !replica.isOnlyVoter() ? damagedNames : keptNames)
                            .add(file.name()));
        }
        for (String name : disk.listFiles(SegmentFiles.PREFIX)) {
            // Such files may be the last copy if the other replicas are lost too.
            if (image == null || (!keptNames.contains(name) && (hasLostEnd || damagedNames.contains(name)))) {
                quarantineFile(name);
            } else if (!keptNames.contains(name)) {
                disk.deleteFile(name);
            }
        }
        return new StoredNode(
                log,
                image == null
                        ? null
                        : new NodeImage(
                                nodeId,
                                image.tombstones(),
                                image.skippedSplits(),
                                image.positionOffset(),
                                image.positionGaps(),
                                peerPositions),
                soleWitness,
                replicas.values(),
                isLogQuarantined);
    }

    /** Returns the log's content without its records, whose memory is freed. */
    private LogReader.Content replayLog() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            LogReader.Content log = LogReader.readLog(disk, arena);
            log.records().forEach(bytes -> replayRecord(LogRecords.CODEC.decode(bytes)));
            return new LogReader.Content(List.of(), log.sequence(), log.nextFileNumber(), log.condition());
        }
    }

    private void quarantineFile(String name) throws IOException {
        disk.renameFile(name, SegmentFiles.QUARANTINE_PREFIX + name);
    }

    /** File numbers restart after a quarantine, so an earlier one may have taken the name. */
    private void quarantineLogFile(String name) throws IOException {
        String baseName = SegmentFiles.QUARANTINE_PREFIX + name;
        List<String> usedNames = disk.listFiles(baseName);
        String newName = baseName;
        for (int suffix = 2; usedNames.contains(newName); suffix++) {
            newName = baseName + "-" + suffix;
        }
        disk.renameFile(name, newName);
    }

    private void replayRecord(Record logRecord) {
        switch (logRecord) {
            case NodeImage image -> {
                nodeImage = image;
                soleWitness = null;
                peerPositions.putAll(image.peerPositions());
            }
            case SoleWitness witness -> soleWitness = witness;
            case PeerPositions positions -> peerPositions.putAll(positions.positions());
            case ReplicaImage image -> replicas.put(image.image().descriptor().getRangeId(), new StoredReplica(image));
            case ReplicaDeletion deletion -> replicas.remove(deletion.rangeId());
            case ReplicaWrite write -> {
                // Without an image the write is one that a later image supersedes.
                StoredReplica replica = replicas.get(write.rangeId());
                if (replica != null) {
                    replica.replayWrite(write.write());
                }
            }
            default -> throw new IllegalStateException("unexpected log record " + logRecord.getClass());
        }
    }

    private @Nullable RangeState openState(StoredReplica replica, boolean hasLostEnd) throws IOException {
        List<SegmentFile> files = new ArrayList<>();
        for (RangeImage.StoredFile stored : replica.image.files()) {
            try {
                SegmentFile file = openFiles.get(stored.name());
                if (file == null) {
                    file = SegmentFile.open(stored.name(), disk.mapFile(stored.name()));
                    openFiles.put(stored.name(), file);
                }
                files.add(file);
            } catch (CorruptSegmentException | NoSuchFileException | UnreadableFileException e) {
                IdInterval interval = replica.image.descriptor().interval();
                if (replica.isOnlyVoter()) {
                    if (hasLostEnd) {
                        // The lost batches may have added voters.
                        throw new CorruptLogException("the log has lost its end, and the rest needs " + stored.name());
                    }
                    LOGGER.error(
                            "The replica of range {} is damaged: {}; {}", interval, e.toString(), ONLY_REPLICA_NOTICE);
                    return null;
                }
                LOGGER.error("The replica of range {} is damaged and will be rebuilt: {}", interval, e.toString());
                return null;
            }
        }
        return RangeState.open(replica.image, files);
    }
}
