package io.orthant.server.replica.store;

import io.orthant.bitmap.IdInterval;
import io.orthant.server.codec.RecordCodec;
import io.orthant.server.replica.range.LogRecords;
import io.orthant.server.replica.range.LogRecords.DiskPosition;
import io.orthant.server.replica.range.LogRecords.ImageDefinitions;
import io.orthant.server.replica.range.LogRecords.NodeImage;
import io.orthant.server.replica.range.LogRecords.PeerPositions;
import io.orthant.server.replica.range.LogRecords.ReplicaDeletion;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.LogRecords.ReplicaWrite;
import io.orthant.server.replica.range.LogRecords.SegmentChecksums;
import io.orthant.server.replica.range.LogRecords.SharedText;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.runtime.AnchorStore;
import io.orthant.server.runtime.Disk;
import io.orthant.server.runtime.Environment;
import io.orthant.server.runtime.Workers.Priority;
import io.orthant.server.wal.CorruptLogException;
import io.orthant.server.wal.LogCondition;
import io.orthant.server.wal.LogReader;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Rebuilds a node's replicas from its log and their files at start-up, and removes the files that none needs. */
public final class StoreLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(StoreLoader.class);

    public static final String ONLY_REPLICA_NOTICE =
            "the range has no other replica, and stays unavailable. Put an exact copy of the file in its place and restart the node, or restore a backup";

    private interface Step {
        StoredNode run() throws IOException;
    }

    private final Disk disk;
    private final AnchorStore anchors;
    private final long clusterId;
    private final String nodeId;
    private final Map<Long, StoredReplica> replicas = new TreeMap<>();
    private final Map<String, DiskPosition> peerPositions = new TreeMap<>();
    private final SharedDefinitionsReader sharedDefinitions = new SharedDefinitionsReader();
    private @Nullable NodeImage nodeImage;
    private @Nullable StoredReplica lastReplica;
    private Format3.@Nullable NodeImage format3NodeImage;

    private StoreLoader(Environment environment, long clusterId) {
        this.clusterId = clusterId;
        anchors = environment.anchors();
        disk = environment.disk();
        nodeId = environment.nodeId();
    }

    /**
     * Runs {@code callback} on the loop. A failure other than damage stops the node.
     *
     * @param mayDefer whether the caller accepts replicas that are {@link StoredReplica#isDeferred}
     */
    public static void loadStore(
            Environment environment,
            long clusterId,
            SegmentFiles segmentFiles,
            boolean mayDefer,
            Consumer<StoredNode> callback) {
        runStep(
                environment,
                () -> readLogOrQuarantineIt(environment, clusterId),
                node -> new ReplicaLoader(environment, segmentFiles)
                        .loadReplicas(
                                node,
                                mayDefer,
                                () -> runStep(environment, () -> handleDamage(environment, node), callback)));
    }

    private static void runStep(Environment environment, Step step, Consumer<StoredNode> callback) {
        environment.workers().execute(Priority.BACKGROUND, () -> {
            try {
                StoredNode node = step.run();
                environment.loop().execute(() -> callback.accept(node));
            } catch (IOException e) {
                throw ReplicaLoader.createStartError(e);
            }
        });
    }

    private static StoredNode readLogOrQuarantineIt(Environment environment, long clusterId) throws IOException {
        try {
            return new StoreLoader(environment, clusterId).readNode(false);
        } catch (CorruptLogException e) {
            return quarantineLog(environment, String.valueOf(e.getMessage()));
        }
    }

    private static StoredNode quarantineLog(Environment environment, String reason) throws IOException {
        LOGGER.error("{}; moving all data files aside and rebuilding the replicas from their peers", reason);
        StoreLoader loader = new StoreLoader(environment, 0);
        // Oldest first: a crash in between leaves a log that still fails the check.
        for (String name : LogReader.listFiles(environment.disk())) {
            loader.quarantineLogFile(name);
        }
        return loader.readNode(true);
    }

    private static StoredNode handleDamage(Environment environment, StoredNode node) throws IOException {
        Disk disk = environment.disk();
        for (StoredReplica replica : node.replicas()) {
            IdInterval interval = replica.image.descriptor().interval();
            if (replica.state != null) {
                continue;
            }
            if (!replica.isOnlyVoter()) {
                LOGGER.error("The replica of range {} is damaged and will be rebuilt: {}", interval, replica.damage);
            } else if (node.log().condition() == LogCondition.LOST_END) {
                // The lost batches may have added voters.
                node.replicas().forEach(StoredReplica::closeStore);
                return quarantineLog(
                        environment, "the log has lost its end, and the rest needs a damaged file: " + replica.damage);
            } else {
                LOGGER.error(
                        "The replica of range {} is damaged: {}; {}", interval, replica.damage, ONLY_REPLICA_NOTICE);
            }
        }
        List<String> damagedNames = new ArrayList<>(disk.listFiles(SegmentFiles.PREFIX));
        damagedNames.retainAll(listFileNames(node.replicas(), StoredReplica::needsRebuild));
        damagedNames.removeAll(listFileNames(node.replicas(), replica -> !replica.needsRebuild()));
        for (String name : damagedNames) {
            quarantineFile(disk, name);
        }
        return node;
    }

    private static Set<String> listFileNames(Collection<StoredReplica> replicas, Predicate<StoredReplica> filter) {
        return replicas.stream()
                .filter(filter)
                .flatMap(replica -> replica.image.files().stream())
                .map(RangeImage.StoredFile::name)
                .collect(Collectors.toSet());
    }

    private StoredNode readNode(boolean isLogQuarantined) throws IOException {
        LogReader.Content log = replayLog();
        NodeImage image = format3NodeImage == null
                ? nodeImage
                : format3NodeImage.upgrade(log.sequence(), anchors.readFormat3Position(clusterId, nodeId));
        if (image != null && !image.nodeId().equals(nodeId)) {
            throw new IOException("the data directory belongs to node " + image.nodeId() + ", not to " + nodeId);
        }
        log.deleteTornFiles(disk);
        List<String> unusedNames = new ArrayList<>(SegmentFiles.listNames(disk));
        unusedNames.removeAll(listFileNames(replicas.values(), _ -> true));
        for (String name : unusedNames) {
            if (image == null || log.condition() == LogCondition.LOST_END) {
                quarantineFile(disk, name);
            } else {
                disk.deleteFile(name);
            }
        }
        return new StoredNode(
                log,
                image == null
                        ? null
                        : new NodeImage(nodeId, image.identity(), image.runs(), image.tombstones(), peerPositions),
                image == null ? null : anchors.readPosition(image.identity().incarnationId()),
                replicas.values(),
                isLogQuarantined);
    }

    /** Returns the log's content without its records, whose memory is freed. */
    private LogReader.Content replayLog() throws IOException {
        try (Arena arena = Arena.ofConfined()) {
            LogReader.Content log = LogReader.readLog(disk, arena);
            RecordCodec codec = log.version() <= Format3.VERSION ? Format3.LOG_DECODER : LogRecords.CODEC;
            log.records().forEach(bytes -> replayRecord(codec.decode(bytes)));
            return new LogReader.Content(
                    List.of(),
                    log.sequence(),
                    log.nextFileNumber(),
                    log.condition(),
                    log.version(),
                    log.tornFileNames());
        }
    }

    /** Such a file may be the last copy if the other replicas are lost too. */
    private static void quarantineFile(Disk disk, String name) throws IOException {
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
                peerPositions.putAll(image.peerPositions());
            }
            case Format3.NodeImage image -> format3NodeImage = image;
            case Format3.Obsolete _ -> {}
            case PeerPositions positions -> peerPositions.putAll(positions.positions());
            case ReplicaImage image -> {
                lastReplica = new StoredReplica(image);
                replicas.put(image.image().descriptor().getRangeId(), lastReplica);
            }
            case SegmentChecksums files -> Objects.requireNonNull(lastReplica).checksums = files.checksums();
            case SharedText text -> sharedDefinitions.addText(text);
            case ImageDefinitions references -> {
                StoredReplica replica = Objects.requireNonNull(lastReplica);
                replica.image = replica.image.withDefinitions(sharedDefinitions.resolveDefinitions(references));
            }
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
}
