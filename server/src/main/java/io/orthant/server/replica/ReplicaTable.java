package io.orthant.server.replica;

import io.orthant.bitmap.IdInterval;
import io.orthant.bitmap.segment.CorruptSegmentException;
import io.orthant.bitmap.segment.SegmentFile;
import io.orthant.bitmap.storage.RangeStore;
import io.orthant.raft.Configuration;
import io.orthant.raft.HardState;
import io.orthant.raft.RaftLog;
import io.orthant.raft.RaftNode;
import io.orthant.server.replica.group.Replica;
import io.orthant.server.replica.range.LogRecords.ReplicaImage;
import io.orthant.server.replica.range.RangeDescriptor;
import io.orthant.server.replica.range.RangeImage;
import io.orthant.server.replica.state.RangeState;
import io.orthant.server.replica.store.NodeStore;
import io.orthant.server.replica.store.StoreLoader;
import io.orthant.server.replica.store.StoredNode;
import io.orthant.server.replica.store.StoredReplica;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The open replicas of a node. A replica comes into being in three ways only: the founding of the cluster, a split of a local replica, or a
 * snapshot. A Raft message never creates one. Only the event loop may call it.
 */
final class ReplicaTable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaTable.class);

    private final Replica.Host host;
    private final NavigableMap<Long, Replica> replicas = new TreeMap<>();

    ReplicaTable(Replica.Host host) {
        this.host = host;
    }

    /** Returns a live view, in the order of the range IDs. */
    Collection<Replica> getReplicas() {
        return replicas.values();
    }

    @Nullable
    Replica findReplica(long rangeId) {
        return replicas.get(rangeId);
    }

    @Nullable
    Replica findReplicaContaining(long userId) {
        Map.Entry<Long, Replica> floor = replicas.floorEntry(RangeDescriptor.toRangeId(userId));
        return floor != null && floor.getValue().getDescriptor().interval().contains(userId) ? floor.getValue() : null;
    }

    boolean hasHostedRightHalf(RangeDescriptor descriptor) {
        long rangeId = descriptor.getRangeId();
        if (rangeId == RangeDescriptor.SYSTEM_RANGE_ID) {
            return false;
        }
        long lastRangeId = RangeDescriptor.toRangeId(descriptor.interval().lastId());
        return !replicas.subMap(rangeId, false, lastRangeId, true).isEmpty()
                || host.getStore().hasTombstoneBetween(rangeId, lastRangeId);
    }

    /** Logs the whole state as the first batch of a new log file, which makes all that was read durable. */
    void openReplicas(StoredNode stored, StartProgress startProgress, Runnable onDurable) {
        NodeStore store = host.getStore();
        recordDamage(stored.countDamagedReplicas());
        for (StoredReplica storedReplica : stored.replicas()) {
            RangeState state = storedReplica.state;
            long rangeId = storedReplica.image.descriptor().getRangeId();
            if (state == null) {
                store.addTombstone(rangeId, storedReplica.replicaId, true);
            } else {
                replicas.put(
                        rangeId,
                        new Replica(host, storedReplica.replicaId, state, storedReplica.log, storedReplica.hardState));
            }
        }
        List<String> previousNames = new ArrayList<>();
        for (StoredReplica storedReplica : stored.replicas()) {
            Replica replica = replicas.get(storedReplica.image.descriptor().getRangeId());
            if (replica != null) {
                List<SegmentFile> files = replica.getPersistence().getFiles();
                replica.getPersistence().writeImage(storedReplica.image.withFiles(files), files);
                storedReplica.image.files().forEach(file -> previousNames.add(file.name()));
                if (storedReplica.isDeferred) {
                    replica.loadTags(startProgress.beginLoad());
                }
            }
        }
        // Files of format 1 are deleted once the images of their conversions are durable.
        previousNames.forEach(store.getSegmentFiles()::retainFile);
        store.writeNodeImage(() -> {
            previousNames.forEach(name -> store.getSegmentFiles().releaseFile(name, false));
            onDurable.run();
        });
    }

    void foundCluster(Runnable onDurable) {
        Configuration configuration = Configuration.ofFounder(
                host.getEnvironment().nodeId(), host.getStore().getIdentity());
        for (IdInterval interval : List.of(RangeDescriptor.SYSTEM_INTERVAL, IdInterval.ALL)) {
            RangeImage image = RangeImage.createEmpty(new RangeDescriptor(interval, configuration));
            long rangeId = image.descriptor().getRangeId();
            if (replicas.containsKey(rangeId) || host.getStore().hasTombstone(rangeId)) {
                throw new IllegalStateException(
                        "node " + host.getEnvironment().nodeId() + " already has range " + rangeId);
            }
            Replica replica = createReplica(
                    1,
                    new RangeState(
                            image, RangeStore.create(host.getEnvironment().nativeHeap(), image.getStoreInterval())),
                    0,
                    host.getStore().getIdentity().storeId());
            replica.getPersistence().writeImage(image, List.of());
            replica.getRaft().campaign();
        }
        host.getStore().writeNodeImage(onDurable);
    }

    /** @param checkpointRequester gets the new replica, if there is one */
    void createRightHalf(Replica parent, RangeState state, Consumer<Replica> checkpointRequester) {
        RangeImage image = state.createImage();
        long rangeId = image.descriptor().getRangeId();
        if (replicas.containsKey(rangeId) || host.getStore().hasTombstone(rangeId)) {
            state.getStore().close();
            return;
        }
        RaftNode parentRaft = parent.getRaft();
        Replica replica = createReplica(
                parentRaft.getReplicaId(),
                state,
                image.term(),
                parentRaft.getIdentity().storeId());
        parent.getPersistence().addRightHalf(replica.getPersistence());
        checkpointRequester.accept(replica);
        if (parent.isLeader()) {
            replica.getRaft().campaign();
        }
    }

    void discardReplicasUsing(CorruptSegmentException corruption) {
        for (Replica replica : List.copyOf(replicas.values())) {
            if (replica.getPersistence().getFiles().stream()
                    .anyMatch(file -> file.getName().equals(corruption.getFileName()))) {
                discardReplica(replica, String.valueOf(corruption.getMessage()));
            }
        }
    }

    void discardReplica(Replica replica, String reason) {
        String message = "The replica of range " + replica.getDescriptor().interval() + " is damaged: " + reason;
        if (replica.getRaft()
                .getLog()
                .getLatestConfiguration()
                .isOnlyVoter(replica.getRaft().getReplicaId())) {
            LOGGER.error("{}; {}", message, StoreLoader.ONLY_REPLICA_NOTICE);
            closeOnlyReplica(replica);
        } else {
            LOGGER.error("{}; it will be rebuilt", message);
            deleteReplica(replica, true);
        }
        recordDamage(1);
    }

    private void closeOnlyReplica(Replica replica) {
        RaftNode raft = replica.getRaft();
        RangeImage image = replica.getPersistence().getImage();
        // A right half without an image has accepted no write, and the log of its parent creates it again.
        if (image != null) {
            ReplicaImage preserved = new ReplicaImage(raft.getReplicaId(), image, raft.beginFullWrite(image.index()));
            host.getStore().preserveReplica(preserved);
            // The next batch may delete the log file with the previous image, which only open replicas keep.
            host.getStore().appendImage(preserved, () -> {});
            host.getStore().writeNodeImage(() -> {});
        }
        replicas.remove(replica.getRangeId());
        replica.close();
    }

    private void recordDamage(long replicaCount) {
        host.getEnvironment().metrics().counter("orthant.replica.damaged").increment((double) replicaCount);
    }

    Replica createReplica(int replicaId, RangeState state, long term, long storeId) {
        RangeImage image = state.createImage();
        RaftLog log =
                new RaftLog(image.index(), image.term(), image.descriptor().configuration());
        Replica replica =
                new Replica(host, replicaId, state, log, HardState.createInitial(term, image.index(), storeId));
        replicas.put(replica.getRangeId(), replica);
        host.getEnvironment().loop().execute(() -> {
            if (!replica.isClosed()) {
                host.announceChange(replica);
            }
        });
        return replica;
    }

    void deleteReplica(Replica replica, boolean isDamaged) {
        replicas.remove(replica.getRangeId());
        host.getStore().addTombstone(replica.getRangeId(), replica.getRaft().getReplicaId(), isDamaged);
        replica.getPersistence().deleteReplica(isDamaged);
        host.getStore().writeNodeImage(() -> {});
        replica.close();
    }
}
